# K2: a zone's snapshot forked the cuts, and the returning zone lost its branch

This describes release 0.3.1. [A position on tmpfs](../../decisions/reboots-fail-closed.md) has replaced the synced one, and closed what is left open here.

- **Found by** an earlier review, and shown by an independent tester; both are models.
- **Symptom.** n3 was down during some writes. Then n2 was down, and n1 came back from a snapshot of both its directories. An acknowledged record got 404. When n2 returned, its ZooKeeper
  dropped the longer history, the join stopped, and `under_replicated_count` was 0.

## Prevention is impossible

Take two runs. In the first, n3 stops, n1 and n2 lose power, and n2 never returns. In the second, n3 stops, n1 is copied at that same moment, n1 and n2 go on, and then n1 returns
from the copy while n2 is down. n1 and n3 start with the same bytes and get the same messages in both. The contract lets one zone be lost for good, so they must form a quorum in the
first run, and therefore do so in the second. Only waiting for all three zones at every start would prevent it.

## Detection

Epochs, zxids and cut numbers are all reused by the new branch, so none of them shows a fork. Each term now has a random id, and the metadata counts its commits and lists the last
200 terms (`MetadataHistory`). Every node stores the history that it has acted on with its data. Two histories have forked if they name different terms for one commit.

| Path by which a branch was overwritten | Check |
|---|---|
| Any call between nodes: log offsets, groups, checkpoints, the archive | A connection carries the sender's history, again in each new term. `ForkDetector` refuses it, and names the node in the status |
| State entries | The agent ignores an update of another branch |
| ZooKeeper's own ports | After every election, a follower needs an answer from its leader, whose database must have the commits that the follower's node has acted on |

The last check also covers the second between the new quorum and its first term, in which its history is still a prefix.

- **Rejected.** Stopping the majority too: it would stop scoring, and the operator has to choose a branch either way. Letting the refused node exit: the status could then not go on naming it.
- **Left.** Until the newer node returns, the majority serves its branch, and the lost records get 404. A node that missed over 200 terms is not checked. A node saves its history up to 200 ms late.
  A refused coordinator could also block the majority's elections; see [copies-5](copies-5-refused-coordinator-blocks-election.md).
  The tester's script demands prevention, so it still reports the bug; `flush` now works in it.
- **Tests.** `ZooKeeperServiceTest.formsNoQuorumFromASnapshotThatNoReachableNodeExposes` is expected to fail. `followsNoLeaderThatLacksCommitsWhichItsNodeHasActedOn` covers the last check, and
  `ForkedHistoryTest.theBranchThatAWronglyConfirmedSnapshotLostIsKeptAndNamed`, which also returns to the lost branch as the runbook says; `MetadataHistoryTest`.
- **Cost.** One more key in each metadata commit, one more read at a term's start, one more call after a ZooKeeper election, and up to five small syncs a second on each node.
