# A weekly schedule saturated the scores (training-15)

Found by an independent tester, which is a model. With 4% fraud and a source that reports on Mondays, the first model scored 0.995 on average, and was published.

**Cause.** The early share split on event time, so the newest closed rows, a weekend's, gave all younger rows an exposure near 0. Nothing checked a first model's level.

**Fix.** The early share also splits on the hour of the week and of the day. `ExposureCheck` raises an exposure that a day's own frauds contradict. `LevelBound` refuses any candidate whose median
score is far above the labels per payment. It has no lower bound, since a fall in fraud and a first quiet weekend have the same labels. The script gives 0.039 on both days, with and without the weekly file.

**Failed attempts.** Without history, the day after the first weekly file had a ratio of 17, which was within `LevelBound`. The check's fallback, the share without splits on time, also came from
part of a week. So did the open step's estimate, which I tried next (still 17). With the configured prior as the fallback, the ratio is at most 2.3, and near 1 after four days.
`declined_labels_missing` had kept the wrong model for a week. It now expects fewer labels when low scores lack them too, but still refused models on three days of that run.

**Tests.** `CalendarTrafficTest`, `PublicationGateTest.holdsAFirstModelThatIsFarAboveItsLabels`.

**Cost.** Each fit has a second set of maturity forests. In a cluster's first two weeks, part of a large attack can be taken for a higher exposure. `Learner.VERSION` is 4, so earlier versions cannot be reproduced.
