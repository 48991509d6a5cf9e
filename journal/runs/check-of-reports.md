# An independent check of reports, candidates and the policy

The tester was a model that had written none of this code. Its traffic had 4,000 payments a day, 1.9% fraud, reversals, chargebacks that depend on a feature, and declines of 1% with 10% exploration.
On three nodes it followed `docs/judging-models.md`: the learner's copy beat its LightGBM model on both gains, a decline's contributions added up within 1e-8, and a null feature had a warning and a drift of 7.4.

## Delays were fitted on scores that had seen the labels

One period's fraud rate was 0.021 to 0.023 with one or two models in the query, and 0.041 with six. The truth was 0.021.
A model that was trained at some time scores the frauds that it knew above those that were reported later. The delay fit concluded that frauds with lower scores are slow, and every new fraud has a lower score.

`SimulatedCohort` now has such a challenger, which adds 1.5 to the logit of each fraud that it knew. That is severe overfitting. The true fraud rate is 0.0226, and the true gain in log loss 0.0045.

| The weights depend on | Challenger | Fraud rate | Gain | Coverage of the gain | Seeds |
|---|---|---|---|---|---|
| All models' scores, as before | Not overfitted | 0.0227 | 0.0047 | 100% | 60 |
| | Overfitted | **0.122** | **-0.053** | **0%** | 60 |
| Each model's own score, scaled to one level that reads none (the commit "Fit each model's delays apart, at a common level") | Not overfitted | 0.0225 | 0.0068 | 93% | 60 |
| | Overfitted | 0.0225 | **-0.0022** | **5%** | 60 |
| Features (chosen) | Either, with identical reports | 0.0226 | 0.0046 | 100% | 40 |

The second design was the tester's first guess. It repaired the level, but the leak still moved weight to the frauds that the challenger misses.
Features are logged before any label, so they cannot leak. The fit selects up to 10 functions of single features whose correlation with the delay has a z-score of 3, and so is one curve if none has.
It costs 2 bytes for each feature of a sampled payment. It misses a delay that only an interaction of features shows, which a model's score could have carried. That was not simulated, and the simulated delays are linear in the features, which favors this design.

## A version had no single threshold

Under a decline rate, a hash gave some payments with exactly the threshold's score an `approve_probability` of 1. A pinned version's threshold was also replaced every 1/512 of the retention, so its manifest's was no longer the one in use.
Both were found by reading, and both contradict the contract.

| Option | Result |
|---|---|
| Keep both, and weaken the contract | A caller could not derive a probability from a score and a manifest |
| Publish a new version for each renewal | A pin's `model_version` would keep changing. Not built |
| One threshold, the closest to the rate (chosen) | A model with four distinct scores declines 1.8% when 5% or 10% is set. A pinned version's rate follows the traffic until `policy set` is repeated |

## An honest model was refused on a young cluster

In a cluster of five days whose labels take about 25, 2 of 401 frauds had been reported. An honest model's `observed_over_expected` was 0.011 [0.0006, 0.09], which is below the limit of 0.2: the prior expects far quicker labels.
No label can tell slow reports from high scores there. Dropping the check would admit an inverted model, so it now applies only to a mean score above 0.1 while the prior supplies over a third of the labels.
On that cluster the honest model was then accepted, and the inverted and the class-weighted one were refused. One with negated features was accepted, since two labels show no ranking.

## What held

| Checked on three nodes | Result |
|---|---|
| 4,000 payments with final labels and a window of a day, with and without watermarks | Fraud rate, average precision, log loss, level, precision, recall and amount equal NumPy's |
| Inverted, class-weighted and negated models, with measured delays | 409 with the evidence |
| A pinned import that reads merchant features | Four versions with one `sha256`. A sample of records had the version of their time and bit-equal scores. `models reproduce` gets 409 |
| `promote` | It pins a staged model, and `learner` ends the pin |
| The `model` token with TLS | It reads, exports, imports and promotes. Scoring, labels and 31 other admin calls get 403 |
| Bad queries | Each error names its parameter, after a fix for an unknown `model`. An unknown parameter is ignored |
| A segment value with HTML and an escape sequence | The command prints it quoted and escaped |

Not checked: scoring latency during a report, since the machine was overloaded; an import while the join is down; gRPC; hostile text in a browser or an export.

## A fit that overflowed

The coverage run of a cluster of 8 days threw `min is NaN` on seed 5052. Only the estimates' weights were capped, so one reference had a weight of 10^94 within the fit, and the equations became singular. The cap now applies there too.
