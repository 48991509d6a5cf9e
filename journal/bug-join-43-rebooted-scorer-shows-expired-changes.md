# join-43: a scorer that reboots during a stall shows expired changes (open)

- **Found by** an independent tester of the fix of expiry-2, which is a model, on a running cluster.
- **Symptom.** With the join stalled and no write since a scorer's reboot, its change feed had a payment 70 s after the expiry. One write ends it.
- **Cause.** A reboot counts as a step of the clock, and `JoinClient.computeLiveFromTime` hides nothing until a later cut corroborates it. No idle cut is made while the join is far behind.
- **Why it is open.** No fix was tried. Hiding by an uncorroborated step would lose changes, so such a scan should get 503, as in K19.
- **Test.** `StalledJoinExpiryTest.anExpiredPredictionLeavesTheChangeFeedOfARebootedScorer`, expected to fail.
