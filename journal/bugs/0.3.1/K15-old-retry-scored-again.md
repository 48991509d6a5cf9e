# K15: an old retry was scored again while the join was up

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

Found by an independent tester, which is a model. During a node's pause of 1.15 s, over half of 200 old retries got another answer.

## Cause

A timeout of 500 ms was taken for the absence of a record, and a failed flush for a completed one.

## Fix

Look-ups are repeated for 5 s, and then get 503. `JoinMonitor` counts the join as down only if no joiner is up, no controller has answered for 4 s, or
no flush has completed for 10 s. Even then, a look-up that succeeds gives the logged answer.

## Test

`RetryScenarioTest.whileAJoinerIsPaused` failed before the fix. `oldPaymentsAreScoredWhileTheJoinIsDown` checks that scoring goes on.

## Cost

At the start of an outage, requests beyond the horizon wait for up to those times, where they waited 0.5 s. Requests within the horizon never wait.

## The first fix waited too long

The checks `only-scorers` and `cold-storage` require a score within 2 s, and timed out after 3 s. A waiting look-up now probes up to two joiners of each zone, and the
join is down once none has answered for 0.8 s. `theFirstOldPaymentWaitsBrieflyWhenOnlyScorersRun` tests that.

While a joiner reports a failure of cold storage, a request waits for 0.8 s and one more look-up. At first it was then scored again, even while cuts were joined. Now the look-up marks each key
that needs the bucket, and only that request gets 503. `ColdRetryTest.aColdRecordIsNotScoredAgainWhileCutsAreJoined` fails without the mark.

**K15 stays open while the join itself waits for the bucket,** which it does from the first label of a cold payment. The join is then down, for which rule 2 prescribes the newest version.
A 503 would keep the answer, but `cold-storage` has required a 200 since release 0.3.0. `ColdRetryTest.aColdRecordKeepsItsAnswerOrFails` is expected to fail. Joined records that need no bucket
[keep their answers](core-36-cold-storage-notice-changes-hot-retries.md).

No scorer can give that answer: the record's version, derived features and score are only in the bucket. That leaves these choices, which were compared by reading:

| Choice | Why not |
|---|---|
| 503 until the bucket returns | Scoring would depend on the join's storage, against promise 5. Rule 2 exempts a join that is down for that reason |
| Scoring by the version of the `event_time` | A payment that was old when first sent got another version. Scorers also do not hold old versions |
| Keeping each cold record's answer on the joiners | It needs a new block format, and does nothing for existing objects. It was not built |

## A restarting client

A first fix still scored an old request again while the scorer's own join or cut client restarted after an internal failure, since a test of
`RoleFailureTest` required a score within 500 ms. That contradicts rule 2, because the join is up. Such a request now waits for the restart.
`aFailedClientEndsItsPendingCallsAndAnOldRetryGetsItsLoggedAnswer` replaces the test: it requires the logged answer, and a recent payment's score within
25 ms meanwhile. It failed before the change.

That wait took over 1 s, the delay of every role's first restart. A client now restarts 100 ms after its first failure, so the test has its limit of 500 ms again, on the controller's node and on another.
One case keeps 1,900 ms: on the controller's node, the exception on `join-look-up` stops the controller too. Only a flush can show that a payment has no record, a flush needs a controller,
and a takeover starts after 1.4 s. Release 0.3.0 met 500 ms there only by scoring without a look-up.
