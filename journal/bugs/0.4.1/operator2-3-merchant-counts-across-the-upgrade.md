# operator2-3, operator2-5: the merchants' fraud counts mixed the rules of two releases

- **Found by** a model that tested the upgrade from 0.4.0. One reversal among four explored frauds took `merchant_fraud_rate` to 0 (operator2-3). After `upgrade finalize`, the frauds of stopped payments stayed counted (operator2-5).
- **Cause.** A merchant has one sum. 0.4.0 adds 1 for any fraud, and [skew-11](skew-11-blocked-merchants-are-approved-again.md) adds 20 for an explored one and none for a stopped one. A change took back what the *present* rule would have added.
- **Fix.** Rounds count as 0.4.0 does until their cut has protocol version 6, so a rollback is right too. The first later round reads a snapshot of the last 35 days' examples from the join, and adds the difference between the rules.
  It also removes from the training sample each label that had overridden a `declined`. Older payments keep the earlier rule, under which they weigh at most 1/32.

| Option, by reasoning | Verdict |
|---|---|
| The earlier rule for all payments before the upgrade | Reversals are right, but stopped frauds count for weeks |
| Correct the sums from the training sample | Above 16,000 frauds it is thinned, and it does not show an overridden `declined` |
| Read the changes from cut 0 | That cut expires |

- **Wrong at first.** An unmeasured payment was given its merchant's rate during the scan, before the stopped frauds had left that rate. On real processes, an eighth of the rate stayed. They now get it afterwards.
- **Tests.** `MerchantUpgradeTest`, and `PartitionStorePropertyTest`, which compares snapshots with the naive join.
- **Cost.** The weights of skew-11 wait for `upgrade finalize`. Training then pauses for one sampled scan, which was not timed at scale. The learner's state and `TrainingQuery` each have one more component from then on.
- **Limit.** The join no longer has expired payments, so with a retention under 35 days their frauds only decay. The aggregate `fraud_count` counts stopped payments by rule 14, and does not change.
