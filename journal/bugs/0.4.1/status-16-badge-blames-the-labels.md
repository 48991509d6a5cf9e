# status-16: the badge blamed the labels for a missing feature

- **Found by** a model that used the pages of 0.4.0.
- **Cause.** Every training warning had that text.
- **Fix.** With only `feature_` warnings it says "Check the features".
- **Test.** `StatusPageTest.doesNotAttributeAMissingFeatureToTheLabels`.
- **Cost.** None for scoring, and no format changed.
