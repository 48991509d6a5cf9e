# tests-2: a longer retention returned predictions that had left the reads

- **Found by** `CompatibilityTest`, on the data of 0.4.0. After a short retention had removed 101 examples, a long one brought them all back.
- **Cause.** Two fixes met. With [record-4](record-4-backfill-expires-before-its-cut.md), expiry waits for up to 15 s while reads already hide those predictions. With [restore-1](restore-1-longer-retention-deletes-postponed-predictions.md), a longer retention keeps all that has not expired.
- **Fix.** The first cut with a longer retention expires what was complete and past the earlier one. It does not after a restore, whose wait exists so that the retention can be set again.
- **Rejected, by reasoning.** Expiring up to `getRetainedTime` in every cut is restore-1 again.
- **Test.** `ExpiryPlannerTest.aLongerRetentionReturnsNothingThatOnlyAHoldHasKept`.
- **Limit.** That rule applies only before `upgrade finalize`, where a failover between the change and its first cut can still return them. [check6-2](check6-2-backfill-expires-while-the-join-is-down.md) replaces it.
- **Cost.** None.
