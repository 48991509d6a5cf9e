# Coordinators with empty, older or damaged disks

**In release 0.4.** The vote gate and the handling of damage hold. A server whose position on tmpfs proves its disk current skips the gate: see [reboots-fail-closed.md](reboots-fail-closed.md).

## Problem

ZooKeeper assumes that a disk keeps what was synced. A server that returns with less can form a quorum with a stale one, and the
up-to-date server is then truncated to match. `zookeeper.db.autocreate=false` covers an empty disk, but not an older or a damaged one.

## Older disks

| Option | Verdict |
|---|---|
| Start the server once it or a reachable peer holds the highest zxid that a node acted on | Not enough: that peer can die between the check and the vote, or lose the election by arriving late |
| Let the controller check the store afterwards | Too late: the new ZooKeeper epoch makes every zxid look newer, and the lost writes are already truncated |
| Check the winner of each election until the server has synchronized once | Built (`VoteGate`) |

The first idea for the hook was `makeFollower`, but `QuorumPeer.run` dereferences the follower in a `finally` block, so an exception there
kills the thread. The gate wraps `makeLEStrategy` instead. Positions are compared as max(zxid, start of the current epoch), as elections do;
by zxid alone, a server with an uncommitted tail from an older epoch would block the rightful leader.

Nodes write the zxid after they act, not before. Writing first would put an fsync, and so a stalled disk, in front of the model schedule on
every scorer. A coordinator's own zxid on [tmpfs](reboots-fail-closed.md) covers that gap of about 200 ms.

On 9 real processes: with all nodes killed, one coordinator rolled back, one stale and one down, no quorum formed in 25 s, and both named the
missing zxid. The cluster was healthy 3.0 s after the third started. With all killed and one zone left out, a flush returned after 9.1 s,
including the JVMs' start and the gate's 3 s wait.

## Damage

Read in ZooKeeper 3.9.6's source:

| Behaviour | Consequence | Answer |
|---|---|---|
| A checksum failure in the last record stops the start | Discarding the database on any load failure would lose the cluster when a power loss tears two logs | Truncate at a bad record unless a [later fsync](../bugs/0.4.1/replica-2-torn-group-commit-counts-as-damage.md) follows it |
| An append rewrites the block of the last committed records | A power loss can destroy them on every server | [Pad each fsync](../bugs/0.4.1/replica-1-destroyed-block-of-zookeeper-log.md) to the end of its block |
| A record without its end marker counts as the end of that file, and replay goes on with the next | A silent gap | Verify every record, and the continuity of zxids after the snapshot |
| The first snapshot and the periodic ones are not synced, nor is the directory after an epoch file's rename | After an early power loss no server might have a snapshot | Sync them at start and before each purge; sync the directory |
| Epoch files have no checksum | A raised `acceptedEpoch` makes the server refuse every leader | Keep a checksummed upper bound beside it |

The data tree's digest could detect gaps too. It was not used, since a false alarm on two servers at once would discard a majority.
A damaged database is moved aside, not deleted, for the same reason.

The tests use real servers and torn bytes. The scenario `power-loss` drops the unsynced writes of real ext4 volumes, and tears none.

## Full disks

The independent check filled real ext4 volumes, which the simulator's metadata store cannot show. Coordinators hold the same data, so their
disks fill together, and in that run two of three discarded their databases.

| ZooKeeper's behaviour | Consequence | Answer |
|---|---|---|
| After a failed append it rejoins the quorum and appends behind the partial record | The log is damaged in the middle, and was discarded at the next start | `FailStopFiles` refuses every later write, and the server restarts through the usual verification |
| Closing the log flushes its buffer again | The same damage | After a failure the log is not closed |
| A failed snapshot exits the JVM | The scorer in that process stops too | The failure is unchecked, which that handler does not catch |
| A new leader overwrites the snapshot of the same zxid in place | A full disk can destroy the only usable one | Write, sync and rename |
| A follower stores history before the epoch, and refuses to load that | An intact database counts as damaged | Raise the epoch to that of the last zxid, if it was accepted |

Skipping over a partial record when reading was rejected: it cannot be told from damage to an acknowledged one. A reserve file would only
postpone the failure, since the other components would take the space that it frees.

With these changes `python3 -m checks local full-disks-3` passed. After all three disks had been full for 25 s, `under_replicated_count` was 0 in 2.1 s.
