# api-13: one expired payment failed the Java client's whole batch

- **Found by** an independent tester, which is a model.
- **Symptom.** After an outage, 842 to 1,000 of 1,000 valid payments timed out beside 5 that were just older than `retention`.
- **Cause.** Every scorer gives such a row `UNAVAILABLE`. The client discarded the other rows' scores, sent the whole batch again, and stopped using the scorer.
- **Fix.** The answered rows complete, and the refused ones form a new batch. A scorer is set aside only if it refuses a whole batch that none had refused before.
  From the second refusal, a retry waits 5 ms more each time, up to 100 ms.
- **Test.** `BatchDispatcherTest.retriesOnlyTheRowsThatAreUnavailable` and `keepsUsingAScorerThatRefusesOneRowRepeatedly`.
- **Cost.** A pending batch keeps its requests beside their encoding.
