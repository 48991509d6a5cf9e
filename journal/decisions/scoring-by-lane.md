# Scoring all rows of a batch at once

## Problem

At full size, the network workload's model took 25 µs of a call's 184: 12 for the trees, 10 for the ranks and keys, and the rest for the operands and the sum. The same code takes 9 to 10 µs with warm caches on an
idle core. A batch has 10 to 30 rows there, other threads have evicted the model since the last one, and the machine is busy. The goal was 10 µs, and 3 µs for decoding and encoding. **Both were missed.**

## The roofline

The machine is an EPYC VM with AVX-512 that reports 2.6 GHz. It has no performance counters, so instruction counts come from the JIT compiler's output.

- **Loads.** A row takes 4,000 steps and 500 leaves, which are 8,500 dependent loads. Without the Vector API each is a scalar gather of two loads and a store, measured at about 0.5 ns on a busy machine. That is
  4.3 µs, and about 5 with an estimated 1,300 steps for the ranks.
- **Memory.** The old sequential prefetch brought in a cache line every 2.9 ns in a node, if a batch had 27 rows. By calculation, 12 rows touch about 18,000 lines of trees and bounds, which is 4 µs a row; one row
  touches 4,400, which is 13 µs.

Misses and arithmetic hardly overlap, so the floor for 12 cold rows is about 9 µs, before a key is read. The old step had 12 instructions, and its time halved or doubled with the machine's load.

## Options

The trees alone: 512 synthetic ones of depth 8, in µs a row for 12 rows, on a busy machine. Each row compares variants within one process. "Cold" follows a sweep of 96 MB.

| | Warm: old, variant | Cold: old, variant |
|---|---|---|
| 64-bit nodes that hold a float32 key, so that no rank is needed | 8.8, 11.3 | 13.6, 20.4 |
| 96-bit nodes that hold any key | 7.8, 10.4 | 8.0, 14.6 |
| Two levels in one loop | 7.8, 9.5 | 8.0, 8.5 |
| No shift for the sets, which cannot score them | 8.8, 7.1 | 13.6, 12.5 |
| A gather loop and an arithmetic loop, with the old variable shift | 8.8, 9.6 | 13.6, 16.1 |
| The same with a mask for the sets, which is vectorized; one row at a time | 8.8, 7.7 | 21.1, 19.7 |
| **The same for all rows at once, tree by tree, with no prefetch** | **8.8, 7.6** | **21.1, 17.4** |

The last gains little on full trees, but its loops are long for any model, and the search for ranks and the subtrees can use it too. Those gained most. `Lanes` describes it.

Direct keys were the favourite, since the ranks cost almost as much as the trees. But they make the trees half as large again, and a forest does not know its features' types, so float64 would still need the ranks.

Then, on the whole model:

| Change, by itself | Gain |
|---|---|
| Roots from a vectorized addition instead of a gather, and row offsets by copying | 0 to 5%; kept |
| Features read in the record's order | 0 to 7%; kept |
| Blocks of 512 trees, against 128 | In separate runs, about 20% more against the old code for one row, and the same for 64; kept |
| Touching each record's cache lines first | None when the order of the runs was reversed |
| One scalar loop for fewer than 64, 128 or 256 lanes | None, and up to 17% slower for one row of a small model |
| The last two or three levels stored beside their leaves (commit c2566635) | 5 to 17% for up to 12 cold rows. Up to 15% slower for 64 rows, and 5 to 8% when warm on an idle core. Reverted; try it again if batches get smaller |

Not built: bit masks for the top five levels. By instruction count they would save about 12% at 12 rows, nothing at 4, and no cache miss.

## Result

µs a row, before and after, as the medians of three runs. In brackets is the worst run's ratio. Both builds ran in one JVM, alternating with every batch, and their scores had the same bits. The machine's load
average was 14 to 33. LightGBM 4.7 trained the second and third models on random labels, with categories; they were not used to choose the kernel, but for the smaller changes. `bin/benchmark forest` measures one build.

| Model | Caches | 1 row | 4 | 12 | 27 | 64 |
|---|---|---|---|---|---|---|
| Network workload | Warm | 19.0, 18.5 (1.21) | 15.3, 12.5 (1.01) | 15.0, 10.5 (0.81) | 14.2, 10.1 (0.82) | 15.2, 11.7 (0.91) |
| | After 4 MB | 58.4, 30.9 (1.05) | 33.7, 17.9 (0.91) | 19.5, 14.3 (0.76) | 15.7, 13.0 (0.83) | 15.2, 13.4 (1.02) |
| | After 96 MB | 109, 80 (0.74) | 62.6, 42.0 (0.67) | 35.1, 25.9 (0.76) | 28.1, 20.3 (0.78) | 22.5, 18.1 (0.83) |
| 400 unbalanced trees of up to 127 leaves | Warm | 61.8, 46.5 (0.76) | 40.0, 27.9 (0.70) | 32.4, 20.0 (0.62) | 29.5, 17.2 (0.58) | 30.4, 16.0 (0.53) |
| | After 96 MB | 181, 86 (0.52) | 116, 46 (0.43) | 70.5, 31.7 (0.47) | 54.7, 24.5 (0.46) | 42.1, 19.5 (0.53) |
| 100 trees of 31 leaves, 20% missing | Warm | 8.1, 8.3 (1.07) | 7.2, 5.4 (0.74) | 7.4, 4.7 (0.64) | 7.2, 4.5 (0.63) | 8.0, 5.0 (0.63) |
| | After 4 MB | 7.7, 6.3 (1.43) | 6.7, 4.5 (0.92) | 6.6, 4.0 (0.75) | 6.4, 3.9 (0.68) | 6.4, 3.9 (0.67) |
| | After 96 MB | 42.7, 43.5 (1.02) | 23.9, 17.6 (0.80) | 14.2, 10.7 (0.85) | 11.4, 8.2 (0.82) | 10.1, 6.7 (0.80) |
| Reference workload, 210 trees | Warm | 6.5, 6.7 (1.03) | 5.9, 4.3 (0.75) | 5.6, 3.6 (0.66) | 3.0, 2.4 (0.80) | 2.6, 2.0 (0.78) |
| | After 96 MB | 36.0, 36.9 (1.07) | 16.6, 14.2 (0.87) | 9.9, 8.4 (0.85) | 6.3, 5.1 (0.83) | 4.8, 3.5 (0.81) |

In the quietest run, 12 warm rows of the network workload took 9.7 and 6.3 µs. The ratio was 0.73 with `-XX:UseAVX=2`, 0.85 with vectors of 16 bytes, 0.60 with float64 features, and 0.64 after the JIT compiler had
seen only single rows of a small model (one run each, the last with an earlier variant). No ARM machine was measured.

Three nodes and `bench` on four shared cores, at 3,000/s with 30,000 cards; three alternating runs, all audited. The figures are µs a call, from profiles of 12 s.

| | Before | After |
|---|---|---|
| The model | 38.0, 32.4, 29.5 | 19.8, 20.9, 24.0 |
| Of that, the ranks | 11.5, 9.7, 8.7 | 4.4, 4.3, 5.0 |
| The log entry | 4.5, 4.0, 4.2 | 3.5, 3.9, 3.0 |
| Decoding, unchanged | 3.7, 3.0, 3.4 | 4.2, 3.5, 4.5 |
| `client`, by `bench` | 155, 148, 142 | 134, 134, 136 |

These cores were saturated, so the runs say nothing about latency. At 10,000/s they refused calls with both builds, and completed 8,304 and 7,576 a second before and 6,765 and 5,720 after. The model took 32 and 30 µs
against 21 and 21 for each offered call, but every thread's time for each completed call was higher. Another benchmark shared the cores, which is the likely cause, but that was not shown.

### Costs

- A single row with warm caches gains nothing. For a small model it was up to 25% slower in some runs, which is about 1 µs, and once 43%: a level now starts four loops instead of one.
- A thread that scores 64 rows of a large model holds about 1 MB of lanes.
- A heap's array is padded to a power of two, so it may be twice as large. The padding is never read.

## The log entry

`BatchEntryWriter` read one feature from every record in turn, which follows three references for each value. It now transposes the records first, one after the other. The bytes are the same.

| 202 features; µs a row before and after (worst ratio of three) | 1 row | 4 | 12 | 27 | 64 |
|---|---|---|---|---|---|
| Warm | 9.5, 8.2 (0.88) | 3.6, 3.2 (0.91) | 2.2, 2.0 (0.91) | 2.1, 1.9 (0.89) | 2.1, 1.8 (0.89) |
| After 96 MB | 22.0, 21.3 (1.01) | 8.9, 7.5 (0.96) | 4.5, 3.9 (0.89) | 3.8, 3.2 (0.88) | 3.5, 2.9 (0.83) |

With 20% of the values missing it gained 23% at 12 rows (one run). With the reference workload's 40 features no gain is resolved: 0.6 µs at 12 rows, from 14% faster to 12% slower. Reserving a column's bytes once
gained 0 to 5% by itself. Loops over the mask of present rows, which have no set-up, gained 15% more for sparse columns, and lost 25% for the reference workload's full batches. Finding the range while
converting to integers gained nothing.

## What stands in the way

- **The model.** In a node, the gathers are 60% of its time, and the one of the leaves alone is 12%, so cache misses and scalar loads are the limit. Larger batches divide the misses. Hardware gathers need the Vector API.
- **Decoding** takes about 4 µs, of which 2.5 are 144 floats. The profile had blamed `FeatureIndex.findIndex`, and the guess was that names were mispredicted. They were not: without `-XX:+DebugNonSafepoints`, a
  loop's samples go to its nearest call. With it, the time is spread over the comparison of the prefixes. Comparing a whole message with the previous one might save 1.5 µs, but only while no feature is missing, so
  it was not built.
- **The copy of an append** in `RecordAppender` is 4% of the allocation and 0.2 µs. The log keeps that array, so a pool would need the log to release it.
