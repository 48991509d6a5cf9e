# Independent check of scores, label identity and expiry in 0.4

The tester is a model that wrote none of this code. It read the code, and checked clients' records from real clusters with its own oracle, written from the API's text.
The oracle's rule for `date_only` comes from `docs/semantics.md`, since the contract does not name that field.

## What is promised, and what held

Run 1 had nine nodes at speed 3,600, and about 130 calls a second: new payments, backfills, reused ids, retries of every age, and named versions. It began on release 0.3.1. Then came:

1. The upgrade; two policies, a retirement and its undoing, a pin and an imported LightGBM model.
2. Every joiner, trainer and coordinator paused, then killed. Meanwhile all scorers restarted, one was wiped, and then only two restarted.
3. A wiped joiner, a backup, a restore, and another pause.

Run 2 had three nodes at speed 43,200 and a `retention` of 40 s of wall time. One source partition was silent for 74 s, a node was wiped, and all were down for 35 s.

| Promise | Result before the fixes |
|---|---|
| Rule 2 and promise 5: the version of the `event_time`, and one answer at any age | 34,670 calls and 52 versions. Every reply had that version, and every retry the same score and decision. No call got a 503; 1,136 found no process while scorers restarted |
| Rule 2: `model_version` | 400 on a current request and for a bad value; 404 for an unknown one, but see find 3 |
| Promises 2 and 3, rules 3 to 5 and 12 | 58,230 examples of 20,238 predictions equal the oracle's. The 7,769 label events mixed three `label_id`s, none, `event_time`, `date_only`, revisions, and times 1 ms on either side of each bound |
| Rule 6 | `held_label_count` was the oracle's 763. In run 2, five held events became unmatched on time, also while a frontier lagged |
| Rules 1 and 13 | A prediction 32 s past `retention` stayed and took labels, and the status named its window. It then got all three examples, and a consumer missed none of 2,532. Otherwise examples left within 0.1 s |
| Rule 13: the disks | A text search for 844 expired records' values found no file when it first ran, about 2 minutes after they expired. It found those of live records |
| Bad `label_id`, `event_time` and `date_only` | 400, with the field's name |
| No fallback to version 0; core-103 | Their simulator tests pass. In run 1 no listing omitted a version, and the wiped scorer never answered with version 0 |

Not tried on a cluster: gRPC, the Java client (clients-6 was only read), Kafka and files, network partitions, clock steps, and outages of over 10 minutes.

## Finds

Finds 1 and 2 came from reading, and the simulator confirmed them. Each test of `StaleScheduleTest` that is named here failed before its fix.

| | Symptom | Cause | Fix |
|---|---|---|---|
| 1 | A replica group that was cut off gave an old request its last version, while the other group served a later one | Freshness proves only that one peer answers | An old request that selects the newest version needs a cut as late as its `event_time`, or the answers of all scorers of two zones. Otherwise it gets 503 (`anOldRequestGets503IfItsVersionMayBeUnknown`) |
| 2 | The controller lost every scorer just after a commit. An old request got version 1, and its retry version 2 | After a deadline the version became final although no scorer had it | The controller retracts the announcement, and then does what its successor would: it asks the scorers, and postpones the version (`anOldRequestGetsNoStaleVersionIfEveryScorerMissesAnAnnouncement`) |
| 3 | Without a controller, an unknown version got 503 | Only the controller was asked | The scorers' poll, which `GET /v1/models` uses, proves a 404 (`anUnknownVersionIsNotFoundWhileAllOtherRolesAreDown`) |

Find 1 has a cost. A group cannot distinguish a partition from the loss of every coordinator and of scorers in two zones, and the test runs both. In that state, old requests for payments of the outage get 503.
One lost zone causes no 503 and no wait. Rejected: publishing only once every group has the version, since one dead group would then block a rollback.
The scorer also treated a request as current for 250 ms longer than rule 2 does; that margin is deleted.
Run 1 was repeated after the fixes: 35,520 calls and 59,353 examples, with no violation and no 503 under load.

Still open:

| Case | Effect |
|---|---|
| The only scorers that have a version are wiped or lost, and the coordinators are down | The others take their schedule for complete. That needs faults in two zones. Since fixed: [schedule-1](../bugs/0.4.0/schedule-1-older-disk-confirms-a-schedule.md) |
| An outage of over 10 minutes | Labels become unmatched by the deletion time, not by the clock as rule 6 says, so they stay held for longer |
| An outage within 15 s after a prediction's last example | It stays readable for the rest of those 15 s after the outage. In run 2 (10 s) that was 33 s past `retention`. Hiding it could lose an example that no consumer has read |
| An unknown version, after scorers restarted while the coordinators and a zone are down | 503, as for `GET /v1/models` |
| state-71c | The join still stalls. `RetryScenarioTest.cutsAreJoinedWhileOneJoinerReachesNoScorer` is expected to fail |

## Simulator

After the fixes, 199 of the seeds 910000 to 910199 passed. Seed 910196 failed at 18a5e288: with a hung disk on n3, no flush completed (`PROGRESS_UNDER_FAULT`). The first guess was a fault in the log or the controller.
A trace showed that cuts went on, and that both tries of the flush went to n5, which had been removed. A real node exits then. The simulator discards it only once `nodes remove` has replied, and with n3's disk hung
no try of that command replied within the simulator's 2 s. It replies after 4 s, by design: a reply waits until every scorer has stored the change or has lost its lease
(`MembershipTest.aRemovalRepliesWithinFiveSecondsBesideAHungDisk`). The simulator now discards the machine once a scorer knows of the removal.

## Seed 700100

At e37aa1e6 it failed with "held_label_count is 42, expected 43". The first explanation was two attempts whose order no example showed, and the auditor was changed to accept either order.
That change alone does not make the seed pass at that commit. A trace of the held events showed the cause: one label preceded its payment by 2.17 days. The oracle had rule 3's bound of 2 days
since 42fc5237, and the join got it only in 86a4b363. `ExpiryBoundaryTest.aLabelPrecedesItsPredictionByAtMostTwoDaysFromTheUpgradeOn` and run 1 cover the bound.

The auditor's change is right all the same, since rule 3 leaves that order open. It had no test; `AuditorTest.theHeldCountMustFitAPossibleOrderOfAttempts` now shows that a flush, or a count outside the range, still fails.

## Changed tests

| Tests | Verdict |
|---|---|
| Retries in `RetryScenarioTest`, `ColdRetryTest`, `RoleFailureTest`, `StalledJoinExpiryTest`, `VersionChangeRetryTest`, `ScoringRulesTest` | Stricter: no 503 and no wait is accepted. The deleted cases tested the deleted look-up |
| The version that `LargeHistoryRetryTest` and `VersionClockTest` expect | Follows rule 2 |
| state-71c | Had lost its test. Restored, as above |
| `ColdBlocksTest.anExpiredRecordLeavesAnObjectThatHasLiveRows` | Its limit had been doubled to 20 days. It is 10 again, with the cuts of an earlier release, which is the test's subject |
| `ExpiryBoundaryTest.aHeldLabelBecomesUnmatchedDuringAnExpiryLag` | Had been deleted, although rule 6 has not changed. Restored, and expected to fail |
| `ClockScenarioTest.aConsumerOfTheChangesMissesNoneDuringAWrongStepOfEveryZone` | Weaker in availability: the feed now answers 503 during the step. It still omits nothing |
| The rest of `ExpiryBoundaryTest`, `LargeStateTest`, `LabelMappingTest`, and the join's look-ups | Follow rules 3, 4 and 13, and are as strict |
| Both `NaiveJoin`s, the auditor, `checks/rules.py` and `checks/verify` | Agree with the tester's reading of the rules. The version rule is stricter. The store's `NaiveJoin` takes the expiry time as an input, so only `ExpiryPlannerTest`, `PostponedExpiryTest` and run 2 check that time |

## Reproduction scripts whose rule has changed

| Script | Why it cannot run | Replacement |
|---|---|---|
| training-9, api-12 | They read the metric `labeljoin_logged_answers_available`, which was deleted with the look-up, and end in a set-up error | `RetryScenarioTest.acrossTheHorizonBeforeItsRecordIsJoined` and `beforeItsRecordIsJoinedWhileTheJoinIsSlow`. They discard no round, and accept no 503. Copies of both scripts also pass with that reading made constant |
