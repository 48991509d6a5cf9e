# gate-19: irregular batches of the only source scaled a right model by up to 16

- **Found by** a model, in the [check of the gate](../../runs/check-0.4-learner.md) of 0.4.0.
- **Cause.** `Triangle` merged a backlog only into the next day, and took a weekday's median for its usual count, which a batch on every third day defeats. Nothing limited the factor.
  Also, a probable fault that was no suspect could move the supported level without a warning: to 0.24 in seed 21 of the matrix, three weeks after a real surge.
- **Fix.** A backlog may be repaid over several days, the usual count is at least the median week's daily mean, and a source with earlier backlogs may be in one. Without a suspect, the faultless level is always plausible.
  A fault's multipliers apply to the level of a week before the earliest onset, since a later one rests on the labels that they explain. The [bound](../../decisions/gate-calibration.md#the-gate-starts-no-move-on-one-source) covers other noise.
- **Tests.** Three of `UnevenDaysTest`, and `CalendarTrafficTest.aSurgeOfTheOnlySourceDoesNotReturnAsAFaultThreeWeeksLater`.
- **Cost.** The outage of a source that has had backlogs is noticed later, by their length.
- **Open.** Such batches still cause a false `feed_changed` on some days: 15 of 56 in seed 60, down from 29. A first model has no earlier level to bound it. `UnevenDaysTest.irregularBatchesOfTheOnlySourceCauseNoWarning` is expected to fail.

## A source's own noise

Every source's days were assumed to vary by 10% beyond a Poisson count. `DelayCurve` now takes a lower bound of the median error of its settled days, if that is larger.
`UnevenDaysTest.daysThatAreAsNoisyAsTheSourcesEarlierOnesCauseNoWarning` failed before. The counts are with declarations, replayed candidates and the fix of [gate-22](gate-22-real-change-accepts-a-backlog.md).

| Seeds | Days off by over 1.25, before and after | Days with `feed_changed`, true ones included |
|---|---|---|
| 3001 to 3050 and 4001 to 4050, for tuning | 426, 424 | 1,090, 1,069 |
| 12 new ones with batches or a backlog | 49, 46 | 140, 131 |

- **Failed.** The mean error instead of the median. An earlier attack or flood raised it, and the gate harmed 10 days of seeds 4001 to 4050 instead of 6.
- **A regression** of the first version, which the table has. It also measured the days of an open change, whose misfit hid that change's end. Seed 5023 warned for 32 days instead of 7, and seed 4047 for 15 instead of 8.
  With the usual days alone, both are as before. The test is `CalendarTrafficTest.theWarningAboutADeclaredFloodOfASourceWithBatchesEnds`.
- **Cost.** A noisy source's fault needs more labels to be found.
- **Still open.** A gap that is longer than the source's earlier ones has the labels of an outage. With random gaps, the warning came on 28 of 336 days, and the level stayed.
