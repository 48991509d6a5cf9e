# core-62: a node that could not write its positions went on acknowledging

This describes release 0.3.1. [A position on tmpfs](../../decisions/reboots-fail-closed.md) has replaced the synced one, and closed what is left open here.

- **Found by:** an independent tester. A reviewer had suspected the log's part by reading. Both are models.
- **How it showed:** Writes to n2's identity directory failed, and the status stayed healthy. n3 was down for a payment and 10 flushes. n2 then started on an older data directory beside n3: `flush` returned cut 16 after cut 25, and the payment got 404.
- **Cause:** Each writer of a position only logged its failure, since the peers remember the position too. That does not help while the only such peer is down, which is the case that the position exists for.
- **Fix:** The log fails the commit, as after a failed write of its own file. The archive fails the store. ZooKeeper stops after three failed writes in a row, as for a stalled disk. All three resume by themselves.
- **Not changed:** `highest-version`. The recovery of a copy skips version numbers by the wall time.
- **Left:** ZooKeeper votes for about a second after the first failure. Its position is written in the background, and always lags by up to 200 ms.
- **Leads from reading, not reproduced:** A commit that failed on its position is already synced. After a restart, a repeated append of it may be acknowledged without a new commit; that matters only if the disk then goes back while the other holder is down.
  A node whose identity writes fail from its first start stores no state entries, so each of its starts is like one with an empty data directory.
- **Tests:** `DiskLossTest.acknowledgesNothingWhileThePositionCannotBeWritten`, `ArchiveNodeTest.acknowledgesNoFileWhileThePositionCannotBeWritten` and `RollbackTest.aCoordinatorDoesNotVoteWhileItsPositionCannotBeWritten`. Each fails without the fix.
- **Cost:** Such a node counts as failed. With a second zone down, or unwritable too, writes get 503.
