# What the join, the controller and the learner cost at 40,000/s

## Problem

At 40,000/s the threads beside the scoring path took about 19 of the 50 µs of an authorization. The review expected
6 to 8 µs from fewer files, messages and checkpoints.

All runs are `bench` with three nodes and the client on one 8-vCPU VM, whose threads cost about 1.5 times what they do on the 32-vCPU one.
Profiles are async-profiler's, 12 s each.

## Where it goes

| Thread | µs | Parts |
|---|---|---|
| `join-store` | 5.4 | Encoding blocks 28% (a fifth of it the tail), activity counts 14%, training scans 14%, labels 12%, duplicate checks 10% |
| `learner` | 4.3 | Fits 61%, applying changes 18%, the gate 8%. No method has over 11% |
| `peer` | 2.4 | Wake-ups 40%, sends 30% |
| `join-files` | 2.1 | Writing pieces 49%, mostly the kernel's new pages; committing files 16% |
| `controller` | 1.2 | No frame has over 13%; CBOR has 19% |
| `ForkJoinPool` | 1.2 | The HTTP calls that append labels and watermarks. It is not the join's |
| `log-read` | 1.0 | Copying 43% |

The nodes exchange about 1,800 requests a second. Of these, 1,610 are appends to the log, 41 are pieces of the join's files (10 MB/s), 27 heartbeats,
20 model polls, 17 joiners' reports, 13 pieces of trainer checkpoints (6 MB/s), 8 log polls and 5 scans. The shuffle sends none, since each joiner reads its own log.
So the per-cut messages are 3% of all, and most of the "fixed" cost is work per byte on cold caches.

## Changes

| Change | Its own gain | How it was measured |
|---|---|---|
| The activity counts use each tile's cached event times. Every cut had read and visited about 60 tiles at the frontiers again | From 14% to 5% of `join-store`: 0.5 µs. It takes 1 MiB a partition | One profile each. The store benchmark, whose rows arrive in one stream, shows 0.06 against 0.05 µs |
| The log's reader skips the frames of other streams. It had copied each range of the file once per stream | About 5% of `log-read`, or 0.05 µs, where a third was expected. The other streams' bytes were probably in the CPU's cache | The table below, scaled by `log-commit` |
| File pieces, scan pages and the shuffle's parts are packed messages | Removes the largest allocation sites of `join-files` and `archive`. CPU was not measured apart | Allocation profile at 150,000/s |
| The copies of a checkpoint share a directory sync | With it, `join-files` took 1.75 µs against 2.13; a directory sync is 0.14 ms of CPU, so its own share is about 0.05 µs | One profile each, and traced calls |
| The learner sorts with direct comparators, sorts its sample once per fit, and the gate loops without streams | About 5% of `learner` by the profile's frames: 0.2 µs. The thread's total varies between 2.8 and 5.9 with the fits in the window | One profile each |

Alternating runs, in µs; `log-commit` was not changed, and shows the host's speed. Both builds had the packed messages, and other changes to the scoring path lie between them.

| Run | Build | `join-store` | `join-files` | `log-read` | `learner` | `log-commit` |
|---|---|---|---|---|---|---|
| 200 HTTP gateways, 4 million pending | Before | 5.58, 5.56, 6.10 | 2.14, 2.64, 2.62 | 1.05, 1.21, 1.26 | 5.18, 5.92, 3.44 | 5.30, 5.99, 6.40 |
| | After, without the reader's change and with the first two failed attempts | 4.61, 5.86, 5.89 | 1.51, 2.37, 2.63 | 1.15, 1.25, 1.29 | 2.77, 3.58, 6.06 | 5.87, 6.38, 7.12 |
| Batches, 2.4 million pending | Before | 5.63, 5.67, 4.87 | 3.06, 3.01, 1.84 | 1.28, 1.18, 1.04 | 4.26, 4.73, 10.01 | 7.03, 6.28, 5.92 |
| | After | 5.33, 5.13, 4.99 | 2.88, 2.77, 2.05 | 1.12, 1.05, 1.00 | 3.17, 8.23, 3.00 | 6.55, 5.97, 5.77 |

Scaled by `log-commit`, `join-store` fell by 14% in the first series and not at all in the second. Together the changes gain under 1 µs, which three runs on this host do not resolve.

**The review's 6 to 8 µs were not found.** What remains is fewer cuts, checkpoints or fits, each of which a promise bounds, and one file per checkpoint, which could save
at most the 16% of `join-files` that commits files and part of `peer`. The shuffle still allocates each entry once, 290 B.

## What failed

- **Gathering a dictionary's words before probing**, so that their cache misses overlap: 6% of `join-store` before, 7% after. The time moved into the gather.
- **Prefetching the held and movable indexes** for each batch: the probes fell from 5.3% to 1.1%, and the prefetch took the same. In the store benchmark, `apply` over
  the unchanged `training` was 4.3, 4.3 and 4.7 with it, and 4.1, 4.2 and 4.3 without.
- **Merging block files later** would halve the join's writes in a run of a minute. It was not built: over a real retention every row is still merged as often.
- **Fewer trainer checkpoints** would save a third of the copied bytes. They are due every 1/64 of `retention`, which is 7 s only at the benchmark's clock.

## A fault that this exposed

The shared directory sync shifted the timing of `leavesAHungDiskUntilItAnswers`, and it failed. It looked like a race in the test, and was not.
The monitor remembered only the stores that had been stalled for 15 s. A second store loop had hung later, and was still blocked when the first answered,
so the node got its partitions back and stopped the join for 15 s more. The monitor now waits for all of them.

## One partition, on releases 0.1.0 and 0.2.0

One partition on real files, on a 32-core EPYC VM that ran several of these at once, all data in the page cache. CPU is the
calling thread's user and system time, without the garbage collector, while all five windows are closing. It covers applying,
encoding, indexing, merging, checkpoints and the trainer's reads. Label delays are log-uniform from 1 minute to 45 days.

```sh
LABELJOIN_JAVA_OPTIONS=-Xmx512m bin/benchmark store "$(mktemp -d)" 12000000 3 reference
```

| 12 million reference records, three runs | Labels on 3% | Labels on 10% |
|---|---|---|
| CPU per prediction | 2.5 to 2.6 µs | 3.6 to 3.8 µs |
| Disk per prediction (78.1 B of blocks, 8.5 B of index, the rest labels) | 87.4 B | 89.4 B |
| Garbage per prediction | 230 B | 400 B |
| Longest call, CPU time | 25 ms | 32 ms |
| Look-up by id | 49 to 64 µs | 62 to 70 µs |
| One example or change, read in bulk | 0.4 to 0.7 µs | 0.5 to 0.7 µs |
| A cut with no entries | 2.3 to 3.0 µs | 1.7 to 3.0 µs |

With `slim` records (no features, so that the state fits a small disk) and labels on 3%:

| Predictions in the partition | CPU per prediction | Heap after a collection | Files | Opening, CPU time |
|---|---|---|---|---|
| 10 million (three runs) | 1.0 to 1.2 µs | 16 MB | 44 | 0.12 to 0.18 s |
| 100 million (one run) | 1.7 µs | 23 MB | 49 | 0.15 s |
| 320 million (one run) | 1.9 µs | 37 MB | 69 | 0.13 s |

The heap grows by 0.07 B per prediction, filters included. Ten million held labels (`held`, with `-Xmx128m`) take 4.7 µs and 85 B of
disk each, and 26 MB of heap in all.

## After blocks were written once

The target was 5 µs for all of the join's threads at 40,000/s, and 4 at high rates. **Both are missed.** Three nodes and the client shared 4 vCPUs of a loaded EPYC VM.

| Change | Its own gain | How it was measured |
|---|---|---|
| [No merges of block files, and a smaller tail](join-write-once.md) | Merging from 0.41 to 0.21 µs; half of the bytes that replicas copy | Store benchmark, three runs |
| [Cheaper encoding and splitting](join-block-encoding.md) | 0.12 µs with 40 features, and 0.8 with 200 | Loops |
| A claim reads the id's earlier uses only for a label that precedes the payment | It had been 3.5% of the join's threads, or 0.17 µs | Profile at 100,000/s |
| A 4 KB filter before a small index buffer | The probes of held and movable labels from 150 ms to under 125 in 14 s, which is within the noise | One profile each |
| `PooledBytes` for file pieces and split entries, and one buffer for a store's pages | They were 57% of the join's 1,900 B of garbage a prediction. `join-files` and `log-read` fell from 343 MB to 31 MB in 10 s | Allocation profiles at 40,000/s; the second overlapped the end of the load |
| Ids and dictionaries are decoded a miniblock at a time | An exported example from 0.62, 0.59, 0.54 µs to 0.60, 0.49, 0.51 | Store benchmark |

Together, `bin/benchmark store DIRECTORY 6000000 3 reference` with `-DcheckpointRowCount=28000` took 3.02, 2.78 and 2.86 µs before, and 2.38, 2.20 and 2.21 after, side by side.

**`bench` does not show that gain.** Alternating audited runs of 30 s with batches, as the sum of `join-store`, `join-files` and `log-read`. The later build had other changes too.

| | Before, µs | After, µs | Join writes before, B | After, B |
|---|---|---|---|---|
| 40,000/s, 2.4 million pending | 6.1, 7.1, 6.9 | 5.9, 7.8, 7.7 | 457, 421, 450 | 371, 393, 403 |
| 20,000/s, 200 features | 21.3, 24.8, 20.9 | 20.8, 25.3 | 1,497, 1,430, 1,588 | 1,110, 1,128 |

At these runs' clock a block file ends every 5 s, so there were hardly any merges to save. And in a profile of the later build with 200 features, the trainer's daily feature profile, which this clock makes continuous, was 30% of
`join-store`; in the earlier build's it did not appear. Applying and checkpoints took 7.5 µs before and 5.7 after in those two profiles.

### What stands in the way now

A profile at 100,000/s, before the changes to claims, gathering and decoding, had 4.9 µs without `peer`. No part has more than a sixth:

| Part | µs | Floor, from [the roofline](../runs/roofline.md) |
|---|---|---|
| Reading the log on three nodes; splitting it | 0.35; 0.5 | 0.2 |
| Encoding and writing blocks | 0.75 | 0.5 |
| Duplicate and held-label probes; labels and claims; index merges | 0.35; 0.6; 0.4 | 0.5 |
| Training scans | 0.5 | 0.2 |
| Copying checkpoints; scrubbing | 0.65; 0.15 | 0.4 |
| Cuts, reports and the rest | 0.65 | |

At 40,000/s the costs per second add about 3 µs: the scrubber's 16 MB/s on each node, about ten files for each of 12 checkpoints in 9 s, and code that runs too rarely to stay in a cache. The one
large lever is the checkpoint interval. At 30 s instead of 12 it might save 0.6 µs, and would lengthen the replay of a failover by as much as 2.5 times. It was not tried.
