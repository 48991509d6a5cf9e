# core2-5: an attempt overwrote another use of its id in the aggregates

- **Found by** a model tester. An id was used for card x, and beyond `dedupe_window` for card y. An attempt dated between them, with card y, belongs to the first use, but replaced the second one's amount for good.
- **Cause and fix.** The copy moved the attempt onto the key's only row of that id. Rows [no longer move](velocity-6-moved-row-outlives-its-tombstone.md).
- **Test.** `AggregateConvergenceTest.anAttemptDoesNotOverwriteALaterUseOfItsId` gave a sum of 4 in place of 2 before.
- **Cost.** That of velocity-6.
