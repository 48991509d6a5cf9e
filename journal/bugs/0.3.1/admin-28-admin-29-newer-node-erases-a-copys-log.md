# admin-28, admin-29: a node with newer data made older ones delete their log

- **Found by** an independent tester's reading, and shown by another; both are models.
- **Symptom.** The data directories of three nodes with every role were put back, while a fourth scorer kept its own. Within 30 s of their start, an acknowledged record had left the log of all three, although ZooKeeper waited.
- **Cause.** A replica adopted a peer's truncation offsets and deleted groups at once. They rest on join checkpoints, which had gone back too. An older history is no fork, so nothing refused that peer.
- **Fix.** Until a collector with groups as new as its own has polled the process, a replica discards no stored chunk for a peer. It still adopts the groups, since scoring needs them, and its repair skips a peer's truncated prefix.
- **Rejected.** Never truncating for a peer: a broken link to the controller would fill a running replica's disk.
- **Left.** If a coordinator kept the newer metadata, its collector truncates the log; that is a loss of disks in two zones.
- **Tests.** Both cases of `DiskLossTest.olderDisksDiscardNothingForANewerMember` failed before the fix; `copiesWhatFollowsATruncationThatItMissedWithoutAController` covers the repair.
  The run on processes, repeated with the fix, kept all three copies. Both of the tester's scripts pass, and after the [recovery](admin-27-copy-beside-a-newer-node.md) their 20 payments can be read.
- **Cost.** A replica that restarts while there is no controller keeps the log that its peers have truncated meanwhile, and may not count as up to date until it is polled.
