# skew-6: a model of a new feature declined 30% instead of 2%

- **Found by** a model that tested 0.4.0. It added a feature, began to send it, and imported a model that reads it.
- **Cause.** The threshold was fitted to a day of records that mostly lacked the feature.
- **Fix.** An imported model is [fitted to the join's payments](skew-4-threshold-fits-old-payments.md). If those since a feature first appeared miss the rate by three standard errors, `ThresholdFit` uses them alone.
- **Rejected, by reasoning.** Drawing the feature for the earlier records ignores its correlations. Waiting for enough payments approves everything meanwhile.
- **Tests.** `DeclineRateTest.anImportedModelOfANewFeatureKeepsTheRate`, and `ThresholdFitTest.fitsOnlyThePaymentsSinceANewFeature`.
- **Cost.** Such a threshold rests on few payments. If callers begin to send the feature only after the import, the rate is off until the next check, at most 3 hours later.
