# velocity-1: with short windows, a late retry counted as a new payment

- **Found by** a model tester. With a longest window of 1 hour, a retry 5 hours later with the current time counted on every scorer, and survived `erase`.
- **Cause.** The join sent the copies nothing of a prediction that was older than every window. But its attempts may be up to `dedupe_window` later, and the scorers' rows of those need tombstones.
- **Fix.** `AggregateCursor` also visits the predictions of one more `dedupe_window`, if they have an attempt or a label. Stored rows are [rebuilt](velocity-6-moved-row-outlives-its-tombstone.md).
- **Test.** `AggregateConvergenceTest.aRetryOfAPredictionThatHasLeftEveryWindowDoesNotCount` gave 1 before.
- **Cost.** A rebuild reads the times of one more `dedupe_window` of predictions.
