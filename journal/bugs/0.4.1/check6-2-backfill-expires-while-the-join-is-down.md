# check6-2: a backfilled payment expired unread while the join was down

- **Found by** a model that tested the fix of [check1-3](check1-3-backfill-expires-before-it-is-joined.md). The payment passed `retention` while the joiners were paused, and then the controller failed, or the retention was made longer.
- **Cause, after a failover.** Only the former controller knew that a cut with entries waited for the join.
- **Fix.** A new controller takes its inherited cuts for such ones, unless it knows that they are joined.
- **Tests.** `PostponedExpiryTest.aBackfilledPaymentOutlastsAControllerFailoverWhileTheJoinIsDown`. A case of `ExpiryPlannerTest` now tells its new controller of the joined cut.
- **Cost.** After a failover of an idle cluster too, expiry waits for the join and up to 15 s more.

## A longer retention

- **Cause.** The first cut with a longer retention expired all that the earlier one had passed, whatever waited for the join, since reads may have [hidden it](tests-2-longer-retention-returns-hidden-predictions.md).
- **Fix.** The change stores the cut's complete time, and `PipelineConfig.getExpirableTime` applies the earlier retention up to that bound. Reads therefore keep hiding those predictions, and expiry reaches them through its ordinary holds, also after a failover.
- **Rejected, by reasoning.** Deriving the bound from the cuts: once the complete time has advanced, they do not show which predictions a lagging frontier had [kept](restore-1-longer-retention-deletes-postponed-predictions.md).
- **Tests.** `PostponedExpiryTest.aBackfilledPaymentOutlastsALongerRetentionWhileTheJoinIsDown`, which failed before, and `ExpiryPlannerTest.aLongerRetentionExpiresWhatTheEarlierOneHadPassedOnceThatIsJoined`.
- **Cost.** `ConfigChange.Retention` has one more component, written only after `upgrade finalize` (`RetentionChangeTest`). Until then the earlier rule applies.
