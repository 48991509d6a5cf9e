# The latency at 600,000/s, and the disk that three nodes share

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
