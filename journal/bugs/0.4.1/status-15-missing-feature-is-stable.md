# status-15: the model page called a feature stable that had been missing for 12 days

- **Found by** a model that used the pages of 0.4.0.
- **Cause.** Its state depended on the drift alone.
- **Fix.** A feature that every payment lacks is "always missing", and comes first.
- **Test.** `StatusPageTest.modelPageFlagsAFeatureThatHasBeenMissingForWeeks`.
- **Cost.** None for scoring, and no format changed.
