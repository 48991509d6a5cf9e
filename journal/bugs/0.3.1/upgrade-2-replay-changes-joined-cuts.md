# upgrade-2: an upgrade changed cuts that 0.3.0 had served

- **Found by** an independent reviewer, which is a model, by reading. An upgrade of a running cluster showed it.
- **Symptom.** `/v1/examples` had 100 examples for a cut before the upgrade, and 200 after it. That cut held retries of expired payments.
- **Cause.** The cuts after the last checkpoint were replayed under this release's rules for expired predictions. Replicas and repeated replays did agree, since only the owner applies cuts, from a committed checkpoint.
- **Fix.** The first controller after the upgrade writes the joined cut into each checkpoint's pointer, where it stays until a checkpoint has passed it. The store applies the cuts up to it by the old rules.
- **Test.** `ExpiryBoundaryTest.aCutThatAnEarlierReleaseJoinedGetsNoFurtherExampleInItsReplay` and `JoinClusterTest.anUpgradeMarksTheJoinedCutsUntilACheckpointHasThem`, which fail with the fix disabled. The same upgrade now keeps 100 examples.
- **Cost.** A new field in format version 2 of a partition's record. What 0.3.0 dropped from those cuts stays dropped.
