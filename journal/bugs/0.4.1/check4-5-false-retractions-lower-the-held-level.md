# check4-5: after an import, false retractions lower the level that the gate holds (open)

- **Found by** a model that tested the fix of skew-9 before its release. The only source began to reverse 45% of its true fraud labels. The level fell to 0.83 of the rate after 16 days and 0.76 after 28, where 0.4.0 held it.
- **Cause.** `LabelHistory.estimateLiveShares` takes every retraction since the import, or since the upgrade, for one that the history lacks, and reduces all live days by that share. Without that reduction the test passes, and with it the level is 0.73.
- **Tried.** Limiting the reduction to what the labels up to the end of the first live week show. A cluster then held 1.03 after 16 days, and the test passed for faults from days 1 to 8, 12 to 14, 18 and 40. Faults from days 9, 10 and 11 gave 0.77, 0.84 and 0.89.
  It also lowered the level in `PublicationGateTest.retractedLabelsKeepTheLevelAndNameTheirSource` to 0.88, below its bound of 0.9, for a reason that was not found. So it was not kept.
- **Not tried.** Freezing the share during a finding, as `RateEstimator` does with `keptShares`. It needs a new component in the gate's state.
- **Test.** `GateLimitsTest.falseRetractionsAfterAnImportKeepTheLevel` is expected to fail.
