# state-43: a failing bucket made old retries skip their flush

- **Found by** an independent tester, which is a model.
- **Symptom.** With the bucket down and no payment cold, up to 24 of 40 retries during a controller's failover got another version.
- **Cause.** After 0.8 s, any failure of cold storage started a look-up before the flush had completed.
- **Fix.** The flush is skipped only while a joiner reports that the join waits for the bucket.
- **Test.** `RetryScenarioTest.beforeItsRecordIsJoinedWhileColdStorageFails`, which failed before.
- **Cost.** Until a joiner's read of the bucket has failed, old requests wait for their flush, and may get 503.
