# K41: a revoked token worked on a partitioned node

Known from the design.

## Cause

A node checked tokens against its last copy, of any age.

## Fix

Without the [lease](history-9-stale-scorer-passes-added-partition.md), a label batch, a read or an admin call with a token first fetches the peers' state, and gets
503 if no other zone answers.

Scoring cannot wait for the lease, which lapses in every failover. But a scorer that was cut off or paused already holds its requests until a peer confirms its model
schedule. It now fetches the peers' state during that wait, and if the tokens have changed, the waiting requests get 503.

## Still open

- **A scorer that reaches other scorers but no controller** scores until its next fetch from a peer that has the revocation. It fetches at least once a second. Two scorers that are cut off
  together see exactly what they see with every coordinator down and no revocation, when promise 5 demands a score. So no fix is possible for them.
- **The status, the metrics and `Discover`** are what an operator or a client needs when one zone is left.
- **Certificates.** `nodes remove` makes every node refuse that id. A coordinator cannot be removed, and ZooKeeper checks only the authority, so its key needs
  a [new authority](../../../docs/deployment.md). Revoking one is a new feature, and was not attempted.

## Tests

`RevocationTest.aPartitionedScorerServesNoDataToATokenThatMayBeRevoked` and `aPartitionedScorerStartsNoGrpcExport` failed before the fix.
So did `RevocationScenarioTest.aReturningScorerScoresNothingThatItAcceptedByItsOldTokens`.
`aScorerThatMayHaveMissedARevocationDoesNotScore` is expected to fail.

## Cost

With TLS and one zone left, reads other than the status get 503. During a failover they, and label batches, wait for up to 300 ms.
A scorer's first scores after a pause or a partition wait for one fetch too.
