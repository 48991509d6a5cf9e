# Roofline of one authorization

## Problem

The target is 12 µs of node CPU per authorization at full rate, and 32 µs at 40,000/s. The first runs on a dedicated 32-vCPU EPYC VM gave
23.4 µs at 216,000/s, which was the highest rate, and 67 µs at 40,000/s. `bench` prints the CPU time by thread; async-profiler on a shared
VM split the threads further.

## Floors

A log entry is about 290 B and a stored row 84 B. The floors are estimates from these unit costs: a copy or checksum at 8 GB/s, a copy
through the page cache or a loopback socket at 3 GB/s, a cache miss at 0.1 µs, 4 instructions a nanosecond. An fsync with its wake-ups
takes 0.2 ms of CPU, and a message with its wake-ups 0.1 ms; both were measured.

| Stage | Work | Floor, µs | Measured at 600,000/s, µs | Threads |
|---|---|---|---|---|
| Parse, encode, reply | One socket read, 40 values in and out | 0.4 | 2.0 | `client` |
| Score | 300 tree steps, 9 hashes, 3 misses | 0.7 | 1.5 | `client` |
| Replicate | 2 sends and 2 receives, each checksummed | 0.55 | 1.3 | `peer-scoring` |
| Append and fsync | 3 writes; 750 fsyncs a second | 0.65 | 0.8 | `log-commit` |
| Shuffle | One read, checksum and copy | 0.2 | 0.9 | `log-read`, `shuffle` |
| Deduplicate, index, labels | 2 misses; 3 page reads on 3%; 3 merges of 8 B | 0.5 | 1.7 | `join-store` |
| Encode blocks | 47 columns in 3 passes | 0.5 | 1.2 | `join-store` |
| Sample | Keys of the edge blocks; 1 row in 16 or fewer | 0.2 | 0.6 | `join-store` |
| Checkpoint | 84 B to 2 replicas, and once more after a merge | 0.4 | 1.55 | `join-files`, `peer` |
| Train | A fixed share of a core | 0.2 | 1.1 | `learner` |
| Control, JIT, collector | | 0.1 | 1.4 | |
| **Total** | | **4.4** | **14.1** | |

The measured column is commit ad4d869, 30 s after the start. Its threads are split by the profile's proportions.

At 40,000/s the fixed costs dominate: 750 fsyncs a second are 3.8 µs, and about 2,500 messages 6.3 µs. With training at 1.5 µs and the 3.9 µs of
work per record, the floor there is about 15 µs.

## The first round of changes

| Change | Its own gain | How it was measured |
|---|---|---|
| Huge pages and a fixed heap on the nodes | 23.4 to 14.3 µs, and 216,000 to 457,000/s | Dedicated VM, flags alone, one run each. The first run was in overload, which inflates it |
| The client's batch interval | Half of the wake-ups on the scoring path at 40,000/s | client-batch-interval.md |
| All trees descend level by level, and risk tables are searched without branches | 1,659, 1,748, 2,070 ns to 1,410, 1,425, 1,526 ns | Loop over 100 full trees and 40 inputs, shared VM |
| A record's features are written and read with a local offset | Encoding 202, 209, 239 ns to 169, 170, 171; decoding 179, 180, 189 to 107, 108, 113 | The same loop |
| A soft heap limit for the load generator, and float columns as packed bytes | The client's CPU from 9.1 to 7.5 µs; it had been 24.5 in overload | Dedicated VM, one run each, not apart |
| One copy of log data per read, indexed by the reading thread | `log-read` and `shuffle` from 0.92 to 0.67 µs | Threads at 600,000/s, ad4d869 against 1b1a294, one run each |
| Checkpoints after 128 MiB instead of 64 | `join-files` from 1.08 to 0.53 µs | The same. It doubles the longest replay above 220,000/s |
| Float columns transposed once per batch | `client` from 3.53 to 3.39 µs, which is within the noise | The same |
| The last block's header is kept for the next look-up | Not measured apart. Hedged duplicates were a sixth of the time to apply; `join-store` fell from 3.5 to 2.5 µs with all of these | The same |
| Labels wait for any stream's next commit | `log-commit` from 3.46 to 3.05 µs | Threads at 40,000/s, one run each |
| Two client threads instead of five, polled once a millisecond when busy | `client` from 57 to 46 µs over HTTP at 40,000/s | One run each, not apart from huge pages, faster scoring and the change of collector |

The later runs also had a longer warm-up, which by itself lowers the compiler's and the learner's share. Together: 14.1 to 11.1 µs with G1,
2.5 times the floor.

## The second round

The default collector had become Shenandoah, at 15.9 µs and 44.8 at 40,000/s. It is G1 again (garbage-collector.md), which is most of the
gain. A dedicated VM was too scarce to time each change apart, so most rows are profiles of `bench` on a shared VM, one run each, whose totals vary
by a fifth between runs. They are stated beside a frame that the change did not touch.

| Change | Its own gain | How it was measured |
|---|---|---|
| Training and activity cursors skip tiles by their cached extents | Scans from 1.94 to 1.20 µs, while `log-commit` rose from 4.7 to 5.9 | Profile at 40,000/s and 4 million pending. With 20 million pending they take 1.6 |
| The shuffle splits entries in the reader's buffer | `log-read` and `shuffle` from 0.64 to 0.59 µs, and 870 B less garbage | Threads at 600,000/s, dedicated VMs |
| Labels linger 4 ms while predictions flow | Within the noise: `peer` from 2.64 to 2.48 µs. 1.5 µs were expected | Threads at 40,000/s |
| A batch's merchant buckets are prefetched | Look-ups from 0.50 to 0.33 of the time of the tree walk, prefetch included: about 0.1 µs | Profile at 200,000/s |
| Strings of up to 16 bytes are copied as two words | Encoding from 148, 142, 142 ns to 135, 196, 124 | Loop over reference records; the 196 shared its core |
| An append of over 32 KiB is a chunk by itself | One copy and 290 B of garbage less; not timed | Allocation profile |
| Four histograms in one pass | From 0.58 to 0.34 µs | Profile at 40,000/s; the learner changed in between |
| Less inlining (jit-compilers.md) | C2 from 5.6 to 3.9 µs | Threads at 40,000/s, with `FreqInlineSize=100` |
| Small syncs, and reuse of deleted files | Latency, not CPU | disk-contention.md |

Together, on one dedicated VM: 10.6 and 11.6 µs at 600,000/s (17.4 in a run whose disk stalled), against 12.9 in one run of 8af6476; and 30.7, 45.0 and 32.1 µs at
40,000/s, against 40.9. That is 2.5 times the floor at full rate, and twice at 40,000/s.

**At full rate the changes in this table gained nothing net.** 8af6476 with G1 took 13.1 and 10.3 µs. The small young generation, less inlining and the more
frequent syncs, all chosen for latency or for low rates, probably cost what the changes saved.

## The largest gaps that remain

- **Wake-ups at 40,000/s.** A batch passes about 20 of them on three nodes, and `peer-scoring`, `log-commit` and `peer` together take a third of the CPU. A
  longer batch interval would cut that in proportion, but the p99 is already at its target of 10 ms.
- **Two cuts a second** instead of four saved about 1.3 µs at 40,000/s (one run each, scaled by `log-commit`). **Checkpoints every 24 s** instead of 12 would save an
  estimated 1.1. Both lengthen a failover, and the first adds to the model's age, so neither was adopted.
- **The join's files at 40,000/s**: about ten small files a checkpoint, each created, synced and copied twice, and a tail that encodes its rows again. One file for all would save about 1.5 µs.
- **Parsing** takes 0.8 µs and 800 B of garbage through protobuf's objects. Reading the columns in place would halve that.
- **Scoring** takes 1.0 µs, a row at a time. Comparing a whole column with each split would vectorize, but needs the incubating Vector API and a second path for small batches.
- **Five clock readings a row** take 0.2 µs. One per batch would do.
- **The log entry** has 290 B where 190 would do (disk-contention.md). That is the limit on the rate, and a third of the copying.

## What failed, and wrong guesses

- **The largest cost was no code of ours.** The leads were copies in the shuffle and in CBOR, which together are about 1 µs. Page faults
  on a heap that grew and shrank were spread over every allocating frame, and no line of the profile showed them.
- **Bit masks instead of tree walks** (one bit per leaf, an AND per input) execute half the instructions and were slower: 1,732, 1,799, 2,000 ns
  against 1,335, 1,414, 1,674. Finding 40 bins is 40 binary searches, each a chain of dependent loads. It was not kept.
- **Level-by-level scoring** was expected to halve the time. It gained a fifth: bounds checks and computing the keys remain.
- **Generational Shenandoah** took 17.2 µs against G1's 14.1 at 600,000/s, with the same p99 (one run each; its host was more contended).
- **Running four variants at once** to save time overloaded the machine and doubled their CPU figures. They need separate runs.
- **Profiles on the shared VM** were taken at load averages of 50 to 400. Their proportions held on the dedicated one; their totals did not.
- **Complete subtrees of three levels**, walked one tree at a time without branches, were slower than level by level: 756 and 712 ns against 620, on a trained
  forest. The dependent loads fill the scheduler before the next tree starts. Level by level in that layout gave 605. Neither was kept.
- **Hash maps for the risk tables** gained 20 ns in a loop and nothing in a node, where they miss the cache instead.
- **A fast path for floats that are integers**, and branch-free word masks, took the block encoder from 398 and 410 ns a row to 391 and 397. The same code takes 800 in a node,
  so its cost there is the cache and the core's other thread, not instructions.
- **Lower compile thresholds**, to finish compiling before the measurement, left C2 at 3.8 µs.
