# K28b: a lost payment that is scored again counts twice

This describes release 0.3.1. [Explicit lineage](../../decisions/explicit-lineage.md) has the present rule.

- **Found by** an independent tester of the fix of K28, which is a model.
- **Symptom.** After `declare-data-lost` gave up cold objects and their payments were scored again, a manifest had 7,874 examples and the export 5,971.
- **Cause.** A manifest counts the examples since the cluster's start. The lost row was counted, and its repetition is a new prediction.
- **Why it is open.** Only the lost row had the id and the time that identify a repetition. The index drops bits of its hashes, so it would also take some new payments for lost ones. Subtracting the lost rows needs their times too, and the learner cannot remove a record that it cannot read.
- **Failed attempt.** A new row whose index entry pointed into a lost block of about its time wrote a journal entry that subtracted the windows emitted before the loss. That passed the test, and broke two cases that are counted correctly today.
  A row that was lost before the trainer read it counted zero times, and so did a new use of the id within the block's span of times. The second cannot be decided from what survives. The attempt also left out the positives, so it was dropped.
- **Test.** `ColdBlocksTest.aLostPaymentThatIsScoredAgainLooksLikeANewUseOfItsId`.
