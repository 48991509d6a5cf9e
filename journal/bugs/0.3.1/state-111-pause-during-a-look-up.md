# state-111: a scorer that was paused during a look-up scored with an outdated version

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** an independent tester, which is a model.
- **Symptom.** A new payment beyond the retry horizon got version 9, 3 s after version 10 had taken effect. Its retry on another scorer got version 10.
- **Cause.** The schedule's freshness was checked before the look-up, and the version chosen after it.
- **Fix.** A look-up that ends with a stale schedule waits for one refresh, and gets 503 if that fails.
- **Rejected.** Submitting the request again, which could repeat the look-up without end on a scorer whose schedule keeps expiring.
- **Not covered.** A pause between the choice of the version and the start of the append, which is [last-1](last-1-pause-before-an-append.md).
- **Test.** `VersionChangeRetryTest.aScorerThatIsPausedDuringALookUpScoresWithTheNewestVersion`, which failed before the fix.
