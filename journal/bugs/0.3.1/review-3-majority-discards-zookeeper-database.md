# review-3, and K33 for ZooKeeper: two coordinators discarded intact databases

- **Found by** an independent tester, which is a model.
- **Symptom.** The leader's tree differed in one field. Both followers moved their databases to `damaged/`.
- **Cause.** One `serving` flag passed for a quorum, and a leader still serves just after its last follower has stopped.
- **Fix.** A database is set aside only while a majority serves and matches the digests. A vote skips the zxid check only if a majority serves. Followers publish their mismatch (`LeaderObjections`): if a majority differs from one leader, that leader stops and is refilled, and the others restart.
- **Wrong guess.** The first test failed with the fix too, with the forked value still served, probably since a late follower had received the leader's snapshot. ZooKeeper verifies no snapshot against a third copy, and a diverged server still serves for three checks.
- **Test.** `ZooKeeperServiceTest.keepsBothFollowersOfALeaderWhoseContentHasForked`, which failed before the fix.
- **Cost.** A new peer call, `zookeeper.objection`, and one more field in `zookeeper.status`.
