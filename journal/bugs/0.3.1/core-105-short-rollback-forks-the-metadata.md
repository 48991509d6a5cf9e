# core-105: a short rollback forked the metadata although the identity directory was current

This describes release 0.3.1. [A position on tmpfs](../../decisions/reboots-fail-closed.md) has replaced the synced one, and closed what is left open here.

- **Found by** an independent tester, which is a model.
- **Symptom.** Two coordinators committed a cut while the third was down, and were killed at once. One returned on a data directory from just before that cut, and formed a quorum with the third. The cut's number was used again.
- **Cause.** `metadata-position` was saved up to 200 ms after a node had acted on a commit, so nothing exposed that disk. [K16](K16-rollback-with-identity-directory.md) was the same mistake in the log.
- **Fix.** A ZooKeeper server saves the zxid of each fsync to that file before it acknowledges it, and its own gate requires that zxid of a leader that does not serve yet.
- **Rejected.** Raising the position that other nodes ask for: a logged transaction may never be committed, and would then block two intact servers after the loss of its only disk.
  Waiting for the controller's own save: the disk that goes back may be a follower's.
- **Wrong at first (meta-111).** A tester showed that cuts then stopped at 400 ms for each fsync, against over 950 ms before: ZooKeeper allowed an acknowledgement 1 s. It now allows 3 s, while pings keep their limit.
  A shutdown's interrupt could also have failed the new fsync, and so stopped the node. It now runs on a thread of its own.
- **Left.** The commits before a node has first heard of a controller. By reading, a server that crashes between a truncation of its log and the new epoch waits for that leader.
- **Tests.** `ZooKeeperServiceTest.formsNoQuorumFromADiskThatLacksOnlyWhatItHasJustAcknowledged`, which failed without the gate's check, and `AgentStorageTest.theLoggedPositionIsDurableAtOnceUntilTheFileIsEmptied`.
  `commitsWhileEachAcknowledgementTakesOverASecond` and `FailStopFilesTest.anInterruptOfTheServerDoesNotReachTheSaveOfItsPosition` failed before their fixes. The tester's script can no longer set up its trigger, and exits with 2.
- **Cost.** Each fsync of ZooKeeper is followed by one or two in the identity directory, and a failure of these restarts the server. The file has one more field.
  With 400, 550, 750 and 950 ms for each fsync of three nodes, 20 s had 11, 7, 7 and 3 cuts, against 19, 20, 15 and 11 before. Each is one run on a loaded machine.
  A hung identity directory of the leader stops cuts for 1.5 to 2.0 s, against 0.5 to 0.8 s before.
