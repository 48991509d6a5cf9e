# K14: a version was announced after its effective_from

Known from the design, and shown by an independent tester, which is a model. The controller was killed between a version's commit and its announcement.
Every scorer served the parent past `effective_from`, and retries then got the version.

## Cause

The successor announced the stored time, since it could not know whether anyone had seen it.

## Fix

The commit marks the version as unannounced. The controller clears the mark once scorers of two zones have stored the version, or after 1.1 s, and only then shows its
manifest. A successor that finds the mark asks the scorers. If one has the version it keeps the time; if two zones answer and none has it, it commits a
later one. Between two schedules with the same newest number, the later time wins.

By reading, one case remains: the only scorer that received the announcement fails with the controller, and returns after `effective_from` but before a
successor has asked. The others were then cut off from all news of the version, as rule 2 allows.

## Alternatives

- Dropping the version would let a returning scorer spread one that the controller does not know.
- Looking up the retries of that interval would keep their answers, but not rule 2's choice of version, and not without the join.

The first fix cleared the mark once the scorers had the version in memory. After a power loss they restarted without it, which `afterAPowerLossDuringAPublication` shows.

## The checks' allowances (K64)

`version-choice` and `retries` no longer allow an earlier version after a coordinator's failure. Two allowances stay. In `disk-faults`, the only zone that knows the
newest version is paused, which is rule 2's own exception. And scorers extend the retry horizon by 250 ms, since clocks differ: without that, a request just within
it could get the newest version.

## Same mistake

Another tester saw two scorers of an isolated zone keep each other fresh, and serve an old version when the partition ended. Only a scorer of another
zone counts now.

## Tests

`RetryScenarioTest.afterTheControllerFailsDuringAPublication` failed before the fix for a kill, a pause and a partition at the commit.
`scorersOfAnIsolatedZoneDoNotKeepEachOtherFresh` failed too.

The changed schedule made `OutageScenarioTest` send an attempt over 10 minutes after its first record, which by rule 3 no example carries. The auditor
lacked that rule, and reported a violation. It now has the rule, and fails if an example does carry such an attempt.

## Cost

A publication takes two more metadata writes and a poll of up to six scorers. Without a controller, `GET /v1/models` gets 503 while the newest version is
not effective yet.
