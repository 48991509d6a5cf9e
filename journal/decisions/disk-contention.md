# The latency at 600,000/s, and the disk that three nodes share

**In release 0.4.** The small syncs, the spare files and `--log-dir` hold. Background writers now [yield to the commits](bulk-writes-yield.md). Since these runs, log entries have become [smaller](log-entry-columns.md) and block files are
[no longer merged](join-write-once.md).

## Problem

At 600,000/s the p99 of a second was 17 to 35 ms until about 50 million predictions were stored, and then 100 ms to several seconds.
The suspects were merges, writeback, heap growth and first touches of memory.

All runs are `bench --rate 600000 --seconds 40` on a 32-vCPU EPYC VM with one virtual disk (ext4 without a journal, mounted with `discard`).
A script sampled `/proc/diskstats`, each thread's CPU time, the collector's log and the new files beside each second's p99. Each
benchmark got another VM, on hosts with other tenants.

## The cause: the device has slow episodes

| | Good seconds | Bad seconds |
|---|---|---|
| Written | 600 to 1,100 MB/s | 150 to 750 MB/s |
| Device busy | 35 to 55% | 85 to 100% |
| Flushes | 1,500 a second, 0.1 ms each | 200 to 1,000 a second, 0.3 to 3 ms each |
| Busiest thread of any process | 55% | 30 to 52% |
| Reads from the disk | None | None |

Three nodes need about 700 MB/s: 520 for three copies of the log, and the rest for three copies of the join's files. For 15 to 30 s at a
time the device delivers less than that, so a backlog grows, and afterwards it drains at only 40,000 to 140,000/s. It is not the CPU, and not first touches:
a second run on the same VM, whose memory had been touched, failed in the same second. Pauses stayed at 8 to 40 ms.

**What starts an episode is only partly known.** The first came 85 to 97 s after the start in most runs. At that time all twelve partitions
merge their index runs of a million ids, block files merge, and the log deletes files that it has not needed for 60 s.

| Version, in the order of the runs | Worst second's p99, ms |
|---|---|
| 8af6476 with G1 | 2,654; 1,090 |
| Syncs of 1 MiB, and deleted files truncated by 4 MiB every 10 ms | 4,456; 4,260 |
| That, with no deletions at all (an experiment) | 50 |
| No merges of large block files, spare log files kept, truncation at 24 MiB/s; a very busy host | 4,981 |
| **That, with deleted files overwritten by new ones** | 410; 1,434 in 80 s |
| The same, final runs of 30 s on one VM | Over 5 s, with failures; 317; 1,016 |
| 8af6476 as released, between those | 2,015 |

The run without deletions, and a C program that wrote the same volume for 120 s without deleting (p99 of a commit 3 to 8 ms), pointed at
discards. But both ran on one VM, which may have had a better host, and episodes remain now that discards are down to about 20 MB/s.
The worst episode had no discard at all: the device was fully busy at 80 MB/s for 6 s. One also hit a run at 400,000/s. So the episodes are mostly the host's.
Discards may deepen them, but these runs do not establish that; what the changes below gain for certain is in the next table. **The target is still missed.**

## What background I/O costs a commit

That C program: three writers that each overwrite and sync 680 KiB every 4 ms. Latency is from the tick, over 5 s, on a shared VM. Commas separate runs.

| Beside the commits | p99, ms |
|---|---|
| Nothing | 6.6, 3.7 |
| New files at 200 MB/s, synced every 4 MiB | 15.2 |
| The same, synced every 512 KiB | 9.3 |
| New files at 150 MB/s, **synced every 1 MiB** | 6.7 |
| New files at 200 MB/s with `O_DIRECT` | 8.4 |
| New files at 200 MB/s, synced every 4 MiB and deleted at once | 51 |
| A file of 64 MiB deleted every 0.6 s | 16.0, 12.4 |
| The same, **truncated by 4 MiB at a time** | 3.7, 3.8 |
| The same, by 1 MiB | 5.0, 3.2 |

A deletion blocks the device for about 0.27 ms per MiB. An expiring block file of 256 MiB would therefore stall the log for 70 ms at any rate.

## Choice

- Store files and their copies are synced every 1 MiB, instead of 8 and 4.
- `SpaceReclaimer` renames a deleted file of over 4 MiB to a spare. A copy of a checkpoint's file overwrites a spare if one fits. After 45 s
  an unused one is truncated in steps. Spares take at most an eighth of the free space.
- Block files merge up to 128 MB instead of 256, until their partition is large. At 600,000/s a checkpoint writes 18 to 36 MB, so only some
  runs of twelve fitted the old limit, and merged in bursts of 170 MB/s a node. Such merges now start at about 19 GB a partition, which is 75
  minutes at that rate; no run was that long.
- The log keeps free files up to half of those in use.

## Not built

- **`O_DIRECT` for the log** cut a commit's CPU from about 410 to 280 µs in the C program, and its latency not at all. The shuffle, a replay and a
  repair read the log from the page cache, so it needs a cache of our own, and a failover would read the disk that both survivors commit to.
- **`O_DIRECT` for copies** is as good as syncing every MiB, and would leave a new owner with a cold cache.
- **A smaller log entry** is the remaining lever. One byte for floats that are small integers, binary UUIDs and shorter lengths would give about
  190 B instead of 290, and 530 MB/s in all. That would shorten the backlog, but not end it: 400,000/s writes less and also missed. A node of the last release stops at an unknown kind of
  entry, so it needs a cluster-wide switch first.

## Wrong guesses

- Stepwise truncation alone was expected to end the episodes. At 400 MB/s it did nothing for them.
- First touches of the page cache were the favourite, because they took 5 of 16 cores on a VM whose host takes idle memory back. On the
  benchmark's VMs they cost 0.5 to 1 µs in a VM's first run, and no latency.
- Two runs failed their audit with "scored by a newer version", and a new collector setting was blamed. Every request had become over 10 s old to the
  nodes but not to the client, and each run took 20 s longer, which fits a pause of the VM and a step of its wall clock. The script has logged steps since, and it has not recurred.
- A fourth client thread did not lower the p99.

## A trace of the calls

The stalls at 300,000/s ended when the join's files left the device, so every `pwrite`, `fdatasync`, `rename`, `unlink` and `ftruncate` of three nodes was
timed by a preloaded library, with its thread's CPU time and context switches. The VM had 8 vCPUs and could not keep 220,000/s, so this is not the rate of the report.

| Log fsyncs at 160,000/s, by what overlapped them | Count | Mean, ms | Over 8 ms |
|---|---|---|---|
| No sync, rename or deletion | 13,185 | 1.03 | 16 |
| A sync of the join | 9,688 | 1.35 | 22 |
| A sync of the archive | 1,810 | 1.44 | 3 |
| A deletion by the join | 765 | 1.47 | 0 |
| A truncation by the join; by the archive | 84; 13 | 1.43; 2.73 | 0 |

The longest took 14 ms. In two runs at 220,000/s, with the cores saturated, the means with and without a sync of the join were equal. **So no operation of the join explains a slow fsync here, and the stalls of 20 to 166 ms were not reproduced.**

What the trace does show is that a byte written by the join costs 3 to 4.6 ns of CPU, and a byte of the log 0.33. The log overwrites cached pages. The join's files take
new ones, which this VM's host first has to map: 2.3 µs per authorization at 160,000/s while blocks were being merged.

| Attempt, at 110,000/s | Writing copies, ms of CPU a second | Log fsyncs over 5 ms in 22 s |
|---|---|---|
| None | 116, 98 | 189, 21 |
| Copies of block files leave the page cache after each sync | 56, 61 | 125, 146 |

It saves 0.4 µs and no latency, and a new owner would replay against a cold cache, so it was not kept.

The next guess was that freed pages, which the guest reports to its host, hold up the virtual disk. A probe synced 256 KiB every 2 ms beside each of: nothing; touching 100 MB/s of new
memory; touching and freeing it; writing new files; and writing and evicting them. In two rounds every p99 was 0.8 to 1.5 ms. In the third, four cases in a row had 4.7 to 5.8 ms, two of which
write nothing. So the guess was wrong, and that episode was the host's.

What changed: `node --log-dir` gives the log its own device, and the copies of a checkpoint share one directory sync. A second device was not available, so the option's gain
is known only from the run with the join on tmpfs.
