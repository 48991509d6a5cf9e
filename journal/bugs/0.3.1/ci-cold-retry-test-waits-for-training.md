# A test waited for training during an outage of the bucket

- **Found by** CI on 19347e19. The test had passed on ef206a4e.
- **Symptom.** `ColdRetryTest.aLocalRecordKeepsItsAnswerBesideRetriesOfColdOnes` timed out in its setup, before its first retry.
- **Cause.** The test was wrong. It disabled the bucket and then waited for a new model, while its clients labelled cold payments. The join and training
  [wait from the first such label](../../../docs/cold-storage.md#failures), so it passed only if a round started between its flush and that label.
  Here a round started at cut 275, the flush returned 276, and the join stopped at 280, with rounds about 13 cuts apart. Training resumed once the bucket was enabled.
  The commit that changed the order was not bisected; 25e6a62a changed simulated timing.
- **Fix.** The product is unchanged. The replacement changes the model before the outage, and retries 20 payments from before it and 20 from during it.
  It runs with the join advancing and with the join blocked by labels of cold payments, and asserts each state. The seed, timeouts, retry loop and final assertion are the same.
- **Test.** Both cases fail at the final assertion if `LoggedAnswers.findLocalRecords` returns no records, which imitates [core-36](core-36-cold-storage-notice-changes-hot-retries.md).
- **A weaker test, and its repair.** That replacement did not require a model change after the payments from during the outage, without which scoring them again gives the same answer. The test now rolls back the model after them, which needs neither training nor the bucket,
  and asserts that every first answer has an older version. If `findLocalRecords` hides only those payments' records, both cases fail. They did before too, but only because training happened to publish further versions.
