# An added feature made the gate quadruple the odds (training-7)

Found by an independent tester, which is a model. After `features add`, the ratio was 2.5 to 2.7.

**Cause.** The gate took the median payment's move for a move of the level, and undid it although the mean was right.

**Fix.** Without a finding, or after a schema change, a correction goes no further than the mean score needs. The script gives 0.98 to 1.05.

**Second cause, in the learner.** For about two days the ratio was still up to 1.97. A split on the new feature's risky value left the safe values in one leaf with all older rows, so they kept the old rate.
`AddedFeatures`, which [the offsets of missing values](../../decisions/missing-values.md) have replaced, refitted that split on the rows since the feature began. It then kept their mean at the model's earlier one, unless their labels contradict it. On three seeds the ratio on the first two days was 0.83 to 1.14.

**Wrong guess.** I had taken the risky values for a pattern.

**Failed attempts.** The refit alone follows the noise of 10 to 30 labels: up to 1.5. The earlier mean cannot be read from the newest time branch, which the trees use to lower the safe values.
A correction of all newer rows also lowered the payments that still lack the feature, and the gate, whose sample has such payments, then multiplied the odds by 1.8.

**Tests.** `CalendarTrafficTest`, with `FEATURE_ADDED`; `LearnerTest.aNewFeatureKeepsTheMeanScoreOfPaymentsWithAndWithoutIt`.

**Cost.** Before a loss of labels becomes a finding, a simultaneous attack can hide it. A small attack that begins with a new feature is scaled down until its labels are significant.
