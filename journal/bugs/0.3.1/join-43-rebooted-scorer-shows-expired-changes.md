# join-43: a scorer that rebooted during a stall showed expired changes

- **Found by** an independent tester of the fix of expiry-2, which is a model, on a running cluster.
- **Symptom.** With the join stalled and no write since a scorer's reboot, its change feed had a payment 70 s after the expiry. One write ended it.
- **Cause.** A reboot counts as a step of the clock, and `JoinClient.computeLiveFromTime` hides nothing until a later cut corroborates it. No idle cut is made while the join is far behind.
- **Fix.** The scan also carries the time that was live 15 s ago by the latest possible reading of the scorer's clock. A change of an earlier prediction that is not hidden gets 503.
  That also covers a clock that is only bounded, and a watermark that trails the clock while deletion lags. A scorer that has not yet had the time of any other node goes by the applied cut.
- **Rejected.** Hiding by an uncorroborated step, which would lose changes if the step is wrong.
- **Test.** `StalledJoinExpiryTest.anExpiredPredictionLeavesTheChangeFeedOfARebootedScorer`, which failed before the fix. Since [steps are verified](../../decisions/verified-clock-steps.md), a reboot is no step, so it requires the right answer at once instead of the 503.
- **Cost.** That 503, and version 5 of `join.scan`.
