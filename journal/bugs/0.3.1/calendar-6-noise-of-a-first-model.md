# calendar-6: a first model misses 0.9 to 1.1 by sampling error (partly open)

- **Found by** the checks `feed-cleared` and `feed-backdated`, with 1.10 to 1.13 in the safest segment.
- **Causes.** That segment's own labels have 1.081 of its nominal rate with seed 922, and 1.042 with seed 913. The learner adds the error of its sample.
  Version 0 has scored all imported payments alike, so the sample cannot prefer risky negatives, and the level rested on the fifth of them that is held out.
- **Fix.** `Calibration` solves the level on all negatives, and adds the holdout's correction for overfitting only beyond two of its standard errors.

The table gives standard deviations of the ratio, for first fits in memory to 400,000 payments like those of the checks, of whose negatives the round reads a sixteenth.

| Traffic | Runs | Level, before | After | Segments, before | After |
|---|---|---|---|---|---|
| That of the checks | 200 | 0.022 | 0.019 | 0.032 to 0.035 | 0.029 to 0.033 |
| A tenth of the payments is 41 times as risky | 150 | 0.048 | 0.030 | 0.051 to 0.067 | 0.045 to 0.050 |

- **Open.** One of the 200 runs still missed the bound, and 45 of the 150 had a segment that was over 9% off. Seed 922 will still miss at times. A fix would sample imported history again by a first model's scores, which was not tried.
- **Tests.** `CalibrationShiftTest`, whose `eachSegmentOfAFirstModelIsWithinTenPercent` is expected to fail.
- **Cost.** Slight overfitting is no longer corrected: the mean level of the second row rose from 1.000 to 1.008.

## The rest is bias

Sampling error was the wrong explanation for that test. On its 12 runs, the weighted fraud rate of each cell of the same sample is within 0.94 to 1.05. The fit has a mean of 1.06 in the two safer segments and 0.96 in the riskiest.
An interaction is boosted in steps that each gain under 25, so it is never refitted and stays short. The blend's untested trees are short too, and the final shift then raises all payments.

| Option | Range of the 36 segments | Cost |
|---|---|---|
| As it is | 0.90 to 1.10 | |
| More passes of the refit, without the blend | 0.92 to 1.11 | |
| Refit every significant split | 0.91 to 1.10 | Not measured |
| Refit a tree whose splits repeat an earlier tree's | 0.91 to 1.10; without the blend 0.95 to 1.08 | None on three public tables |
| That, and refit those structures again after the blend | 0.96 to 1.08, so the test passes | See below |

The last option lowered the log loss in all 14 runs on those tables. But average precision fell by 0.004 on the claims, by 0.009 on ULB, and by 0.006 and 0 on two runs of the handbook data with aggregates, and rose by 0.003 on Bank Marketing.
`WorkingDaysTest` had a ratio of 2.8, probably since the blend no longer diluted a false split on time. It was rejected. Refitting only the structures without time was not tried.
