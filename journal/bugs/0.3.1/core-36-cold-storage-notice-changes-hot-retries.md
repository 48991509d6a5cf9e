# core-36: a problem of cold storage changed retries of local records

- **Found by** an independent tester, which is a model. Another model found the second symptom by reading.
- **Symptom.** With any notice about cold storage in the status, old retries were scored again during a joiner's failover. While the bucket failed, so were those that shared a look-up or an owner with a cold one.
- **Cause.** After 0.8 s, any failure of a look-up counted as the absence of all its records.
- **Fix.** Such a request also asks for the records that need no bucket, with `join.find-local-records`, and only an answer ends its wait. A failed deletion does not count as a failure of cold storage.
- **Test.** `ColdRetryTest.aLocalRecordKeepsItsAnswerBesideRetriesOfColdOnes` and `RetryScenarioTest.whileColdStorageFails` failed before. `whileAJoinerFailsOverBesideAnotherFault` has the failover.
- **Cost.** While the bucket fails, old requests wait for a failover as they do otherwise.
