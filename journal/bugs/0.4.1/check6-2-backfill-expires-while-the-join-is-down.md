# check6-2: a backfilled payment expired unread while the join was down (partly open)

- **Found by** a model that tested the fix of [check1-3](check1-3-backfill-expires-before-it-is-joined.md). The payment passed `retention` while the joiners were paused, and then the controller failed, or the retention was made longer.
- **Cause, after a failover.** Only the former controller knew that a cut with entries waited for the join.
- **Fix.** A new controller takes its inherited cuts for such ones, unless it knows that they are joined.
- **Tests.** `PostponedExpiryTest.aBackfilledPaymentOutlastsAControllerFailoverWhileTheJoinIsDown`. A case of `ExpiryPlannerTest` now tells its new controller of the joined cut.
- **Cost.** After a failover of an idle cluster too, expiry waits for the join and up to 15 s more.

## Left

A longer retention expires all that the earlier one had passed, whatever waits for the join, since reads may have [hidden it](tests-2-longer-retention-returns-hidden-predictions.md). Postponing that would show the hidden
predictions again meanwhile, unless the reads kept the earlier bound. That was not tried. `PostponedExpiryTest.aBackfilledPaymentOutlastsALongerRetentionWhileTheJoinIsDown` is expected to fail.
