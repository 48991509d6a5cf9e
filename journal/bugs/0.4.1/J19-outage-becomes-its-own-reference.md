# J19: `feature_missing` ended on an outage's second day

- **Found by** a model that checked the learner on a cluster under a week old.
- **Cause.** A warning needs a difference from the same hours a week earlier. A younger cluster used the previous day, which had the outage too. `feature_drift` had the same mistake.
- **Fix.** It uses the same hours of its earliest day that covers them whole.
- **Rejected, by reasoning.** The earliest day with any payment in those hours may cover only a part of them, and the hour of the day would then get a warning.
- **Test.** `FeatureProfileTest.aYoungClusterWarnsOnEveryDayOfAnOutageAndNotOfTheHour`. With the previous day, its four clusters under a week old fail.
- **Cost.** Up to five more scans of empty hours. An outage that includes the cluster's first day still has no reference.
