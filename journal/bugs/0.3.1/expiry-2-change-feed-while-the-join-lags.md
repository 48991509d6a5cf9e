# expiry-2: the change feed had expired predictions while the join lagged

- **Found by** the model that fixed expiry-1, the same mistake in the exports.
- **Symptom.** With the join stalled, the feed showed predictions that had expired over 30 s earlier, against rule 1.
- **Cause.** A store hides by the time of its applied cut.
- **Fix.** The scan carries the time that was live 15 s ago by the scorer's clock, and the store hides by that too. A step of the clock counts only once a cut corroborates it, as in K19.
  A recent cut still shows its late examples. Cuts stay recent while the join stands still, so after 15 s of that, a scan that meets such an example gets 503.
- **Rejected.** Hiding those late examples. A consumer's cursor would pass them unread, which was core-5.
- **Test.** `StalledJoinExpiryTest.anExpiredPredictionLeavesTheChangeFeedWhileTheJoinIsStalled`, which was expected to fail, and `ExpiryBoundaryTest.aStalledJoinNeitherShowsNorDropsALateExample`. Only the simulator had shown the bug.
- **Cost.** That 503, and version 4 of `join.scan`.
