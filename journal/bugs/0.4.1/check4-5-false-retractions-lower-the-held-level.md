# check4-5: after an import, false retractions lowered the level that the gate holds (partly open)

- **Found by** a model that tested the fix of skew-9 before its release. The only source began to reverse 45% of its true fraud labels. The level fell to 0.83 of the rate after 16 days and 0.76 after 28, where 0.4.0 held it.
- **Cause.** `LabelHistory.estimateLiveShares` took every retraction since the import, or since the upgrade, for one that the history lacks, and reduced all live days by that share.
- **Fix.** Such retractions arrive from the first day on. So those that arrived in the first live week, plus two standard errors, bound the reduction for good. An upgrade no longer counts as an import.
- **Tried.** Bounding it by the retractions *of* the first week's labels. Later faults still reached those labels: faults from days 9, 10 and 11 gave 0.77, 0.84 and 0.89, and `PublicationGateTest` failed.
- **Rejected, by reasoning.** Freezing the share during a finding comes too late, since the check of four weeks needs about 13 days.
- **Test.** `GateLimitsTest.falseRetractionsAfterAnImportKeepTheLevel`. Of faults after 0 to 12, 14, 18 and 40 honest days, all but two keep the level within 0.1. The matrix's seeds 1 to 50 are unchanged.
- **Cost.** One optional component in the gate's state. If an import's honest retractions begin only after the first week, they look like more labels, as in 0.4.0.
- **Open** (check4-5b). Faults after 5 and 6 days give 0.85 and 0.90. `falseRetractionsFromTheEndOfTheFirstLiveWeekKeepTheLevel` is expected to fail.
