# access-1, access-2: payments that were declared lost stayed in the aggregates (partly open)

- **Found by** a model that tested 0.4.0. After `declare-data-lost`, `erase` succeeded and a merchant's sum still had the payments. A refilled copy lacked them, so the value depended on the scorer.
- **Cause.** The declaration removes rows from the join without a cut that says which. An erasure reaches the aggregates and the trainer only through a row that the join has.
- **Fix.** A declaration that loses data commits the aggregates' epoch, and `SlotMover` replaces every slot up to it by one that is built from the join. An erasure waits until those serve.
- **Rejected, by reasoning.** Removing by id when an erasure finds no row: `erase --feature` cannot find a lost payment's id, and the copies would still disagree.
- **Tests.** Three cases of `AggregateHistoryLossTest`.
- **Cost.** A rebuild after each such declaration, with room for a second set of copies. The old values serve meanwhile. One more metadata key, which release 0.4.0 ignores.

## Left: access-1b

The trainer's samples keep the lost payments until they expire, so its checkpoints do too, also after `erase`. A round would have to name the lost hash ranges and times, for every replay to drop the same rows.
Dropping every row from before the declaration would instead cost the model all of its history for one lost object. `ErasureTest.anErasedCardThatWasDeclaredLostLeavesTheCheckpoints` is expected to fail.
