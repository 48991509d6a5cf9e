# Exploration, declines and retirement

## Problem

Declines select the rows that get labels. A blocked attack that has ended gives the same labels as one that continues, so only approvals can tell them apart.
Release 0.3 got approvals by scoring up to 10% of a blocked pattern without that pattern. The score was then no honest probability, the caller could not choose the cost,
and an attack that repeated its approved payments got 18% through (K23). After a retirement, `RetirementShift` guessed the level from stored former forests. It had six fixes, and
three bugs stayed open (learning-111b, 112, 121). Independent testers, which are models, found them.

All figures below are from `PolicyRun`, a closed loop of the learner and the gate, unless they name a cluster. It has 6,000 payments a day, a threshold of 0.3, 5% exploration and a round each day.
The attack has 60% fraud in 108 payments a day. A model wrote this traffic and the learner's changes, so other traffic may be harder. *Ratio* is a day's mean score over its true fraud rate.

## Where the decision is stored

The decision and its probability are one float32, with the decision in its sign. It follows the derived features, whose count was already stored, so log entries and blocks kept their layouts,
and a record without a decision has the bytes that it had. A field of its own would have needed a new kind of entry and a new block format.

## Where the policy is stored

| Option | Result |
|---|---|
| In the manifest, so that `policy set` publishes a version | Rejected by reasoning. It needs the least code, but changes `model_version` during a pin, and publishes the prior as version 1 on a new cluster |
| In the schema, by event time | Chosen. Retirements already had the announcement, the gossip, and the undoing after a failover or a clock step |

A decline rate needs a threshold for each model. A table of quantiles in each manifest would be missing for imported models and stale for pinned ones. So the publisher asks the trainer for one number
before it commits any version, and the trainer rescores its sample of the newest days. The rate counts declines and not the payments above the threshold, since that is what a user sees.
On three nodes with 20,000 payments a day and a rate of 5%, nine days with 19 versions had 4.79% to 5.24%.
That run used as many days as gave 1,000 rows above the threshold, and in `PolicyRun` with the same volume 2 of 30 days were off by over 10%. With 4,000 rows, and no day that the newest one contradicts,
none of those was, and on six new seeds 1 of 60 (0.88 of the rate). Three runs with a beginning attack had 0.91 to 1.08.
A day with 400 declines has a standard error of 5% from chance alone, so smaller counts cannot stay within 10%.

## Ties, pins and thin days

A model of a few rules has a few distinct scores, and no threshold gives the rate. A lower probability of exploration for the tied payments would have given `approve_probability` a third value.
A first design let a hash of the request order the tie, and renewed a pinned version's threshold as a new entry of the policy. Both broke the contract, by which a version has one threshold and every score from it on is explored.
They are removed, and the threshold now comes closest to the rate. The table below was measured with them, and its tied and drifting rows show what they gained.

`DeclineRateRuns 100000 0.02 3` then had a day at 0.898 with tied scores. The likely cause was the pooling of seven days: the sample is thin for the days before the import, and adding those raised the standard error from 2.1% to 4.5%.
The threshold now comes from the number of days with the lowest standard error, and stops at 2%. Both columns have the same seeds, so the second may be flattered.

| Served | Until 4,000 rows reach the threshold | Lowest standard error |
|---|---|---|
| Learner | 30 of 30 days, 0.925 to 1.065 | 30, 0.906 to 1.051 |
| Tied | 29, 0.898 to 1.041 | 30, 0.928 to 1.070 |
| Unrelated | 30, 0.909 to 1.093 | 30, 0.933 to 1.066 |
| Drifting | 28, 0.985 to 1.124 | 28, 0.946 to 1.118 |

The sample's size is the limit: a drift needs few days, and a low error many. Feedback from the scorers' counts of declines would remove both, and was not built.
On three nodes with about 14,500 payments a day and a rate of 20%, a model with two scores and then the learner had 0.96 to 1.04 on ten whole days, in one run.

## A version that stays

A pinned or held version kept its threshold, so its rate followed the traffic. The contract gives a version one threshold, so the same model is now published again with another.

| Question | Option | Verdict |
|---|---|---|
| Which payments? | The trainer's sample | It has only payments behind a frontier, and the commonest hold stops the frontiers |
| | Histograms from the scorers | Exact and free of scans, but a failover loses them, and they add work to the scoring path |
| | The report's sample of the join | Chosen. It needs no label, and has up to 250,000 rows a day |
| During a pause? | Publish too | Chosen in 0.4.1, since every rollback pauses. The model stays the same. Release 0.4.0 kept the threshold, and the rate drifted |

`DeclineRateRuns` has a pinned model whose rate rises by about a tenth a day. Each row has 10 days of two seeds, at 100,000 payments a day with R = 2% and at 30,000 with 5%.

| Revision every 3 hours | Days within 10% | Range |
|---|---|---|
| To the rate of the fitted days | 23 of 40 | 1.04 to 1.15 |
| Extrapolated if three days show a steady drift | 39 of 40 | 0.89 to 1.05. A step within the middle day passed for a drift, and gave 0.86 in `DeclineRateTest` |
| If four days do. Chosen | 40 of 40 | 0.91 to 1.03 |

All rows have the same seeds, so the last may be flattered. With three days, a model without drift had 0.95 to 1.05 on 20 days. `DeclineRateTest` runs the whole path in the simulator, with the feeds stopped.
Its first version used the learner's model of one feature, whose 11 distinct scores gave 0.88 of the rate: ties remain a limit.

## How the learner uses the propensity

| Option | Attack approved while blocked | Days from its end to approval | Ratio in the 4 days after both of its features are retired |
|---|---|---|---|
| Each explored row repeated 20 times in the fit, 3 seeds | 41% to 43% | 2 to 4 | 0.39 to 1.00 |
| Declined rows left out; explored ones sampled with the inverse propensity, 3 seeds | As below | As below | 0.56 to 0.81 |
| That, and imputed labels after a retirement; 9 seeds for the attack, and 3 | 4.4% to 5.7% | 9 to 14 | 0.78 to 1.00 |

Those runs had the gate of 0.3. With the nowcast, the last cell is 0.89 to 1.05. Three more seeds then had 4.6% to 5.4% and 9 to 13 days. On three nodes, one run each, the attack was approved again after about 10 days, and the retirement gave 0.92 to 1.03.

Plain weights were the plan, and they failed. The likely cause is that the splits and patterns are significance tests: a few explored payments without a report, counted 20 times each, prove that the attack has ended.
They are also unnecessary while the fit has the features that decided the declines, since the approved rows then give the right rate for each combination of values.

So weights are used only where the selection is no longer explained. `DeclinedOutcomes` gives each declined row a label drawn from its logged score, times the weighted ratio of observed to expected fraud among the explored
rows of its period. Each row keeps its own features, so no single label is multiplied. Without exploration the ratio is 1, which gave 0.82 to 1.02. The unit tests of `RetirementShift` showed two faults of the first version:

| Fault | Mean score over the fraud rate | Fix |
|---|---|---|
| Retiring an irrelevant feature imputed a pinned model's inflated scores | 4.2 and 4.4 | Impute only if a tree that predicts the declines splits on a retired feature |
| Risky payments that had stopped coming stayed in the level | 2.7 and 1.5, as without any declines | Scale each day's imputed fraud down to the last day's mean score. For a continuing attack this lowers the ratio by about 0.05 |

## What remains

- An attack that ends after the retirement of its feature is an ordinary fall of the fraud rate. After 1,500 payments the mean score was 2.9 times the rate, where a learner that saw every label had 2.3, and
  `RetirementShift` 1.9. After 15,000 it is within 25%.
- Until the explored payments show an attack's end, the mean score of all payments is too high: 1.7 to 1.9 times in this traffic.
- Without exploration, wrong logged scores of payments that a retired feature declined do enter the level.

## Retirement

A retiring feature is served but not trained on. The controller drops it once neither the effective version nor any later or staged one reads it, and refuses candidates from rounds that began earlier.
Dropping it in the scorers by version was rejected by reasoning: it would have put a list of features into each manifest, and a rollback would have brought a dropped feature back into the records.

`FraudRateMismatch` compared the mean of all scores with the fitted rate of the approved payments alone. Both now cover all payments: their quotient was 0.92 to 1.16 while an attack was blocked.

## The rules of release 0.4.0

Before a version is published, the trainer scores a sample of the last one to seven days with it, and takes the threshold that comes closest to R. The manifest shows it as `threshold`.
Release 0.4.1 [reads the join instead](../bugs/0.4.1/skew-4-threshold-fits-old-payments.md) if that sample is out of date, or the model is imported.
R counts the declines, so explored payments are not part of it. Payments without merchant features, such as imported history, get them from the version's tables.

A version that has served for 3 hours is checked every 3 hours, on the newest payments of the join, which need no label or watermark. If another threshold is closer to R by over 3% of it, and by more than chance,
the same model is published with that threshold and the notes `new_threshold_for` and `model_effective_from`. So `model_version` can rise during a pin or a hold, while `sha256` stays. The check scans up to 2 million rows of 40 features for each of four to seven days.

- Declined payments are left out, and an explored one is sampled with the inverse of its `approve_probability`. Release 0.4.1 also leaves out [those with further labels](../bugs/0.4.1/workflow-2-confirmed-declines-skew-training.md),
  and imputes those that [a log-only feature declined](../bugs/0.4.1/skew-3-explored-payments-have-no-weight.md), and [old unmeasured ones](../bugs/0.4.1/skew-2-unmeasured-segment-is-forgotten.md).
- A pattern whose payments are declined stays until the explored ones show its end. Without exploration it stays for good, and `training_warnings`
  has `declines_without_policy` while you decline without a policy, with the share of the predicted fraud that no label can confirm.
- After the retirement of a feature that decided declines, the payments that it declined train with labels drawn from their logged scores. The explored payments of the same period,
  weighted by the inverse of their `approve_probability`, correct those scores. An unmeasured payment keeps its logged score.
