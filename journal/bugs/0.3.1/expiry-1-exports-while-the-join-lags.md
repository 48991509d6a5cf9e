# expiry-1: exports had expired predictions while the join lagged

- **Found by** an independent tester, which is a model, as a lead on 0.3.0. A rerun of its checker of recorded histories showed it again.
- **Symptom.** With the join a minute behind, exports had 6,549 rows that had expired over 30 s earlier, against rule 1.
- **Cause.** A store hides by the time of its applied cut.
- **Fix.** The scorer also raises an export's `from_time` to what was live 15 s ago by the agreed clock.
- **Test.** `StalledJoinExpiryTest.anExpiredPredictionLeavesTheExportsWhileTheJoinIsStalled`, which failed before the fix.
- **Cost.** None.

The change feed had the same mistake: see [expiry-2](expiry-2-change-feed-while-the-join-lags.md).
