# record-4: a backfilled payment got 200, and never a record or an example

- **Found by** a model that tested 0.4.0. The payment was 3 s inside `retention`, and the coordinators were paused for 6 s.
- **Cause.** A cut's expiry time followed the cut's own time, whatever had been acknowledged and was in no cut yet. The row arrived expired.
- **Fix.** A scorer acknowledges a record only while it is within `retention`. Expiry follows the start of the last round that the log's barrier has covered. A cut with new entries keeps the bound of the cut before it,
  for as long as those entries may have waited, and at most for the grace period of 15 s.
- **Tests.** `ExpiryPlannerTest.anAcknowledgedRecordIsLiveInItsCutAndForAsLongAsItWaited`, `PostponedExpiryTest.aBackfilledPaymentThatPassesTheRetentionBeforeItsCutGetsItsExample`.

## Options, by reasoning

| Option | Weakness |
|---|---|
| Refuse times within a margin of `retention` | No margin covers every outage. An import's batch fails whole on a 503, so on a fast clock an unsorted one would always have a row in the margin |
| Always lag by the grace period | Takes 15 of rule 1's 30 s, and is 15 days on the fastest clock |
| Mark the streams that hold old requests | Exact, but changes the log's format |
| **Lag by as long as the entries waited** | Chosen. It needs no threshold between a normal cut and a late one |

A lagging join could still hide such an example: see [check1-3](check1-3-backfill-expires-before-it-is-joined.md).

## Costs

- Under load, expiry lags by one or two cuts, so the join's table of expiry times has an entry for each cut. Its size was not measured.
- After an outage of the coordinators, a look-up can show expired predictions for another 15 s. The example calls hide them by the clock, except in the changes of the last 15 s.
