# history-10, api-8: a scorer that missed a change refused valid input

Found by an independent tester, which is a model. A scorer that was paused during `features add` or `sources resize` answered 400, which callers never
retry.

## Cause

Cached state of any age was taken as proof that a feature or partition is unknown. Tokens had the same mistake.

## Fix

Without the [lease](history-9-stale-scorer-passes-added-partition.md), an unknown feature or token gets 503, and a label batch or an admin call
first confirms the state. Valid payments need no lease. Peers that all lack a controller renew each other's lease, so bad input still gets 400 in an
outage. `Discover` and the status still show cached state.

A look-up of a record with a feature that the scorer lacked got 500, and now gets 503, as an export does.
`HttpReadTest.aLookUpOfARecordWithAFeatureThatTheScorerLacksCanBeRetried` failed before.

## Test

`StaleStateTest.acceptsABatchOfAnAddedPartition` failed before the fix. `ScoringRulesTest.anOutdatedSchemaProvesNoFeatureUnknown` and
`RevocationTest.anOutdatedScorerJudgesNoUnknownTokenAndPassesOnNoAdminCall` use the new interface, and were not run on the old code.

## Cost

An unknown feature or token can get 503 during a failover, and on a node that alone lacks the controller.
