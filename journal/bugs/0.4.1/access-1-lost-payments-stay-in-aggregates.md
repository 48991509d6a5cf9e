# access-1, access-2: payments that were declared lost stayed in the aggregates

- **Found by** a model that tested 0.4.0. After `declare-data-lost`, `erase` succeeded and a merchant's sum still had the payments. A refilled copy lacked them, so the value depended on the scorer.
- **Cause.** The declaration removes rows from the join without a cut that says which. An erasure reaches the aggregates and the trainer only through a row that the join has.
- **Fix.** A declaration that loses data commits the aggregates' epoch, and `SlotMover` replaces every slot up to it by one that is built from the join. An erasure waits until those serve.
- **Rejected, by reasoning.** Removing by id when an erasure finds no row: `erase --feature` cannot find a lost payment's id, and the copies would still disagree.
- **Tests.** Three cases of `AggregateHistoryLossTest`.
- **Cost.** A rebuild after each such declaration, with room for a second set of copies. The old values serve meanwhile. One more metadata key, which release 0.4.0 ignores.

## access-1b: the trainer's samples

- **Symptom.** The samples kept the lost payments until they expired, so the trainer's checkpoints did too, also after `erase`.
- **Fix.** The join commits each loss as a range of id hashes and event times: a whole partition, or the extent of a cold object's file. The next round names the new ranges, so every replay drops the same rows.
- **Rejected, by reasoning.** Dropping every earlier row would cost the model all of its history for one lost object. Looking up each sampled row is exact, but no replay gets the same answers. Passing erasures to the trainer by id misses `erase --feature`.
- **Tests.** `ErasureTest.anErasedCardThatWasDeclaredLostLeavesTheCheckpoints`, which failed before, `aLostObjectTakesOnlyThePaymentsOfItsTimeFromTheSamples` and `lostRangesArePublishedOnlyAfterTheUpgrade`.
- **Cost.** The model is trained without the lost payments, and without the intact ones of the same file's times. One more metadata key, and a component of a round, of a checkpoint and of a joiner's reply. A declaration before `upgrade finalize` writes none, and leaves the samples as they are.

A wrong guess, from a model's review: that an emptied partition fails the round that spans the loss, so that the trainer skips the other partitions' erasures too. It gives no changes for its lost cuts instead.
`ErasureTest.aLostPartitionHidesNoErasureOfAnIntactOneFromTraining` passed without the fix that was written for it, which was dropped.

## check8-1: a joiner that trained kept them

- **Found by** a model that tested that fix with every trainer down.
- **Cause and fix.** Only trainers received the lost ranges. Joiners now do too. No other state entry is limited to trainers.
- **Test.** `ErasureTest.lostRangesReachEveryNodeThatMayTrain`, which failed before. The tester's script passes.
