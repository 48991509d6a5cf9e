# Independent check of missing values, retirement and the policy

The tester is a model that wrote none of this code before the check. *Ratio* is the mean score over the true fraud rate, of all payments.

## On a running cluster

The traffic was invented: a clock speed of 7,200, windows of 1h, 1d and 3d, about 8,000 payments a day with 3% fraud, uneven merchants, and a caller that follows `decision`. The client recorded every request and reply.
The 3-node run had 163,937 payments. All calls were HTTP or commands.

| Promise | Result |
|---|---|
| Declines without a policy warn | `declines_without_policy`, which ended after `policy set` |
| `--threshold 0.3 --explore 0.2 --explore-limit amount=200` | All 13,168 replies had the right `approve_probability`. 36 of 197 were explored |
| `--decline-rate 0.03` | 0.0295, with 22 of 504 explored. The same after a retirement |
| Records and examples have the reply's decision | None of 163,737 examples and 300 sampled records differed. Weights were 0 or 1 |
| A retry gets the same reply from each scorer | All 3,250 that reached a live node: healthy, with a node killed, after a change and `clear`, and on 9 nodes with every coordinator killed, also from a scorer that was restarted meanwhile |
| Imported rows have no decision | Held for the record that was read, whose score was above the threshold |
| Five invalid `policy set` commands | Each was refused, with the option's name |
| The strongest feature is null for 2.5 days | Ratio 0.95 to 1.04 by quarter, and `feature_missing` named it. 1.00 to 1.02 after the repair |
| That feature is retired | Ratio 0.98 to 1.02 |
| `/v1/feature-statistics` | `missing_share` equalled the client's count in every digit. A bad time, a reversed period and a misspelt parameter got 400. Empty and future periods gave nulls |

Not run: gRPC and the Java client, a blocked attack's end, records that differ in `approve_probability`, and bugs 2 to 4 of the adoption review beyond their unit tests.

## Find: an absence that predicts fraud had lost its value

A string is null in 10% of the payments, which have 4 or 10 times the fraud. These are ranges over three seeds, for the learner alone on 40,000 mature rows.

| Learner | Average precision, 4 times | The same, 10 times | Ratio of the payments without the feature |
|---|---|---|---|
| 0.3.1 | 0.0368 to 0.0379 | 0.108 to 0.110 | 0.91 to 0.96 |
| Absence is never evidence | 0.0212 to 0.0228 | 0.031 to 0.039 | 0.18 to 0.33 |
| With `AbsenceEffects` | 0.0368 to 0.0379 | 0.108 to 0.110 | 0.89 to 0.94 |

`AbsenceEffects` is a last stage of the fit. It adds one split on the absence of a caller's feature if the labels show an effect, and the newest 256 rows lack the feature as often as the rows with exposure.
Both are tests at three standard errors. Otherwise the missing value scores as its expectation, as before. Aggregates always do.

**The cost is real.** One request cannot tell a guest from an outage, so only the next fit can. `FeatureFaultRun NULL_SPARSE_FEATURE 41,42,43 2 12` gives these ratios, of which the first two rows are from [the learner's entry](../decisions/missing-values.md) and the manual:

| Learner | Before retraining | Afterwards |
|---|---|---|
| 0.3.1, seed 1 | 2.98 | 2.66 to 2.92 |
| Absence is never evidence | 0.97 to 1.15 | 0.93 to 1.16 |
| With `AbsenceEffects` | 2.68 to 2.84 | 1.03 to 1.09 |

On 9 busy nodes the four quarters of a 32-hour outage had 3.22, 2.21, 0.93 and 0.92. After the repair the ratio was 0.77 to 0.97. Absence stayed neutral for the remaining two days, since the outage was a fifth of that cluster's history.
I chose this design because its error needs a fault, is named by a warning and ends with a fit, while the other loses ranking every day without a sign. It is the known issue learning-130.
The other design is the parent of the commit that adds `AbsenceEffects`. [That design was later restored](../decisions/missing-values.md#a-predictive-absence).

- **Not built:** shrinking the effect by the change of the missing share. By arithmetic, the mean is then wrong after a repair, or in a partial outage.
- **A first run had 1.31 to 1.79 after retraining.** That was without the gate's change to span both traffic mixes. With it, the served and the ungated ratios agree.

## Other leads and observations

| Subject | Result |
|---|---|
| Every category renamed, seeds 101 to 103 | Served ratio 0.90 to 1.22; the ungated learner reached 1.31 once. The seed with 1.85 was not repeated |
| Amounts in cents, the same seeds | 2.35 to 3.94 while it lasts, and 1.04 to 1.13 after the repair. Not fixed |
| `--decline-rate 0.03` while the strongest feature is null | 0.010 over 2.5 days in the first run. With the threshold that follows the newest day: 0.010, 0.027 and 0.030 by day, then 0.060 and 0.032 after the repair |
| `feature_missing` on a cluster under a week old | It was absent on the outage's second day, and back on the third. By the manual's rule, such a cluster compares with the previous day, which had the outage too. Not fixed |
| `feed_degraded` | It named a source of only `declined` labels after the model declined less. The count is right and nothing is held, but "scores are too low" does not apply to such a source. Not fixed |

## Changed tests

| Test | Verdict |
|---|---|
| `learnsFromMissingValues`, deleted | It still had a subject. Restored unchanged; it failed before the fix |
| `absenceIsNoEvidenceUnlessAnotherFeatureStatesIt` | Replaced by this check. Its case of an outage before retraining is now expected to fail, as learning-130. No second tester has reviewed that |
| An added feature, 600 rows instead of 300 | Weaker, and a regression. The old case is back as an expected failure, learning-131 |
| `followsTheEndOfAttacksOnBothRetiredFeatures`, 15,000 payments instead of 1,500 | Accepted only because learning-111b stays a known issue. It is no fix: its author measured 2.9, against 1.9 in 0.3.1 |
| The tests of the refusal counter, of repeated probes, and the 16 refused rounds | Their subjects are deleted. The replacements keep the refusal and the blocked attack |
| `TreeGrowerPropertyTest`, `ModelFormatTest`, `StoredFormatsTest`, `BLOCKED_ATTACK` | As strict as the new rules allow. A deleted component must be absent, not merely ignored |
| `StrongFeatureTest` and the other cases of `DeclinedOutcomesTest` | Same assertions, and no longer expected to fail |
