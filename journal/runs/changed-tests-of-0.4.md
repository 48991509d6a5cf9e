# Tests that the checkers changed

A model that wrote none of these changes read each of them.

| Test | Change | Verdict |
|---|---|---|
| `LabelThrottleTest.refusesABatchThatWouldWaitTooLong` | One batch is admitted at the longest delay, and the next is refused | Accepted: it still requires a refusal and a recovery, and a new test covers the starvation |
| `PolicyTest.everyPaymentWithTheThresholdsScoreReachesIt`, `PolicyScenarioTest.aPinnedVersionKeepsItsThresholdAndRetriesKeepTheirDecisions` | They expect the opposite of their predecessors | Accepted: those contradicted rule 15 |
| `PolicyLoopTest.aModelWithFourDistinctScoresGetsTheClosestDeclineRate` | It no longer requires the rate within 10% | Weaker, and no threshold can meet the old bound. The loss is the known issue policy-1 |
| `VersionClockTest.onlyARollbackIsPublishedDuringAStepOfEveryZone` | A rollback is published, where it was refused | Accepted: it still forbids a trained version, and checks each scorer's version at three times |
