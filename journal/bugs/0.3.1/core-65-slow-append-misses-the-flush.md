# core-65: an old retry missed a record whose append was slow

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** an independent tester, which is a model.
- **Symptom.** The log stalled for 2.7 s while a version took effect. A payment got version N, and its immediate retry N + 1.
- **Cause.** Look-ups reuse a flush from 2 s after the last change. That allows 1 s for skew and 1 s for an append, but nothing bounds an append.
- **Failed attempt.** After an append of over 1 s with such a record, the scorer flushed before it replied. The tester's script passed, but current payments of the same append then
  depended on the join, against promise 5, so it was reverted.
- **Fix.** After an append of over 1 s, only the affected replies wait for a flush: those whose payment is now beyond the horizon, if the append began before the time from which look-ups reuse a flush, or the scorer's schedule is stale.
  They do not wait while the join is down. The others are sent at once.
- **Rejected.** A longer overlap, which a slower append would exceed too. A 503 without a flush: the retry could be logged with another score, and later retries would get the first.
- **Tests.** `VersionChangeRetryTest.aRecordKeepsItsAnswerIfAVersionTakesEffectDuringItsSlowAppend` fails without the fix. `aCurrentPaymentOfASlowAppendDoesNotWaitForTheJoin` covers promise 5.
  On three real nodes whose log stalled for 2.75 s, 8 of 8 retries changed before the fix, and none after it. The held replies took about 20 ms longer.
- **Cost.** 8 bytes for each row of an append, and two reads of the clock, which were not timed. A held reply gets 503 if its flush takes 5 s, and delays the reply to its gRPC batch.
- **Not covered.** A retry that is sent before the first call has been answered can still get another score.
