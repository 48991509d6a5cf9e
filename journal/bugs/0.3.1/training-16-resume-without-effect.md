# training-16: `models resume` during a failover succeeded without effect

- **Found by** an independent tester, which is a model.
- **Symptom.** The call got a 200 just after the controller was killed, and `feed_all_fraud` stayed.
- **Cause.** A new controller, like a recovering trainer, starts with an empty report. That was taken for "nothing to accept".
- **Fix.** A report says whether the trainer knows its hold yet. Until it does, the call waits, or gets a 503 after 20 s.
- **Test.** `RepeatedCommandTest.aResumeAcceptsTheFeedsBeforeTheTrainerHasRecovered`, which failed before the fix.
- **Cost.** Accepting the feeds needs a running trainer. Ending a pause does not.
