# A missing value scores as its expectation (outside-19)

## Problem

A tester, which is a model, sent the strongest feature as null. Retraining cut the mean score to 0.03 of the fraud rate for 30 hours. `FeatureFaultRun` repeats that in memory.
Each split sent missing values to the side with the higher gain. The only such rows were an hour old, with 1% of their fraud reported, so nothing but noise chose, and nothing could correct it.

A better side is no fix. Any fixed path is the score of one typical value, and the mean of an exponential is well above that: the model from before the outage had 0.74, and 0.63 for a string.

## Options

| Option | Result |
|---|---|
| Average both children by node weight when scoring | Not built. That averages log-odds, which by arithmetic is a fourth of the rate for a coefficient of 1.7 |
| Score several imputed values | Not built. Sparse payments would cost 30 times as much, and independent imputation is wrong for correlated features |
| Train with features dropped at random | Not built. Among 200 features each missing branch gets few frauds, and it costs ranking |
| **Score the sample with and without the feature, and add the offset that equalizes the means** | Chosen. It needs no label and no new kind of node, and includes correlations |

Missing values now follow the larger side, and no pattern includes them. The base trees may still split on absence, which keeps old rows without a feature from diluting it. The offsets then undo that split, and
the correction trees give its effect to other inputs. Keeping it wherever labels prove it had 2.98 when such a feature became null in all payments, since a single request cannot tell the two apart.
It is [never kept](#a-predictive-absence).

Offsets of correlated features count their covariance twice. So there are further ones for sets: each key's aggregates, all aggregates, the caller's features, the derived ones, and up to 8 that the newest rows lack together.

## Results

Mean score over the true rate, seed 1, with a round each 12 hours. The columns are the model from before the fault, and the range of the next five. Both ran with the gate of release 0.3.1.

| Fault | 0.3.1 | With the offsets |
|---|---|---|
| None | 1.11; 1.08 to 1.12 | 1.14; 1.13 to 1.17 |
| Strongest feature null | 0.74; 0.06 to 1.44 | 1.16; 1.08 to 1.15 |
| The same in 30% of the payments | 0.98; 0.77 to 1.06 | 1.14; 1.10 to 1.14 |
| One of three correlated features null | 0.97; 0.39 to 1.12 | 1.15; 1.13 to 1.17 |
| All three | 1.07; 0.14 to 1.18 | 1.41; 1.13 to 1.19 |
| A feature null whose absence was a signal | 2.98; 2.66 to 2.92 | 1.13; 1.11 to 1.13 |
| A string null | 0.63; 0.63 to 0.68 | 1.10; 1.11 to 1.13 |
| An added feature, without `AddedFeatures` | 1.03; 1.01 to 1.08 | 1.02; 1.02 to 1.04 |
| Amounts in cents | 4.58; 2.29 to 4.08 | 4.49; 2.42 to 4.33 |

[The last table](#unused-seeds-for-release-040) has unused seeds. Without any fault, two of nine seeds have 1.2, in 0.3.1 too, so a null feature has little margin there.
On three nodes, with seeds 11 and 24, every six hours without the strongest feature had 1.04 to 1.10.

Average precision was equal to four digits on the claims, Bank Marketing and ULB tables, which lack no value. With a fourth of Bank Marketing's cells blanked it was 0.5817, against 0.5827.

**Cost.** One tree for each feature that the model reads. On a busy machine a fit of 40 or 200 features took 45 to 70% longer, and a score up to 8% longer. With 2,000 features those were 16% and 24%.

## New categories

An unseen value fails every test for a category, so it scored like the safest values: 0.63 when all were renamed. `NewCategories` gives the new values the same kind of offset, as a prior that their labels update.

| Attempt | Worst ratio with all values renamed |
|---|---|
| A value leaves the set once a split names it | 0.75: the first split has learned little of it |
| It stays | 1.50: its effect counts twice |
| The prior is less what the trees have learned | 2.00 on another seed, which had 11 early frauds |
| Also refit the level after the offsets of missing values | 1.85 on that seed, whose ratio is 1.19 without a fault. Kept |
| A prior of 20 frauds instead of 10 | Too slow for a new category that is safe |

## A predictive absence

For a while a last stage, `AbsenceEffects`, kept the effect of an absence whose share was stable; [the check](../runs/check-0.4-learning.md) has both designs' numbers. An outage of such a feature then scored 2.7 to 2.8 times the
fraud rate until the next fit, and 7.6 times in the unit test (learning-130). Without the stage, data whose main signal is an absence loses up to 71% of its average precision.

No model has both. A score depends on its request alone, so a guest and an otherwise equal customer during an outage get the same one. If the outage's mean is within 1.25 of the fraud rate, so is the guests' mean.

| Option | Result |
|---|---|
| Keep the effect while the share is stable | A skewed level by default, on every outage. Deleted; commit c32bb24a has it |
| Limit the effect to a factor of 1.25 | Not built: it uses the whole tolerance for little ranking |
| Keep it only where several features are absent together | Not built: those usually come from one service, and fail together |
| Let scorers detect the outage | Not built: retries would get other scores |
| **Never keep it, and name the feature** | Chosen. The note `predictive_absence` tells the user to send the fact as a value, which keeps both ranking and level |

## Added features

An added feature was learned later than in 0.3.1 (learning-131). The old rows hide its safe side from a split's test, which had a gain of 6.6 against the required 11. The blend then took a part of the effect, and the rest was insignificant.
The table counts, of 10 seeds, those on which 300 payments raised a value with 25% fraud from 0.03 to over 0.1.

| Option | Seeds |
|---|---:|
| Release 0.3.1, with the 168 lines of `AddedFeatures` | 9 |
| No special treatment | 4 |
| A likelihood-ratio test among the rows that have the feature | 6 |
| One untested stump on the features that the older half of the rows lacks | 6 or 7; three are within 0.002 of the bound |
| **Two such stumps** | 8 |

The mean score was 0.83 to 1.07 of the rate. A feature of pure noise moved its rare value from 0.030 to 0.023 on one seed, and by nothing on the others.
On another of those seeds the first fit, whose features were all noise, was refused as `worse_than_constant`, with every option. That was not analysed.

## What failed, and what was left

- **Refitting the strong splits after the blend,** to learn an added feature from 6 frauds as `AddedFeatures` did. It missed that case, and lowered average precision by 0.005 on claims and 0.01 on ULB. See [added features](#added-features).
- **A set for each feature, of those that are usually missing with it.** With 2,000 features that are each missing half of the time, a fit took 345 s and the artifact 43 MB. Sets must now hold in all of those rows: 26 s and 0.4 MB, against 21 s in 0.3.1. A score there still takes half as long again.
- **A changed unit** is not corrected. Each rule that I drafted to detect it also fits the hour of the day or a flood of card tests. The [monitor](feature-statistics.md) names the feature, and the operator decides.
- **Wrong guess.** I expected that a surge during an outage would be taken for the effect of absence, and undone. On one seed it was followed sooner than without the outage, but overshot to 1.30 on day 10.

## Unused seeds, for release 0.4.0

The mean score over the true fraud rate, on 6,000 simulated payments a day with 70 days of history. These are ranges over three seeds of `FeatureFaultRun FAULT 41,42,43 2 12`, in the tests of `dev/evaluation`:

| Fault | Before retraining | First two days |
|---|---|---|
| None | 0.99 to 1.13 | 0.97 to 1.11 |
| One feature is null: the strongest, a string, one of three correlated ones, or one whose absence was a signal | 0.97 to 1.15 | 0.93 to 1.16 |
| Three correlated features are null | 1.20 to 1.23 | 1.02 to 1.14 |
| A strong string has a new value in 40% of the payments, or only new values | 0.99 to 1.14 | 0.95 to 1.11 |
| Amounts are in cents | 2.65 to 3.70 | 2.55 to 3.63 |
