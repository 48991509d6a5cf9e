# The controller's protocol in release 0.3.0

**In release 0.4.** The election, the heartbeats and the cuts work as described, with [later additions](#changes-since-release-030). The second time for deletion is gone, and the cluster clock never
steps back with a correction: see [verified-clock-steps.md](verified-clock-steps.md).

[The manual](../../docs/internals/control.md) explains the design. This entry records the rules and constants that were chosen, for whoever changes them.

## Election

A candidate replaces the record `control.epoch` by compare-and-set. The resulting version guards every
write of its term, so a deposed controller commits nothing. Any failed write ends the term, and the
next term starts from what was committed.

| Event | Reaction |
|---|---|
| The controller answers no ping for 1.4 s, and a majority of the coordinators miss it too | A standby takes over |
| A write fails, for example in a ZooKeeper election | The same node runs again as soon as the store answers |
| Members are cut off from the controller, in either direction | A standby that reaches more members takes over |
| Members are dead, a standby is isolated, or all processes stall together | No election |

## Heartbeats and state entries

A **state entry** is a typed value that the controller publishes and every node receives: membership,
schema, newest cut, health, and those of other modules. Its version is (epoch, sequence), and a node never goes back to an older one.

A heartbeat carries the node's health and wall clock, and is a long poll: the reply has only the changed state entries, which become visible
together. It comes at once for a change that the node's roles wait for, and otherwise within 300 ms, or 600 ms from 24 members, in a batch with
other nodes' replies. One scorer per zone gets every change at once, and so does any scorer for 10 s after a flush or a read of the joined cut. A node is **down** after
1.5 s without a heartbeat, or once it has had no reply for 3 s more. At the start of a term, a node keeps its last known state,
and one that was up has 1.5 s to report: 0.5 s if it is a coordinator that was already silent, and 5 s if it has never run.

A node without a controller calls all coordinators, and fetches **durable** state entries from random peers. It keeps
those in `cluster/sections`. After 4 s its calls to the controller fail at once, and its status names the outage.

`under_replicated_count` adds up the reports of nodes and controller modules. A node counts as 1 while it is down,
and after a restart until the log, join and archive components of its roles have reported.

## Cuts

The controller polls the log every 250 ms (2 ms per member above 125 members, at most 1 s), and at once for a flush.
It commits a cut if the log grew or a watermark or frontier moved, and otherwise once a second (20 ms per member above 50 members, at most 10 s), since
expiry follows a cut's time. Each cut holds the hash of the one before. [The manual](../../docs/learning.md#completeness) describes its frontiers.

After eight rounds without a change, a fully replicated cluster is **idle**, and the controller polls only for those cuts. A scorer that takes a write
wakes it within 100 ms, and so do a flush and a change of a member's state. Joiners receive each cut with their heartbeat's reply.

While the join is 32 or more cuts behind, there is one cut a second, and none if the log is idle.

| Cuts | Kept in | As |
|---|---|---|
| The newest 32 to 96 | ZooKeeper, `cut.number.N` | Whole cuts |
| Older, until checkpointed | Archive, `cut-blocks` | 64 whole cuts a file |
| Checkpointed, until `retention` ends | Archive, `cut-pages` | 1,024 summaries a file |

If the archive is unavailable, cuts stop at 1,024 cuts or 32 MiB in ZooKeeper. A cut older than `retention` is expired,
unless it is the newest joined one or later.

### Time and watermarks

Time is agreed by zones, so wrong clocks in one zone have no effect, whatever else fails. A zone's time is the median of its live nodes' clocks.
A clock that steps by more than 1 s has no vote until the step has lasted 2 s. A cut shows no watermark after its own time.

| Live zones | The cluster clock |
|---|---|
| Three | Is their median |
| Two, within 250 ms of each other | Is the earlier one |
| Two that disagree | Goes on from the last agreed time, by monotonic time. Every node keeps that time in `cluster/clock`, so it survives failovers and a crash of every process. `status` names both zones |
| Two that disagree, after their machines have rebooted | Is between the two, and reads the earliest possible time. Scoring, labels and cuts go on. Watermarks and new models wait until two zones agree |

Each node checks its wall clock against the agreed time every 10 s, and every second while they differ. Without a controller it uses the
median of one node per zone. It keeps the result as an offset from monotonic time, so it notices a step of its own clock at once. A reboot
makes the stored offset meaningless, so it counts only if another zone's wall clock agrees with it.

| A scorer's wall clock is | The scorer |
|---|---|
| Within 750 ms of the agreed time | Uses it as the cluster clock |
| Further off | Uses the agreed time for `now`, for the limits on times and to clamp watermarks. `status` names the node |
| Not confirmed, since two zones disagree after a reboot | Scores and takes labels for any time that is in range by either zone, and treats a request as old by the earliest possible time. It answers a watermark, any other time, and `GET /v1/status` with 503. An import through it stops before it sends anything |

If a watermark from the future is logged all the same, the controller clamps it once, to its time plus 1 s. That partition then advances
only with a watermark above the one that was logged, and `status` names it meanwhile.

### After an outage, or a wrong time in every zone

A long outage and a wrong time source that all zones share look alike: the cluster clock moves further than the time that the controller has
observed. After such a step of more than 10 minutes, everything goes on at the new time except deletion:

- Reads hide the predictions that have expired by the new time, but nothing is deleted because of the step for 24 hours of running time. After that, each hour
  of running takes an hour off the lag. A restart adds no running time. `status` shows both times.
- The change feed hides a prediction only once elapsed time or a watermark shows that it has expired, so a consumer's cursor passes no change that could return.
- A payment that is too old only by the new time gets 503, not 400. Frontiers and training follow the new time only as far as a watermark confirms it.
- **If the time is wrong, correct the clocks.** The cluster clock then steps back, which it does in no other case, and the hidden predictions return.
  The version from before the step scores again until the next is published, unless more than 128 were published meanwhile.
- **If it is right,** `labeljoin clock confirm --yes` ends the lag at once. This is optional.

If every zone steps back, nothing expires, no version is published, and a time that is ahead only of those clocks gets 503 until they are corrected.

## ZooKeeper

Data is in `zookeeper/` of the data directory. The server binds the node's host on base port + 3 (client), + 4 (quorum) and + 5
(election), all with mutual TLS if the cluster has TLS. It has no admin server. The three newest snapshots are kept.
Followers give up on a silent leader after 1 s. After any failed write the server writes nothing more, and is restarted within the process.
It is stopped while the node's [disk is stalled](../../docs/faults.md#survived-without-an-operator). A write above 384 KiB is committed in parts, and becomes visible with the last.

| A coordinator starts with | It |
|---|---|
| An empty directory | Does not vote, and is refilled by a running quorum |
| A torn last record, as after a power loss | Truncates it, and goes on |
| Less free space than its largest snapshot and 4 MiB | Waits for space, and `status` says so. The node's other roles run |
| A file that it cannot open or read | Tries again every second, and `status` says so |
| Other damage, a gap in its transactions, or content that keeps differing from the leader's digest once it runs | Waits until the other coordinators form a quorum. It then moves the database to `zookeeper/damaged/`, and goes on as if empty |
| A database that reaches its zxid on [tmpfs](reboots-fail-closed.md) | Votes at once |
| Any other disk, since it may be an older one | Accepts only a leader that already serves, or that holds the highest zxid known to any reachable node. After a reboot, every coordinator must answer too |

To use a database in `damaged/` again, stop the node and rename that directory to `version-2`, in place of the current one. If a majority waits on a digest mismatch,
`-Dzookeeper.digest.enabled=false` on every coordinator lets them serve what they have.

Every node learns that zxid with its state entries, and writes it to `metadata-position` in its identity directory within about 200 ms. If a coordinator is absent and
no quorum is running, a starting one first waits 3 s for the other nodes, or 10 s if fewer than a majority answer. Its log says what it waits for.

## Changes since release 0.3.0

On SIGTERM a node stops serving clients, gives its join partitions and then its term to other nodes, and exits within about 7 s. It skips that handover unless a majority of the coordinators keeps running.

Every node sends the controller heartbeats, and the replies carry what has changed: the members, the features, the newest cut. A node is *down* after 1.5 s without one, or once the
controller's call to it, which is due every 2 s (4 s from 24 members), has failed for 3 s. So a node is up, and a standby reaches it, only with connections in both directions. Without a controller, a node
keeps its last view and learns from its peers.

The controller polls the log every 250 ms, less often above 125 members, and at once for a flush. After 8 flushes in a row, their cuts are 50 ms apart, or 5 ms for each member if that is longer. It commits a cut if the log has grown or a watermark or frontier has moved. Since
expiry follows a cut's time, an idle cluster also gets one every 1 to 10 s. The newest cuts are in ZooKeeper, and older ones in the archive. If the archive is unavailable,
cuts stop once ZooKeeper holds 1,024.

### The lease on the cluster state

A node's copy of the features, sources and tokens may prove a request invalid only while the node holds a *lease*. An operator's command returns once every node has its change or has lost its lease.

| | |
|---|---|
| Length | 1.4 s from the request, by monotonic and by wall time, so a suspend of the machine ends it |
| Renewed by | The reply to a heartbeat, if that controller has started a commit in the last 2.5 s |
| Without it | Valid payments and labels are accepted. An unknown feature or token gets 503 at once, and so does an event time that no known cut has expired. An unknown source, partition or window waits up to 4 s for a controller, and then gets 503. A watermark, an admin call, and a label batch or read with a token first fetch the state of the coordinators and of scorers in other zones, and get 503 if no other zone answers. A watermark that a scorer logs without knowing of a resize counts only for its own partition |

At first, peers of another zone that all lacked a controller renewed the lease too. Two nodes that had missed a command then renewed each other's, and refused valid input with 400 (lease-1).

### Clocks

A scorer whose own clock is more than 750 ms off uses the agreed time, and `status` names it. While the time is not confirmed, scoring, labels and cuts go on for any time that is in range by either
zone. Watermarks, other times and `GET /v1/status` get 503, imports stop before they send anything, and no model is published and no feature or policy changed.

A forward step of a node's wall clock may be a suspend of its machine. Its time is then not confirmed, and its writes wait, until the controller or a peer has checked it. If every zone has made the step, cuts pause for about 2 s.

If a watermark from the future is logged all the same, the controller clamps it, and `status` names the partition until its next watermark, which counts as usual.

| Every zone's time is ahead of the cluster clock, and | The cluster clock |
|---|---|
| One machine has not rebooted, and has counted that time to within 1 minute. Stopped processes and a suspend count | Follows |
| Every machine has rebooted, and the step is at most 10 minutes | Follows |
| It is the first start after a restore or after the upgrade from a release before 0.4, and the step is shorter than `retention` | Follows |
| None of these holds, as after a long power failure, or a pause of every virtual machine | Is *held*: it goes on from its last time, and `status` reports `clock_step_unconfirmed` with both times |

While it is held, payments and labels of either time are accepted. Expiry and frontiers go by the held time, and watermarks are clamped to it. No trained model is published, and no feature or policy changed.
A rollback, pin or promotion takes effect at the held time, so a retry of a payment of the later time gets that version.

### ZooKeeper and forks

| A coordinator starts with | It |
|---|---|
| An empty directory | Does not vote, and is refilled by a running quorum |
| Too little free space, or a file that it cannot read | Waits, while the node's other roles run. A file whose reads have failed for 20 s counts as damage |
| Damage, or content that keeps differing from the leader's digest | Waits until a majority serves and agrees on the content, moves the database to `zookeeper/damaged/`, and goes on as if empty |
| A database that has every transaction that it has acknowledged, by its position on tmpfs | Votes at once |
| A database that lacks one | Accepts only a leader that already serves, or that has the newest transaction known to any reachable node. Every node keeps that number in `metadata-position` of its identity directory |
| No position, after a reboot | The same. It forms a new quorum only while every coordinator answers, or a majority that knows its disks to be current, and none of them is newer than the leader; or after `nodes confirm` |

A later damaged database replaces `damaged/`, and the first is then kept in `damaged-first/`. To use such a database again, stop the node and rename that directory to `version-2`, in place of the current one. A leader from which a majority differs counts as the damaged one, and a leader that a majority cannot connect to stays out of the next election. If a majority still waits on a digest mismatch,
`-Dzookeeper.digest.enabled=false` on every coordinator lets them serve what they have.

Each term has a random id. The metadata counts its commits and lists the last 200 terms, and every node keeps the history that it has acted on in `cluster/history`. Nodes whose histories
name different terms for one commit refuse each other's connections, and the status names the refused node. A coordinator follows no ZooKeeper leader that refuses it or lacks commits that
it knows of, and stops its own server while a majority has the other branch. Both branches are thus kept, until an operator chooses one.
