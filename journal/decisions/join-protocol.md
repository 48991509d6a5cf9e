# The join's protocol in release 0.3.0

**In release 0.4.** Placement, shuffle, checkpoints and the archive work as described, with [later additions](#changes-since-release-030). Scoring no longer reads logged answers from the join: see
[old-requests.md](old-requests.md).

[The manual](../../docs/internals/join.md) explains the design. This entry records the rules and constants that were chosen, for whoever changes them.

## Partitions

A partition is a range of the 65,536 slots of the keyed hash of `request_id`. It has one replica in each of three
zones, and one of them is the **owner**, which applies the cuts and answers reads. The others only hold files.

| Situation | What the controller does |
|---|---|
| New cluster | Creates equal partitions: 4 per joiner up to 6 joiners, otherwise 2 per joiner |
| The busiest joiner has over 1.25 times the mean or median slots, or the idlest under 0.55 times the mean | Moves a partition if that narrows the gap, first to a node that already has a replica; otherwise splits the busiest joiner's largest partition |
| A joiner drains, or has been silent for 60 s | Gives its replicas to other joiners of its zone. Without any, the node stays required and `status` says so |
| No joiner of a zone answers, or one was added or returned after 60 s within the last 30 s | Leaves that zone's silent joiners their share, so that the first to return does not copy everyone's |
| A replaced joiner returns before its replacement has the files | Cancels the replacement, if that evens the load |
| A replica is replaced | Keeps the former replica until the new one holds the checkpoint |

Both halves of a split open the same checkpoint, so a split copies nothing. Partitions never merge. At most
`max(4, joiners / 2)` partitions are being moved for balance at a time.

## Shuffle

For each cut, a joiner asks the log replica **in its own zone** for the entries of all its ranges. That is one request
per replica group, and none of the traffic crosses zones. A node that is both scorer and joiner reads its own log.

- The scorer reads the log in chunks of 448 KiB, expands the rows of the requested ranges, and caches each chunk for 2 s for the zone's other
  joiners. It keeps no state per joiner, so replay uses the same request.
- For cuts that are over 20 s old, as after an outage, a joiner has one request of 128 KiB in flight per remote holder, instead of three of up to 4 MiB.
- A holder that lacks the range or is silent for 1 s is skipped, and is asked last for the next 0.3 s or 3 s.
- Fetched entries, and entries queued for the stores, are each limited to 1/32 of the heap (2 to 32 MiB), whatever the
  size of a cut.
- Each cut's `previousHash` is checked against the partition's last cut. A mismatch stops the node.

A cut with [aliases](aliases.md#the-exchange) ends with an exchange between the partitions.

## Reports

A joiner sends one kind of message to the controller: after each cut, on each change, and twice a second (once, from 24 members). It lists the
applied cuts, the checkpoints on its disk, and any problem. The reply lists everything that the joiner must hold and run.
Both carry the whole state, so a lost message needs no recovery and a new controller needs no handover.

The **joined cut** is the lowest cut that the current owners have applied. It is committed before it is published.
The held label count is exact at that cut unless a partition is more than 32 cuts ahead of it.

## Checkpoints

1. An owner writes a checkpoint after 64 to 128 MiB of entries or 6 to 12 s, or after 30 to 60 s without entries. From 24 members, further
   checkpoints without entries also wait for 30 to 60 cuts, unless a node is draining. The owner adds
   a *catalog* file that lists the checkpoint's files with their sizes and CRC-32C.
2. Its next report proposes the catalog. The other replicas see the proposal in their instructions and pull the files
   that they lack.
3. When replicas in two zones report that they hold it, and it descends from the committed checkpoint, the controller commits the pointer. It waits up to 1.5 s for the
   third. From 24 members, it commits the due pointers together, four times a second. The log before the lowest committed checkpoint can then be deleted.
4. Each joiner deletes the files that its instructions do not list and its stores do not use.

ZooKeeper holds `join.progress` and one `join.partition.<first slot>` of under 512 bytes per partition.

## Faults

| Fault | Effect |
|---|---|
| Owner killed, paused or cut off from the controller | After about 1.5 s a replica opens its own copy and replays the log since the checkpoint |
| It returns | After 5 s of good health it gets its partitions back, each right after a checkpoint. If it was replaced meanwhile, it is rebalanced like a new node |
| A former owner wakes up | Its reports have an old epoch and are ignored. What it serves is correct, since results depend only on the cuts |
| Owner's disk is full (under 256 MiB), or its store fails or makes no progress for 15 s | It reports a problem, and its partitions move. After a hung disk they stay away until every store has answered |
| Empty or older disk | The node finds files missing and copies them, at 64 MiB/s unless it has to open them. `under_replicated_count` counts its partitions until then |
| The bucket fails | See [cold storage](../../docs/cold-storage.md#failures) |
| Damaged file | A read, a copy or the scrubber (16 MiB/s, with 30 s between passes) finds it. It is renamed to `~corrupt` until a good copy arrives |
| Joiners left in one zone | Cuts are joined, but no checkpoint commits, so the log grows |
| No reachable complete copy | The join waits, and `status` names the partition. Declaring data lost empties that **whole** partition at its checkpoint's cut |

## Reads

| Read | Routing | When an owner fails |
|---|---|---|
| Look-up by id | One owner | Retries for 10 s |
| Logged answers for old requests | One request per owner and batch | Fails at once, since scoring waits for it |
| Examples, changes, unmatched labels, training input | A cursor per partition, one request per joiner, compact binary pages. Examples travel as the columns that gRPC sends. The change feed is merged by cut | Waits up to 15 s for a partition that has sent no page yet; otherwise the read fails |

A read ends only when every range has sent its last page, so an incomplete result never looks complete. After a
rebalancing or a split, the former owner keeps its store open until its scans end. If a node fails, its scans fail;
export by `shard` or time range to limit what is repeated.
A cursor plans its blocks a range at a time, so it takes about 2 MiB whatever the size of the state. A joiner gives a quarter of its heap to
the cursors of exports, at 16 to 256 for each partition, and refuses more with 503; training has 16 further cursors. The scorer renews all cursors of a scan while
its consumer reads, however slowly. A cursor is closed after 3 minutes without that, or after 30 s at the limit.

## The archive

Old cuts, manifests, models and trainer checkpoints are immutable files in `archive/` on every coordinator. They use the
same copying and scrubbing code as checkpoints, and need no controller.

- A write goes to all coordinators and completes when two zones have synced it. A read takes the first intact copy.
- A file is named `<directory>_<name>_v1_<size>_<CRC-32C>_<hash>`, so start-up lists the directory and opens nothing.
- Every 2 s each coordinator compares one 64-bit digest with each other one. If they differ, it compares 1,024 bucket
  digests, lists only the buckets that differ, and copies what it lacks.
- A deletion is a bound per directory that only rises. Coordinators adopt the higher bound before they copy anything, so
  an older disk cannot bring a deleted file back.

## Changes since release 0.3.0

On a nearly full disk, an owner writes a checkpoint as soon as the entries would take a quarter of the space above 256 MiB, and waits for its commit.

| Fault | Effect |
|---|---|
| The owner has under 256 MiB free, or its store fails or stalls for 15 s | Its partitions move. A long cut is no stall, and neither is a wait for another partition |
| The owner reaches no scorer that has a log stream | Its partitions move after 15 s, and return once such a scorer answers |
| A joiner's free space above 256 MiB is under a tenth of its copies | Copies move to the joiner of its zone with the most space. A joiner takes one only if a fifth remains free, unless a lost copy has no other place |
| Every joiner fails on one record or label, through a bug | The join waits, and `status` names the entry. Once it does for two joiners, or the only live one, `join quarantine ENTRY --yes` skips it, also in each replay. Its bytes stay in the owner's directory `quarantine` until you delete them; neither expiry nor `erase` does |

A look-up goes to one owner, and is retried for 10 s. A scan, such as an export, has a cursor in every partition, and ends only when each has sent its last page. If an owner fails
after its first page, the scan fails, so export by `shard` or time range to limit what is repeated. A joiner gives the cursors of exports a quarter of its heap, and refuses more with 503. Builds of aggregates, and the scans that follow the cuts, have separate limits.
If only the reader's link to an owner is broken, another joiner relays its reads. A consumer may read as slowly as it needs to, within the time to leave a reply unread.

A backup lists the archive on all zones but one. A coordinator with an empty or older disk, which `archive-position` in its identity directory exposes, or with a damaged file, does not count until it has
copied what it lost. So while another zone is down as well, a backup fails. One that has rebooted counts once it has compared its files with both others, or after `nodes confirm`.
