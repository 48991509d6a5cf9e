# check5-2: `payments import` dropped a new prediction as a retry

- **Found by** a model that tested the fix of [ingest-3](ingest-3-label-moves-to-reused-id.md). The cluster had an id at T, and the file had it at T + 20 h and, with fraud, at T + 30 h. The last row was not stored, and the payment at T got its label.
- **Cause.** `dedupe_window` was measured from the first row, where rule 3 measures it from the prediction. `PredictionGrouper` did so in 0.4.0 too, for clusters with aggregates.
- **Fix.** Both measure it from the prediction, so the cluster's predictions are now read for rows without labels too.
- **Test.** `ImportEqualsLiveTest.rowsFormTheSamePredictionsAsRequestsInTheOrderOfTheirTimes`, with and without aggregates. `HistoryAggregatesPropertyTest` expected the bug for a row two windows after the cluster's prediction. It now expects a second prediction, with its aggregates.
  That showed a further bug: they omitted the first one, whose row had the same id within one window. `PredictionGrouper` now gives the second another id in the index.
- **Kept.** With `--skip-expired`, the retry of an expired row is skipped with it, as if both had been served. The tester expected a prediction. Its label is no longer sent.
- **check5-2b.** The summary counted that row as imported, since only its own time was compared with the retention. It now counts as expired (`ImportEqualsLiveTest.theRetryOfAnExpiredPaymentCountsAsExpired`).
- **Cost.** `payments import` always scans the cluster's ids of the file's period. That was not timed.
