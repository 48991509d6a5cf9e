# gate-19: irregular batches of the only source scaled a right model by up to 16

- **Found by** a model, in the [check of the gate](../../runs/check-0.4-learner.md) of 0.4.0.
- **Cause.** `Triangle` merged a backlog only into the next day, and took a weekday's median for its usual count, which a batch on every third day defeats. Nothing limited the factor.
  Also, a probable fault that was no suspect could move the supported level without a warning: to 0.24 in seed 21 of the matrix, three weeks after a real surge.
- **Fix.** A backlog may be repaid over several days, the usual count is at least the median week's daily mean, and a source with earlier backlogs may be in one. Without a suspect, the faultless level is always plausible.
  A fault's multipliers apply to the level of a week before the earliest onset, since a later one rests on the labels that they explain. The [bound](../../decisions/gate-calibration.md#the-gate-starts-no-move-on-one-source) covers other noise.
- **Tests.** Three of `UnevenDaysTest`, and `CalendarTrafficTest.aSurgeOfTheOnlySourceDoesNotReturnAsAFaultThreeWeeksLater`.
- **Cost.** The outage of a source that has had backlogs is noticed later, by their length.
- **Open.** Such batches still cause a false `feed_changed` on some days: 15 of 56 in seed 60, down from 29. A first model has no earlier level to bound it. `UnevenDaysTest.irregularBatchesOfTheOnlySourceCauseNoWarning` is expected to fail.
