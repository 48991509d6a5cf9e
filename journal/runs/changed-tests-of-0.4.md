# Tests that the checkers changed

A model that wrote none of these changes read each of them.

| Test | Change | Verdict |
|---|---|---|
| `LabelThrottleTest.refusesABatchThatWouldWaitTooLong` | One batch is admitted at the longest delay, and the next is refused | Accepted: it still requires a refusal and a recovery, and a new test covers the starvation |
| `PolicyTest.everyPaymentWithTheThresholdsScoreReachesIt`, `PolicyScenarioTest.aPinnedVersionKeepsItsThresholdAndRetriesKeepTheirDecisions` | They expect the opposite of their predecessors | Accepted: those contradicted rule 15 |
| `PolicyLoopTest.aModelWithFourDistinctScoresGetsTheClosestDeclineRate` | It no longer requires the rate within 10% | Weaker, and no threshold can meet the old bound. The loss is the known issue policy-1 |
| `VersionClockTest.onlyARollbackIsPublishedDuringAStepOfEveryZone` | A rollback is published, where it was refused | Accepted: it still forbids a trained version, and checks each scorer's version at three times |

## Tests that lost most lines since 0.3.1

A model that wrote none of them read each file's diff from 48b3db3, and looked for every removed case. A script that compares the names of all test methods found the cases that had only moved.
The old cases were not run against today's code.

| Removed or changed | Replacement, or the rule that made it void | Verdict |
|---|---|---|
| `ExpiryBoundaryTest`: 5 cases of the change feed and of held labels during an outage's lag | Cuts no longer have a lag, and carry one expiry time. `readsAndLabelsFollowTheExpiryTimeWhileDeletionLags`, `StalledJoinExpiryTest` and `ClockScenarioTest.afterALongOutageOfEveryMachine...` | Void |
| `aLabelOfAPaymentThatExpiredBeforeASecondOutageIsHeld` | The same: there is no lag that a second outage could add to | Void |
| `aHeldLabelBecomesUnmatchedDuringAnExpiryLag` | `aLabelBecomesUnmatchedWhileAFrontierPostponesTheExpiry`, and `ClockScenarioTest.aHeldLabelBecomesUnmatchedByTheClockAfterAnOutage` on a whole cluster | Replaced |
| 3 cases in which a record was erased before its example, or waited 8 days for it | Rule 13 now says the opposite. `aFrontierEmitsTheExampleAfterAnyLag` has 9 and 400 days, and `aFrontierThatPostponesTheExpiryIsReported` the warning | Void |
| `aRetentionNearTheLongestWindow...` and `anExpiredRecordIsErasedWithoutATrainer`, both expected to fail | `aRecordIsErasedByTheDeadlineAtAnyRetention` and `TrainerLimitsTest.withoutATrainerAJoinerTrains...`, which pass | Stricter |
| `aLateExampleStaysInTheFeedUntilItsCutHasBeenJoinedForAWhile` | `ExpiryPlannerTest` and `PostponedExpiryTest.anExampleThatIsEmittedWhileEveryJoinerIsDown...`. After an outage of the join, 7 of the 15 s are certain | Replaced, with a shorter bound after an outage |
| `earlyLabelsOutlastAWrongStepThatAWatermarkCorroborated` | Renamed | The same |
| `ExpiryLagTest`, all 4 cases | Its class is deleted: a step is now verified or held. `StepVerifierTest`, and `ClockScenarioTest.aStepOfEveryZoneHidesNothing...`, which asserts what `neverFollowsAWrongStep` was expected to fail on, for minutes instead of 26 hours | Replaced |
| `RetryScenarioTest`: 3 cases with failing cold storage, and the same parameter of a fourth | They blocked the deleted look-up. `ColdRetryTest` fails the simulated bucket itself | Replaced |
| `justAfterTheJoinHasReturned`, the fault `databases`, and the parameter `hasFlushed` | Scoring no longer asks whether the join is up | Void |
| `oldPaymentsThatWaitForTheJoinLeaveCapacityForCurrentOnes` | `ScoringRulesTest.oldRequestsThatWaitForAVersionLeaveCapacityForCurrentOnes`, for the one wait that is left | Replaced |
| Its other cases | 25 ms of simulated time instead of 1 s or more, from the first request on. A failed retry no longer counts as a right one | Stricter |
| `LearnerTest.learnsFromMissingValues` | Deleted, restored by [a check](check-0.4-learning.md), and deleted again when [a missing value stopped being evidence](../decisions/missing-values.md#a-predictive-absence). `MissingValuesTest.anOutageOfAFeatureWithPredictiveAbsence...` asserts the opposite | Void. It is a loss against 0.3.1, which the changelog states |
| Its 2 cases of the refusal counter, and `aRepeatedProbeIsDeclinedByLaterFits` | No fit is compared with the serving model, and no payment of a blocked attack is approved: `scoresAllOfABlockedAttackHigh` now passes. The refusal of inverted labels is still tested | Void |
| `TrafficMixTest`: an added feature, and a retired with a restored one | `addingRetiringOrRestoringAFeatureIsNoChangeOfTheMix`. It checks the served level within 10% and no warning, where they checked an internal factor of exactly 1 | Replaced |
| `declinesDoNotChangeTheFactorOfTheDayBefore` | `declinesLowerTheExposureOfTheirOwnDayAlone`, within 0.2% | Replaced |
| `LabelResolverPropertyTest` | Its oracle moved to `NaiveLabels`. 3,000 tries instead of 2,000, with up to 59 events, label ids and dates | Stricter |
| `RollbackTest`: 4 cases | Moved to `ForkedHistoryTest` and `RecoveredCopyTest` with every assertion. They now run `nodes confirm` and `recover-copy`, as an operator must | The same |
| `RollbackTest.aCoordinatorDoesNotVoteWhileItsPositionCannotBeWritten` | Such a coordinator now votes. But no test was left in which a real node meets that error and recovers | **Lost in part.** Restored for the new rule as `UnwritablePositionTest` |
| `ZooKeeperServiceTest.formsNoQuorumFromAnOlderDiskAndAStaleServer` | `formsNoQuorumFromAConfirmedDisk...`: no quorum even after a confirmation | Stricter |
| `commitsWhileEachAcknowledgementTakesOverASecond` | It delayed a second fsync, which commits no longer have | Void |
| Its 2 cases of a server that is reported as faulty | Only the deleted look-up read that flag. `refillsAWipedServerButDoesNotCountItsVote` and `stopsAServerWhileItsDiskIsStalled` keep the faults | Replaced |
| `CalendarRun.main` | `ScenarioMatrix` | Replaced |
| `CalendarRun` plays one round a day before the judged days | [Judged earlier](check-0.4-gate.md) | Weaker for the days that are not judged |
| `CalendarRun` took the served score for the learner's whenever the gate left no note | A change by the gate without a note would have passed both tests that compare the two scores | **Weaker.** It now compares the two candidates |

`SourceWatermarkTest`, `KafkaConnectorTest`, `RunningClusterTest` and `NaiveJoin` also lost over 100 lines, or moved. The checks of [inputs](check-0.4-inputs.md), [aggregates](check-0.4-aggregates.md) and [scores and labels](check-0.4-scores-and-labels.md) have judged them.

`RollbackTest.dataDirectoriesThatArePutBack...` expected 401 for the revoked token, and failed once an unknown token got 503 without a controller. It now requires that 503, with the message that the token is unknown,
from a node that has just accepted another token. [Another model has checked this change](independent-check-0.4.0.md#changed-tests).
