# state-61: a slow join counted as down

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** independent testers, which are models.
- **Symptom.** Old retries were scored again, with another version, in 3 of 5 slow restarts of a whole cluster, and once under overload alone.
- **Cause.** `JoinMonitor` took 4 s without a controller, or 10 s without a completed flush, for an outage, even while every process ran or cuts were joined. A flush also started over
  after 10 s, so none completed while the join lagged by more. Rule 2 allows another answer only while the join is not up. A 503 is always allowed.
- **Fix.** Time alone counts only after 2 minutes without a joined cut. The 4 s need a majority of the coordinators to be unreachable. The 10 s need joiners or scorers to be down
  in two zones, or the join to wait for the bucket. Until then a request whose flush times out gets its answer if its record is joined, and 503 otherwise.
- **Same mistake.** A look-up that had skipped its flush during an outage was repeated without one after the join's return. Joiners that the controller listed as down were not probed.
- **Rejected.** No limit at all: with a full disk on every joiner, no old payment would ever be scored.
- **Tests.** `RetryScenarioTest.whileTheWholeClusterRecoversSlowly`, `beforeItsRecordIsJoinedWhileTheJoinIsSlow` and `aJoinedRecordIsReturnedWhileTheJoinIsSlow` failed before.
  `oldPaymentsAreScoredWhileTheJoinCannotRecover` checks that scoring goes on. Three real nodes were restarted three times on one core, which took 48 to 82 s:
  280 to 326 retries changed in each restart before the fix, and none after it.
- **Cost.** An old payment without a joined record gets 503 for as long as the join recovers or lags by over 5 s.
- **Open.** One cut or election that takes over 2 minutes cannot be told from a join that has failed: `beforeItsRecordIsJoinedWhileOneCutTakesMinutes` is expected to fail.
  Nor can joiners that are all silent for 0.8 s be told from paused ones, for which promise 5 requires a score.
