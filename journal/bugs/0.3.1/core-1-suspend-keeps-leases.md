# core-1, core-2: a suspended machine trusted its monotonic clock

Found by an independent tester, which is a model. After a suspend, a scorer answered a retry with an old version, and refused valid times with 400.

## Cause

Monotonic time does not count a suspend. The schedule's freshness and the lease on the cluster state therefore outlasted it, and `ClusterClock` took
the jump of the wall clock for an error of that clock.

## Fix

- A `Lease` ends by whichever clock ends it first. The backup's lease is a timer of the controller, which a suspend only lengthens.
- After a forward step of its wall clock, a node's clock is not confirmed until the controller or a peer has checked it. The step starts that check at
  once. A sample that spans a step is discarded.
- A controller whose own wall clock has stepped forward gives no time until its samples have followed, and commits no version
  or retirement.

A suspend that neither clock shows, as in a VM whose wall clock is corrected only later, cannot be detected until that correction.

## What the fix broke

The check `clock-all-ahead` then failed in two ways, since scorers now follow a step of every zone before the controller does.

| Failure | First attempt | Fix |
|---|---|---|
| A valid payment got 400 as expired until a cut showed the step | 503 while the clock is over 10 minutes ahead of the newest cut. That took the 400 from an expired payment after 10 minutes without coordinators | 503 only if the node's reference has stepped to over 10 minutes after that cut. The stored reference tells a restart from a step |
| A version in progress waited for the wrong time, and got it, so its successor had an earlier `effective_from` | Not waiting after a step of over 10 minutes. After a long suspend, a retirement then got a time a day in the past (core-1b) | The controller always waits. No trained version is published while the clock is more than `retention` ahead of the corroborated time, since all of its data has expired by that clock |

After a wrong step of less than `retention`, a version still gets the wrong time, and rule 2 holds for it.

## Alternatives

`CLOCK_BOOTTIME` counts a suspend of the operating system, but not every pause of a VM, and Java does not expose it.

## Tests

`RetryScenarioTest.onAScorerThatWasSuspended`, `ClockScenarioTest.aSuspendMakesNoValidTimeInvalid` and `StaleStateTest.aSuspendEndsTheLease` failed before
the fix, and so did `aRetirementAfterASuspendTakesEffectInTheFuture`. Its case of a day, `anExpiredPaymentIsInvalidLongAfterTheNewestCut` and
`noTrainedVersionGetsATimeByWhichAllOfItsDataHasExpired` failed with the first attempts. The first version of `onAScorerThatWasSuspended` passed without it: the scorer's queue was so long that a poll overtook the retry.

## Cost

After a forward step of over 750 ms, that scorer's requests wait for one check, up to 100 ms with a live peer. Each request reads a clock three more
times, which was not measured.
After an outage of more than `retention`, no trained version is published before a watermark within `retention` of the new time.
