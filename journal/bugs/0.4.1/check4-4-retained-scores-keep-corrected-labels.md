# check4-4: retained scores kept the effect of corrected labels

- **Found by** a model that tested the fix of skew-2 before its release. 60% of a segment is `declined` without exploration, and a third of its other payments wrongly has `fraud`. After those labels were corrected, it scored 2.6 times as high as a segment with the same fraud rate. 0.4.0 did not have this bug.
- **Cause.** `TrainingSample.retainScore` stores a fit's score once, and later fits drew the declined rows' labels from it. Nothing tied that score to the labels behind it.
- **Fix.** A tree groups the rows by their chance of being unmeasured. A group's retained scores are left out if a tenth of its rows are measured, their fraud rate differs significantly, and revised labels explain half of that. It works in both directions.
- **Tried,** on the matrix's seeds 1 to 50 with declarations. Only 18 and 39 have retained scores. The first variant also had 20 further runs, in which one had 2 more days off.

| A group is left out if | Days off by over 1.25 in seeds 18 and 39 |
|---|---|
| Never (before) | 2 and 0 |
| It has measured rows | 3 and 1, with the same mean error |
| They also contradict the scores | 3 and 1 |
| Revisions also explain that | 2 and 0 |

- **Rejected, by reasoning.** Clearing the scores at a correction would approve the segments that have no labels left (skew-2). Refreshing them in each fit compounds the regularization.
- **Tests.** `DeclinedOutcomesTest.correctedLabelsLeaveNoTraceInRetainedScores`, `correctionsThatAddFraudLeaveNoTraceInRetainedScores` and `manyBlockedSegmentsKeepTheirScoresBesideAPartlyDeclinedOne`.
- **Cost.** One more tree in a fit that has retained scores, and one optional flag in a row of the checkpoint, which 0.4.0 ignores. A segment with over 90% of unmeasured rows keeps its scores until they expire.
