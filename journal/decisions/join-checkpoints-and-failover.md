# Checkpoints and failover through one report

## Problem

The log before a committed checkpoint is deleted, so that checkpoint must exist in two zones, while joiners delete
unreferenced files, restart on old disks and talk to deposed controllers. Failover must take under 5 s at any state size.

## Options

- Owners push files to replicas and then ask the controller to commit. It is faster by a report period, but repair,
  rebalancing and deletion would each need a protocol of their own. Not built.
- Publish checkpoint pointers to all nodes. 300 partitions would change that section about 30 times a second. Not built.
- **Chosen:** a joiner reports its whole state, and the reply lists all that it must hold. A wiped disk, a new replica and a
  fresh checkpoint are then one case: a listed file is missing.

## What the fault test found

`JoinFaultTest` checks on the simulated disks, at every cut, that each committed checkpoint is in two zones.

**A delayed report from before a restart.** 2 of the first 300 seeds failed. An owner proposed a checkpoint and restarted.
Its first instructions no longer listed the proposal, so it deleted the files. Then its old report arrived, revived the
proposal and counted as a holder. I had seen that incarnations are unordered, and wrongly dismissed it as equal to a wipe just
after the commit: here the node deletes the files itself, with no disk fault. Holdings now count only in a report that carries
the session id of the controller's last reply to that node. Seeds 1 to 1,000 then passed.

**All envelopes share one CRC.** The two failures printed the same checksum for different catalogs. The CRC of data that
ends in its own CRC is a constant. It still detects damage, but the archive would have taken different content of equal size
for a repeated write. Archive names now carry a 64-bit hash too.

## What real clusters found

- A fail-back aborted running exports about 10 s after the cluster looked healthy. A former owner now keeps its store open
  until its scans end. Delaying the move was the alternative, but the trainer scans all the time.
- 31 concurrent exports kept failing with closed cursors. A partition evicted its oldest cursor beyond 64, which could be a
  running scan's. It now refuses new exports at its limit. Why 31 scans reached 64 cursors was not established.

## Failover time

Three nodes with every role, `bench --rate 40000`, 4 to 8 million predictions, a 32-core VM at a load average of 45. The
figure is the time from the fault until a `flush` on another node returns; one run each, audit passed.

| Fault | Flush returns after | Longest flush during the return | `under_replicated_count` is 0, after the restart or resume |
|---|---|---|---|
| `kill -9` of n1 | 3.4 s | 1.0 s | 13 s |
| Pause of n2 | 1.5 s | 0.3 s | 2 s |
| `kill -9` and wipe of n3 | 2.6 s | 0.6 s | 17 s |

By the logs, opening and replay took at most 1.2 s; the rest came before the controller moved the partitions. Larger states are not measured.

## Placement

A fixed power-of-two count needs 1,024 partitions to keep 150 joiners within 1.3 times the median, and every partition
rewrites its unfilled blocks at each checkpoint. So ranges are arbitrary, and split only when no move helps.

| Path to 150 joiners (planner alone) | Partitions | Busiest over median |
|---|---|---|
| Created at that size | 300 | 1.00 |
| From 3, one joiner at a time | 334 | at most 1.25 at every size |
| From 3, all at once (8 plans) | 234 | 1.00 |

A plan that changes nothing takes 0.5 ms for 148 joiners.

## A zone that returns

On 300 machines, a zone came back empty after 90 s. After 60 s its joiners had become ineligible, and kept their replicas only for lack of a
replacement. The first to report was that replacement, for all of them: at least four of 49 copied over 4 GB against a fair 0.8 GB. Their unfinished moves
then exhausted the limit on concurrent moves, which also covered changes of owner, so ownership had not begun to return after 190 s.

| Option | Verdict |
|---|---|
| Cap a joiner at twice its share | Not built. A zone that loses most of its joiners for good would stay under-replicated until an operator acts |
| Require some seconds of good health from a replacement | Not built. The first to return is also the first to be stable |
| Keep the placement while a zone is down, and until 30 s after its last arrival | Built. Nothing moves, preferred owners included, so the return is the same as after a short outage |
| Cancel a replacement whose former replica returns; move owners to existing replicas without limit | Built, for joiners that return later than that |

The first costs up to 30 s of repair time when a new joiner replaces a dead one, and owners are balanced only by failover while the zone is down.

## A hung disk

The independent check froze one joiner's file system. Its partitions moved away after 15 s, which removed the stores that were stalled, and with them the
problem in its report. They came back 5 s later, for ever, and no checkpoint was committed. A stall is now reported until the stalled store's loop runs again.
