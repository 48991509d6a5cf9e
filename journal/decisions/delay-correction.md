# Delay correction and calibration

**In release 0.4.** Each row is still trained on its newest window, with an exposure by features. The cold start now begins from [a delay prior](changing-labels.md#a-delay-prior). The quality gate
that this entry names is now [a comparison with a constant](imported-history-and-stale-models.md), followed by [the nowcast](gate-nowcast.md).

## Problem

On the generator, the 1-day window shows 45% of the final fraud, and 20% in the slowest segment. A
model trained on it predicts those shares of the true rate. Some early flags are later reversed or
overridden. Waiting 60 days learns an attack after it has ended.

## Prior work

Only the abstracts were read.

- Ktena et al., 2019 (arXiv 1907.06558) compare loss functions for continuous training where each
  example enters as a negative. That is the fake-negative baseline in `evaluate`.
- Badanidiyuru et al., 2021 (arXiv 2101.02284) split the label into delay buckets, each trained only
  when mature. The windows play that role here.
- Fithian and Hastie, 2014 (Annals of Statistics 42(5)) subsample by a pilot model's score and correct
  the fit analytically. The served score is the pilot here.

## The two forms

With q(k) the probability of label 1 at window k, a streaming learner can fit q(k) to each window's
label, or step along (q(k) - q(k-1)) - (y(k) - y(k-1)). Both are in `NetworkLearner`, with revisions,
overrides and declined payments. Seed 1, 50,000 payments a day, rate 0.02, 16 bins:

| | Fit to each window | Step on differences |
|---|---|---|
| Predicted / true, days 50 to 80 | 0.954 | 0.962 |
| The same, 20 days of a new pattern | 0.817 | 0.893 |
| Log loss x 10^6, steady / new pattern | 6,608 / 10,131 | 6,662 / 10,105 |

Differences follow a change better, since the first form counts an early label once in every window.
The differences sum to q(K) - y(K) at the newest window K. With a stored sample that sum can be
evaluated directly at the current model, so the product trains each row on its newest window alone.
`EveryWindowLearner` gives the trees the first form: each window's example is a row of its own. Both classes are in commit ebd833d, where `evaluate --alternatives` runs them,
and `CalibrationTest` checks all four combinations with as many false alarms as frauds, reversed or overridden, and a fifth declined.

| Default settings, seeds 101 and 102 | Predicted / true | Slowest labels | First 10 days of a pattern | Gap closed |
|---|---|---|---|---|
| Trees, newest window alone (the product) | 1.022, 1.002 | 1.024, 1.001 | 1.003, 0.992 | 95%, 95% |
| Trees, fit to each window | 0.963, 0.962 | 0.925, 0.935 | 0.851, 0.933 | 31%, 31% |
| Network, fit to each window | 1.021, 1.089 | 0.894, 0.950 | 0.836, 0.841 | -38%, -29% |
| Network, step on differences | 1.026, 1.059 | 0.918, 0.951 | 0.890, 0.872 | -74%, -58% |

The first form was not tuned, and has two handicaps here: up to five rows of one payment share the sample's capacity, and the
significance tests take them for independent. Its run also takes about twice as long.


Earlier `evaluate` runs of the network, on two unused seeds, agree on calibration and not on log loss. In the first
10 days of a pattern, differences gave 0.965 and 0.890, against 0.848 and 0.823. But their log loss was
higher: 8,392 and 8,566, against 8,271 and 8,398. The two forms share one learning rate, and the first
takes larger total steps, which may explain it. Calibration was the deciding aim.

## Fake-negative weighting

The aim was to leave at most half of the log-loss gap that this baseline leaves. With 12-hour rounds the
product leaves 0.12 of it. That figure flatters the product: the baseline's positives arrive evenly and its
negatives follow the daily peak, and trees for recent periods turn that into a rate of 1.39. This cause is
inferred from the second run, with whole-day rounds, another seed and half the volume. There the baseline
is at 1.07, and the product leaves 0.56 of its gap, which misses the aim. The baseline sees each label on
arrival, while the product waits for a window to close.

A third run, at `4c036ab` with seed 103 and whole-day rounds, gave 0.22: the baseline was again at 1.07, but closed
only 65% of the gap. So the daily peak explains the baseline's rate, and not all of its log loss. The seed and the
shared model both differ from the second run, and their effects were not separated.

## Exposure

A constant false-alarm rate was dropped, because false alarms depend on the features as fraud does.
The product uses q(k) = p * exposure(k, x), with each step's ratio
P(y(j) | y(j+1)) / P(y(j+1) | y(j)) fitted by small forests.

| Predicted / true, 1% fraud | Overall | Slowest segment |
|---|---|---|
| One ratio for all payments | 1.016 | 0.575 |
| Ratios by features | 1.018 | 1.027 |

A reversal rewrites every earlier window, so the current examples no longer show what training saw.
Each row therefore remembers which windows were 1 while they were the newest. A label that is merely
delivered late is not remembered, so that a paused feed does not teach a false delay.

## Calibration errors found

| Symptom | Cause | Fix |
|---|---|---|
| Oracle at 1.054, hot merchant 1.136 | Trees score the sampled negatives that they were fitted to too low, and each stands for hundreds. The hot merchant's difference was below the significance limit | Only held-out negatives stand for others; shrunk offsets for the largest merchants. Together: 1.027 and 1.076 |
| One seed at 1.09 for 30 days | Taken for a bias at first. Four other seeds gave 0.99 to 1.04. About 2 points each came from risk levels and time splits, and the rest from noise in the held-out negatives | Held-out rows get the final risk levels, their weights are scaled to all negatives' served scores, and time splits pay a penalty. Together: 1.059 |
| One round of 70 days: 0.26 | The gate refused a correct model and kept the prior. Its newest held-out rows had no fraud, so the lower score won with a tiny variance | The gate takes the period of the newest quarter of the fraud, and requires a loss of 7 nats |
| 30% fraud on 3,000 rows: 0.95 | The prior counted as 100 rows | A prior that saturates: 0.99 |
| All labels 4 to 5 days late, day 9: 2.0 | The cold-start prior took labels of still-open windows as proof of later growth | See below: 0.97 |

## Cold start

The figures in this entry are from before commit `4c036ab`, unless they name it or follow it below.

No data can show what arrives after the longest closed window. The first prior always compared all
matched fraud labels with the examples, and extrapolated when there were more. On the generator that
gave 0.94 to 1.15 in days 10 to 60, but only because several sources report one fraud, which it
mistook for late fraud. The same mistake over-predicts up to fivefold where labels are quick.

The second prior counted each source apart, and assumed no growth without proof. It seemed right when
labels were quick, and was low when they were slow: 0.69 to 0.73 in days 10 to 20, and 0.87 to 0.97 in days
20 to 60.

Plain streams then showed that it also overshot: 2.0 to 2.3 on days 6 to 8 of a stream whose labels all
came within 6 days, because it extended one large step to all later ones.

Since `4c036ab` the join counts, by window, the predictions whose label is 1, emitted or not. That counts a
fraud once however many sources report it, so the late reports within an open step are known exactly. They
are censored by age, and are extended evenly in the logarithm of the delay to twice the cluster's age.
Extending them to the longest window was rejected by arithmetic: 2.0 on day 2 for labels that end on day 3.
`min_delay` was not used: it says when a source starts, not how much it adds.

| Predicted / true | Second prior | Open-window counts |
|---|---|---|
| Generator, 50 frauds a day, seed 1: days 10 to 60 by tens | 0.66, 0.84, 0.85, 0.89, 0.89 | 0.81, 0.86, 0.86, 0.99, 1.06 |
| Its slowest segment | 0.51, 0.55, 0.54, 0.67, 0.77 | 0.66, 0.47, 0.31, 0.75, 1.01 |
| Half of the fraud 10 to 55 days late, days 40 to 60 | 0.70 to 0.75 | 0.89 to 0.97 |
| 85% of the fraud 1 to 7 days late, days 4 to 7 | 0.31 to 0.36 | 0.69 to 0.81 |
| All labels within 6 days, five windows, days 6 to 8 | 2.00 | 0.67 |
| All labels within 3 days, five windows, days 2 to 8 | 0.66, 0.79, 1.07 | 0.89, 1.16, 1.09 |

The right column includes the changes to the trees in [model-family.md](model-family.md); the generator's
rows are from just before the square root for period trees. The slowest segment got worse in days 20 to 40.
That came with the leaf refit (0.43 and 0.30 with it alone): the trees now learn in full that this segment shows
little fraud so far. Applying the closed steps' maturity trees to the open steps changed nothing there
(0.42 and 0.31), and was dropped.

The new prior exposed a failure that the old prior of 1 had hidden. With 5% of the fraud reported early, none of the
first 50 closed frauds was, the share became 0.0005, and the young rows' 20 frauds gave a ratio of 14.8
for a day. Shrinking the closed rows' early count toward the rate of all rows, with a weight of at most
20 frauds, gave 0.89.

A longer horizon does not help. Means of 8 seeds:

| Horizon, in multiples of the cluster's age | 2 (kept) | 3 | 5 |
|---|---|---|---|
| Half of the fraud 10 to 55 days late, days 10 to 60 | 0.77 | 0.77 | 0.77 |
| 70% of it 1 to 6 days late, days 1 to 7 | 0.61 | 0.62 | 0.62 |
| 70% of it 1 to 9 days late, days 7 to 30 | 1.14 | 1.17 | 1.17 |

The rate at which late reports arrive now would show whether they are ending. That was not built, since it means nothing when a
history is loaded in one burst. Instead the status says when the level rests on the prior, and `demo` loads history first.

## The rules of release 0.4.0

Exposure is a product over the remaining steps between windows. With `y(j)` the label at window j:

    step(j, x) = P(y(j) = 1 | y(j+1) = 1, x) / P(y(j+1) = 1 | y(j) = 1, x)

The numerator is the share of fraud that is reported early. The denominator is the share of early fraud labels
that survive reversals and overrides. Both depend on the features, and are fitted for each step on the predictions
that have both of its windows. The numerator also follows changes over time, and the hour of the week and of the day. If an hour or a day has over twice the frauds that
such an exposure explains, as after a first weekend, its exposure is raised toward the usual one. A short flood of fraud labels that were retracted is left out.

A new merchant or string value has no predictions in the later steps. If other sources report its fraud than usual, its fraud rate is estimated source by source, and its exposure is raised to match. On a young cluster this applies to every such segment, since none has completed the last steps.
That takes a week of labels. A merchant with declared coverage has the delays of its sources from its first payment.

Reports that contradict the prior replace it for their step. If they are far fewer than it predicts, the later steps are lowered too.
While late reports are behind their weekly mean, as between two weekly files, the earlier estimate stays. A step's first closed frauds replace it only as they become many, or contradict it.
While a step has fewer than 20 frauds of history, the manifest and `training_warnings` have the note `cold_start`. The note `maturity` gives each window's mean exposure.

While a change of delays matures, the learner can be off by a factor of three, or of twenty if the quickest source becomes days slower, and the gate holds the level.
