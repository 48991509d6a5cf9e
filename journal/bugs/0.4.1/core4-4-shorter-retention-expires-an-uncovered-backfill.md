# core4-4: a shorter retention expired a backfill that no cut had covered (partly open)

- **Found by** a model that tested 0.4.1. Two separated scorers acknowledged a payment whose age was between the two retentions. It got no record and no example.
- **Cause.** Expiry follows the time up to which the cuts hold every record, but it subtracted the new retention from a time before the change.
- **Fix.** The controller subtracts the longer one until that time has passed the change. The [holds](record-4-backfill-expires-before-its-cut.md) then keep those records readable.
- **Tests.** `ExpiryPlannerTest.aShorterRetentionExpiresNothingUntilTheRecordsFromBeforeItAreJoined` and `DelayedJoinTest.aBackfillThatNoCutCoversOutlastsAShorterRetention`, which both failed before.
- **Cost.** A shorter retention frees space one or two cuts later, and not while flushes wait.
- **Open.** The cuts may cover a scorer that has missed the change, as when it can be called but cannot call. It then accepts what has expired. `DelayedJoinTest.aScorerThatCannotCallTheControllerAcceptsNoExpiredBackfill` is expected to fail.
  By reasoning, it would have to refuse every payment older than the longest window without a controller, which stops all such backfills in an outage for payments that the operator has asked to delete.
