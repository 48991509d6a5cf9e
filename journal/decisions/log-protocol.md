# The log's protocol in release 0.3.0

**In release 0.4.** Streams, barriers and repair work as described, with [later additions](#changes-since-release-030). The tick is now [3 ms](commit-path.md), small commits
[share a block](log-small-commits.md), and the log [leaves more free space](disk-space.md).

[The manual](../../docs/internals/log.md) explains the design. This entry records the rules and constants that were chosen, for whoever changes them.

## Streams and groups

A **group** is three scorers in different zones. Every node computes the first groups from the cluster's initial nodes. A zone
with fewer scorers has some in several groups.

Each scorer writes its own **streams** into one group: one for predictions, one for labels and one for watermarks, each on its
own connection. A stream has one writer, who never reuses an offset, so copies cannot conflict. The writer sends each **chunk**
(up to about 128 KiB of whole entries) to all three members. Each replies with the length of its fsynced prefix, and a call
succeeds when any two lengths cover it. The writer's own disk need not be one of the two.

- A writer starts a new stream when it restarts, when its group closes, and when a member returns with a gap. That member can
  acknowledge the new stream at once, and copies the old one in the background.
- A watermark is appended only after the labels of its own call are committed.
- A call that failed may still reach a cut, whole and once.

### Non-member writers

A scorer in no open group (new, draining, or replaced while it was down), or whose groups have no quorum, writes to another group as a
**non-member writer**. It needs no controller for that. It tries two groups a second until one has two members that accept appends, and returns to
its own as soon as that has a quorum.

A member that loses its disk does not tell non-member writers. So a non-member writer's call succeeds when two members have acknowledged it
and then confirm their lengths again, with neither known as replaced, which costs one more round trip and no fsync.

### Group commit

A writer with over 250 overlapping calls a second, where every 100 rows of a batch count as a call, sends one batch every 4 ms, at multiples of 4 ms in wall time, so the batches of a group arrive
together. A disk waits up to 1 ms for a batch that is due, and takes them all in one write and one fsync. Clock skew costs
extra fsyncs and nothing else. An idle writer, or one with a single sequential client, sends at once. A commit takes at most
about one chunk of labels and repair data, so neither delays predictions for long.

## Repair and lost disks

Twice a second each replica asks its peers for their inventories, and fetches what it still lacks one exchange later.

A replica is **up to date** in a group if it holds everything that it ever acknowledged there. Only such answers count in a barrier.
A replica that may have lost data is **suspect**: it is not up to date, and since 0.4.1 acknowledges new appends only where it [cannot have forgotten a seal](../bugs/0.4.1/replica-4-empty-disk-forgets-seal.md).

| Event | Detected by | The replica is up to date again after |
|---|---|---|
| Restart of the process | The position on tmpfs | It has copied from each member that answers and can read its disk within 3 s, and at least one |
| Reboot | No position on tmpfs | It has copied from both members, or as above after `nodes confirm` |
| Empty disk or `log/`; damaged `log/state` | No valid state file, and not the first start | A refill from both members |
| A missing or damaged file, at start | The file list, lengths and checksums | A refill from both members |
| An older disk; a damaged last commit | A peer, or `log-position` on tmpfs or in the identity directory, has a later position of this disk | A refill from both members |
| Damage while running, or a range that is unreadable for 10 s | A read, or the scrubber (one file every 10 s) | It has copied the lost chunks from any peer, or can read them again |

A refill first announces a new incarnation to both members, which makes their writers discard its earlier acknowledgements, and
only then reads their inventories. Both members must not be suspect themselves.

A replica writes its position to [tmpfs](reboots-fail-closed.md) with each commit, and to its identity directory about every 300 ms. It saves its peers' once a second.

A restarted node takes appends at once, and indexes its old files in the background. A failed write or a full disk makes the
replica refuse appends until a write succeeds. A failed fsync stops the node, and recovery reads from the device, not from the page cache.

## Cuts and barriers

Each round of the controller polls every scorer once. A poll ends 10 ms after its start if two up-to-date members of every group
have answered, and after 500 ms at the latest.

- **Segments** end where a call ends, at a length that two zones have fsynced. A cut takes at most 128 MiB per writer and kind
  of stream and 512 MiB in all, unless a single call is larger, and at most 2,048 segments. A backlog enters the cuts in its writer's order.
- **Barrier.** The longer of two up-to-date answers, or the second longest of three, bounds what a group had acknowledged when the
  round began. A watermark enters the first cut that covers the bounds of a round after the one that saw it. `flush` waits for
  the same condition.
- **Truncation** follows 5 s after the join has checkpointed a cut in two zones. Files are then recycled. Those beyond half of the files in use are deleted after 60 s.

## The life of a group

| State | Ends when |
|---|---|
| `FORMING` | All three members are up to date |
| `ACCEPTING` | Each remaining member has another healthy group |
| `CLOSING` | 1.5 s have passed, in which writers move |
| `SEALING` | Two members durably refuse appends, and the cuts cover their lengths. Since 0.4.1 the third member or every coordinator must have stored the seal too |
| `RETIRED` | Every member has sealed it or was removed, and all its data is truncated. It is then deleted |

A group is replaced when a member is draining or removed, or has been unreachable or unable to write for 20 s, provided that a
spare exists. The spare also copies the old group's data. Barriers skip a retired group, but a tail that turns up in it still
joins a cut. Groups are merged when there are more than the largest zone has scorers.

A group is also replaced once it has more than 48 streams. Deleting it drops their state everywhere, and its id marks what an old
disk still holds of it as garbage. This needs all three members, so while one is down and not removed, the metadata and each poll grow by about
60 bytes for each new stream. Offsets are stored in pages of 16 streams, and a round commits only the pages that have changed: those of its segments, and at most 256 for truncation.

## Status and loss

`under_replicated_count` includes each member of an open group that is not up to date, and each stream whose retained data is in
fewer than three zones. A restarted scorer counts until the controller has polled it. A draining scorer is required until its
groups are retired and their data is truncated or copied.

With fewer than two up-to-date members in a group, watermarks and `flush` wait and the status names the nodes. Two suspect members
of one group wait for an operator. `declare-data-lost` then does the following, and refuses while a scorer that is up has not
reported:

- A range with no reachable copy reads as padding, which the join skips.
- If two members are reachable, they are up to date after copying what exists.
- Otherwise the group is retired, if the cluster has another.

## Files

| File in `log/` | Content |
|---|---|
| `SEQUENCE-SALT.wal` | Commits, aligned to 4 KiB; preallocated, 1 to 64 MiB by the write rate. `WalFormat` has the layout |
| `state` | The file list, groups, trusted groups, truncation offsets and the peers' positions |
| `reserve` | 512 KiB, or at least twice the size of `state`, that is deleted on a full disk, so that `state` can be saved and files recycled |

Each frame has a CRC-32C that depends on the file's salt and the frame's position. The index has one entry per stream and 256 KiB
of file. Recent data is read from the page cache.

## Limits

| | |
|---|---|
| Bytes awaiting replication, per kind of stream | 1/32 of the heap, from 4 to 32 MiB; further calls fail at once |
| A call with no writable group | Fails after 1 s |
| A call whose stream makes no progress | Fails after 3 s, counted for each call |
| Committed data kept for a slow member | A quarter of that buffer, for at most 2 s |
| Free space that the log leaves | 64 MiB |

A scorer needs one live peer of its own group, or two live members of another. Two scorers that share no group cannot log for each other
without the controller: a barrier asks two members of each group, so it could pass while both were away, and a watermark or a `flush` would
overtake their acknowledged records.

Metrics: `labeljoin_log_commit_seconds`, `labeljoin_log_stored_bytes`, `labeljoin_log_streams` and
`labeljoin_log_repaired_bytes_total`.

## Changes since release 0.3.0

To share fsyncs, a busy scorer reads its sockets every 3 ms, at the same instants as the others, and sends one batch when those requests are scored. An idle one sends at once.
A commit waits up to 1 ms for a batch that is due, and a scorer's own batch up to a round trip. The batches of a distant zone join the next commit.

The controller replaces a group when a member drains, or has been unable to write for 20 s, provided that a spare scorer exists. It also replaces a group that has held part of an interrupted call for 20 s, which releases the files with that part.

If no group has had two usable members for 20 s, the controller forms one from two scorers in different zones and an absent third. Scoring then resumes, while watermarks wait for the old groups.

The log is truncated 5 s after the join has checkpointed a cut in two zones, also cut by cut through a backlog, and after a change of the controller. From its start until the controller has polled it, a replica discards nothing for a peer's truncation or
deleted group, since that peer may be newer than the metadata and the join.

Each commit takes one fsync, and then writes its position to tmpfs, where it exposes any older disk until the machine reboots. The identity directory and the peers
get that position in the background, and expose most older disks after a reboot.

| Event | The replica is up to date again after |
|---|---|
| A restart of the process | It has copied from each member that answers within 3 s, and from at least one |
| A reboot | It has copied from both other members. After `nodes confirm`, as for a restart |
| An empty or older disk, or damage to `state` or the end of the log, at a start | A refill from both other members, which must not be suspect |
| Damage to the rest of the log at a start | The same, or every peer has answered and it has copied the lost range from any |
| Damage that a read or the scrubber finds | It has copied the lost range from any peer, or can read it again, also after a restart |

In `log/`, each `.wal` file holds checksummed commits and is preallocated to at most 64 MiB. Small commits share a 4 KiB block, and each also writes a copy of it, from which a start repairs a torn write.
`state` lists the files, groups and positions. `reserve` is deleted on a full disk, so
that `state` can still be saved. The log leaves 64 MiB free. Only the join's checkpoints truncate it, so on a joiner's disk it leaves 256 MiB plus its own size, up to 2.25 GiB in all. Below that it
keeps no file for reuse.
