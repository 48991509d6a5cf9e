# Which of the learner's corrections earn their code

## Problem

The learner had grown from 6,438 lines in release 0.3.1 to 7,297, mostly by one correction for each bug. Nobody had measured them together, and the gate has its own estimate of delays.

## Method

Each correction was switched off alone in `ScenarioMatrix`, without declarations, on those of the tuning seeds 1 to 50 whose effects it addresses. A model chose the seeds and ran them, once each.
To save CPU, every run was without the blend, and had the gate of commit c32bb24a unless stated. With all corrections, the 50 seeds were off by over 1.25 on 8.8% of the days, and the ungated learner on 19.4%.

## Results

Cells are the days off by over 1.25, with the correction and without it. One day is about 0.3 points.

| Correction | Runs | Served | Ungated | Outside the matrix, without it | Decision |
|---|---:|---|---|---|---|
| `SourceMixCorrection` | 8 | 19.3%, 49.4% | 27.9%, 45.8% | | Kept |
| The same, once the gate assumed a new merchant's coverage | 9 | 17.3%, 21.6% | 24.6%, 28.2% | Only young clusters gain | Kept |
| `OpenStepEstimator`, against the prior alone | 8 | 14.3%, 15.5% | 22.3%, 28.7% | | Kept |
| `ReportBacklog` | 10 | 10.5%, 10.7% | 17.6%, 22.0% | | Kept |
| `LeafRefitter` | 8 | 14.7%, 16.4% | 17.5%, 20.4% | | Kept |
| Splits of delays on the hour | 8 | 6.9%, 7.2% | 13.8%, 14.1% | | Kept: seed 8's ungated log error rose from 0.09 to 0.15 |
| Postponed reports of a step without a full week | 10 | 10.5%, 10.2% | 17.6%, 18.8% | No calendar or calibration test failed with that gate | Deleted later; see below |
| `ExposureCheck` | 12 | 10.5%, 10.5% | 15.6%, 15.6% | `WorkingDaysTest` has a ratio of 3.6, with four other corrections off too | Kept |
| Pooling a step's early count with the young rows | 8 | 14.3%, 13.7% | 22.3%, 23.2% | With a round each 30 minutes after a window first closes, 5 of 12 streams exceed 2; with it none | Kept, with a new test |
| The open estimate's weight against a pilot | 8 | 14.3%, 14.3% | 22.3%, 22.3% | Those 12 streams' maxima rise by up to 0.08, and `DevelopmentFactorsTest` fails | Kept |
| The holdout's correction of the level | 8, with the next | 14.7%, 14.7% | 17.5%, 18.1% | The generator's ratio at 60,000 payments a day goes from 1.04, 0.99, 1.01 to 1.07, 1.03, 1.06 | Kept |
| Offsets of the largest merchants | | | | Its hot merchant's goes from 1.08, 0.97, 0.94 to 1.15, 1.09, 0.99 | Kept |
| The daily mix of imputed declines | Not run | | | Two cases of `DeclinedOutcomesTest` have 2.65 and 1.51 | Kept |

`ReversalBursts` and `DeclaredCoverage` were not run: these scenarios have no reversal and no declaration.

**Wrong guess.** I expected the matrix to decide each case. It has one round a day, at midnight, and judges only the overall level. So it cannot see an error that lasts hours, or one in a segment.
I was about to delete the pooling, which no test covered, until I played shorter rounds.

## The count table in place of the learner's delays

The gate's curves of the previous round, completed with the prior as `Development` does, gave the early share of each step from one day on.

| Steps that use the table | Runs | Served | Ungated | Runs served off by over 1.6 |
|---|---:|---|---|---|
| The open ones, without `ReportBacklog` | 12, all cold | 15.9%, 14.2% | 22.0%, 21.1% | 3, 4 |
| All | 12 | 7.4%, 10.0% | 22.8%, 31.0% | 2, 3 |

Neither was adopted. The second is worse. The first is about equal, but the table has whole days, so `OpenStepEstimator` must stay for windows under a day and for a cluster's first day.
It would trade the 64 lines of `ReportBacklog` for a dependency on the gate's state, and leave two estimates. Neither affects [flood-1](../bugs/0.3.1/flood-1-unbounded-round-after-a-hold.md).

## Outcome

The learner is still larger than in release 0.3.1. Deleting every correction that is neutral on the matrix would not have been enough either, and would have restored the errors of the fifth column.

## The gate's corrections, and one more of the learner's

Each was switched off alone, with recorded candidates, on the odd seeds from 2001 to 2099 without declarations. With all of them, 200 of 2,380 days were off by over 1.25. Rows marked * ran only on the 30 of those seeds that have a `feed_changed`, which had 117.
A correction was deleted if neither the matrix nor a test showed a gain. A model ran each variant once.

| Without | Days off | Outside the matrix, without it | Decision |
|---|---:|---|---|
| Redundancy by source | 228 | | Kept |
| The delay prior's scale to all delays | 228 | | Kept |
| Its scale to the later delays | 195 | A young cluster with a quick source has 1.58 in `CalendarTrafficTest` | Kept. I deleted it first, on the matrix's evidence |
| The variance of an exposure's step | 218 | | Kept |
| The level that arrived labels prove * | 141 | | Kept |
| The last factor during a finding | 198 | An attack during a hold takes the other payments to 0.32 | Kept |
| Factors by the payment's weekday | 201 | Twice the fraud on weekends is served at 1.39 | Kept, with a new test |
| Factors by the report's weekday | 197 | A backlog that takes several days is a false finding | Kept, with a new test |
| An estimated drift, for a fixed 3% * | 114 | Off together with seven others, nine cases failed. It was not tested alone | Kept |
| The end of a suspect's change * | 117 | Among those nine: a blocked attack leaves a warning | Kept |
| A source may ignore a step of the exposure * | 117 | The case `DECLINES` of `CalendarTrafficTest` fails | Kept |
| The share of ordinary scores | 336 for 338, on 100 declared seeds | Not run | Kept for gate-12 |
| The span of the week's exposures | 331 for 338, likewise | Not run | Kept for changed units |
| Days with few labels that the next makes up for | 200 | A new test of one such day passes without it. After three, the only source's level falls to 0.16 | Deleted, and restored after [a check](../runs/check-0.4-learner.md) |
| Waiting for a second source before a change is undone * | 117 | Three runs of a surge while customers lose half were unchanged | **Deleted** |
| The learner's postponed reports | 43 for 42, on 8 cold seeds with a weekly file | Its case of `CalendarTrafficTest` passes without it | **Deleted** |

| Lines, and named numeric constants | Learner | Gate | Monitors of feeds and features |
|---|---:|---:|---:|
| Release 0.3.1 | 6,438 and 188 | 3,665 and 71 | 939 and 29 |
| Release 0.4.0 | 7,499 and 194 | 5,024 and 87 | 1,209 and 39 |

So the target of less code is missed. The deletions saved fewer lines than the imports and declarations of the split packages and classes cost.
