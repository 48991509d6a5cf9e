# clients-41: an old retry was scored again just after the join had returned

- **Found by** an independent tester, which is a model.
- **Symptom.** A scorer answered a flush, returned a payment's record, and up to 0.08 s later gave its retry another score.
- **Cause.** Only the scorer's own probe closed the breaker.
- **Fix.** For 0.8 s after the joined cut has risen, every old request is looked up, and a failed look-up is repeated. A flush completes by the same state entry.
- **Test.** `RetryScenarioTest.justAfterTheJoinHasReturned`, which failed before.
- **Cost.** While the join catches up, an old request whose owner fails waits for it.
