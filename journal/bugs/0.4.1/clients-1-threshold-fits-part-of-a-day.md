# clients-1, clients-4, clients-5: a decline rate's threshold was fitted to part of a day

- **Found by** a model tester, before the release. They are regressions of the fixes of [skew-4](skew-4-threshold-fits-old-payments.md) and [skew-6](skew-6-threshold-ignores-a-new-feature.md).
  Its scripts were lost, so the cases below were rebuilt from the tests of the fix.

| Case | Cause | Fix in `ThresholdFit` | Declined for R = 2%, before and after |
|---|---|---|---|
| An imported history ends 21 hours ago, and its evenings are risky | The newest day had three hours of payments, and counted as whole | The hours that it lacks come from the next days | 0.51%, 1.90% |
| A safe nightly batch alone has one of an imported model's features, and has just ended | Its first payment of the day counted as the feature's start, so the batch became the whole sample | A feature is new only if no older day has it, and it has not ended | 16.9%, 2.09% |

- **Measured** on three processes, one run each, as the share of ten generated days that reaches the threshold.
- **Tests.** `ThresholdFitTest.fitsWholeDaysAfterAGapInTheTraffic` and `aBatchThatAloneHasAFeatureIsPartOfItsDay`.
- **Cost.** A fit reads up to 7 days while a feature seems new, or while some hour of the day has no payment.
