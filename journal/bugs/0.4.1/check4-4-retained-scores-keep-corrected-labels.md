# check4-4: retained scores keep the effect of corrected labels (open)

- **Found by** a model that tested the fix of skew-2 before its release. 60% of a segment is `declined` without exploration, and a third of its other payments wrongly has `fraud`. After those labels are corrected, it scores 2.6 times as high as a segment with the same fraud rate. 0.4.0 did not have this bug.
- **Cause.** `TrainingSample.retainScore` stores a fit's score once, and later fits draw the declined rows' labels from it. Nothing ties that score to the labels behind it. It affects unmeasured rows that are older than a quarter of their time in the sample while the labels are wrong.
- **Rejected, by reasoning.** Clearing the scores at a correction would approve the segments that have no labels left (skew-2). Refreshing them in each fit compounds the regularization.
- **Test.** `DeclinedOutcomesTest.correctedLabelsLeaveNoTraceInRetainedScores` is expected to fail.
