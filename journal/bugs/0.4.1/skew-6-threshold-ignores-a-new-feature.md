# skew-6: a model of a new feature declined 30% instead of 2% (partly open)

- **Found by** a model that tested 0.4.0. It added a feature, began to send it, and at once imported a model that reads it.
- **Cause.** The threshold was fitted to a day of records that mostly lacked the feature.
- **Fix.** An imported model is [fitted to the join's payments](skew-4-threshold-fits-old-payments.md). If those since one of its features first appeared miss the rate by three standard errors, `ThresholdFit` uses them alone.
  Its first check comes after 10 minutes, and the interval doubles up to 3 hours.
- **A regression** (v7-1), which a model tester found before the release. The first version did so for any feature, so 20 risky payments with a rare log-only one became the whole sample, and nothing was declined.
- **Rejected, by reasoning.** Drawing the feature for the earlier records ignores its correlations. Waiting for enough payments approves everything meanwhile.
- **Tests.** `DeclineRateTest.anImportedModelOfANewFeatureKeepsTheRate`, and three of `ThresholdFitTest`.
- **Cost.** Such a threshold rests on few payments, and an import is followed by about five more scans.
- **skew-6b.** Under about 40 payments with the feature contradicted nothing, so the first 3 hours of the tester's script declined 8% on two of three seeds. No threshold can be fitted to so few.
  `models import` and `promote` now answer 409 until about 10 / R payments have followed the feature's start, and name the feature. `--force` skips that.
  On three processes the tester's script ended with that refusal, after 46 payments. A copy that repeats the import then declined 2.2% to 2.5% in four periods of 6 hours, in one run.
  The test is `namesANewFeatureThatTooFewPaymentsHave`. Such a command scans the join once more, up to 7 days while a feature seems new.
- **Open,** as a model tester noted. `--force` and `policy set` skip that refusal, and [a slow scan](clients-2-decline-rate-needs-the-join.md) falls back to a sample that may lack the feature. `keepsTheRateIfFivePaymentsHaveANewFeature` is still expected to fail.
