# The commit path

## Problem

With a peer round trip R of 2 ms and an fsync F of 1 ms, the median was 2.2 ms above that of a bare quorum probe, and the p99 was twice the probe's. The position's fsync had already left the reply path.
What a call still waited for:

| Wait | Before | Now |
|---|---|---|
| The next poll, on average | 2 ms | 1.5 ms |
| From the poll to the batch, which had a timer of its own | 0.8 ms, and 4 ms after a late poll | The scoring time |
| The commit of the local batch, which started alone after 1 ms | Up to F | None |
| R and F | 3 ms | 3 ms |

## Design

- **The last producer releases the batch** (`BatchPacer`). The `client` threads poll at the tick, and each reports when its requests are appended: with aggregates, after their round of calls. The timer remains
  for a thread that is over 1 ms late. Polls between ticks are gone, since they only served to meet the timer.
- **An append names its slack** (`CommitScheduler`). The local batch has the lowest recent acknowledgement time of a peer, and a peer's batch a quarter of that. One rule then lets the local batch wait for
  the peers', and lets the batches of a zone at 60 ms join the others' commits.
- **Appends are not copied on the heap** (`ByteSlices`). A chunk lists the producers' arrays, and on a replica it points into the network's buffers until its commit ends. So the write-ahead log must drop
  the queued rest of an append that has failed.

## Measurements

`python3 -m checks.commit_latency --rate 8000 --speed 10 --warmup-seconds 35 --rounds 2`, with three nodes and the driver on 4 vCPUs of a busy EPYC VM. Three alternating, audited runs against commit 4ee20148. Each figure is the
median over the seconds, in ms. These cores do not hold 40,000/s, and at 12,000/s with a fast clock the old commit had a p99 of 56 to 174 ms. The newer commit also has faster `client` threads and another driver.

| R, F | Before: p50 | p99 | Syncs/s | Now: p50 | p99 | Syncs/s | Probe, one run |
|---|---|---|---|---|---|---|---|
| 0, 0.3 | 4.4, 4.7, 4.5 | 9.8, 12.2, 9.6 | 890 | 3.5, 3.3, 3.4 | 8.4, 7.3, 6.7 | 1,160 | 2.2; about 4 |
| 2, 1 | 7.8, 7.4, 7.4 | 17.9, 13.6, 13.6 | 1,580 | 6.3, 5.9, 6.0 | 11.4, 8.6, 10.5 | 1,150 | 5.2; 6.6 |
| The same, third zone at 60 | 8.8, 8.6, 8.4 | 69, 68, 67 | 1,870 | 6.3, 5.9, 5.8 | 11.5, 10.3, 9.7 | 1,220 | |

The changes were not switched one by one. The tick accounts for 0.4 to 0.5 ms of the median, by the next table. The distant zone's p99 is the [clients' part](hedge-delay.md).

### The tick

One run each. The first two columns are `bin/benchmark log` at 40,000/s on a real disk; the others are the experiment's p50 and p99.

| Tick, ms | `peer-scoring` + `log-commit`, µs a call | p50, ms | R 2, F 1 | R 2, F 4 |
|---|---|---|---|---|
| 2 | 15.2 | 1.9 | 6.0; 14.7 | 10.5; 16.7 |
| **3** | 10.8 | 2.4 | 6.0; 10.5 | 10.6; 15.0 |
| 4 | 7.5 | 2.8 | | |
| 6 | | | 7.9; 12.4 | 11.6; 17.9 |

**The tick does not adapt**, beyond being off under light load. The guess was that a disk slower than the tick needs a longer one. It does not: commits then take several ticks each, and 6 ms was slower.
A shorter tick at a long round trip gained nothing on these cores, which it loaded further; idle cores were not tried. A saturated thread polls less often by itself.

### The log's limit

`bin/benchmark log` on the same 4 vCPUs, one run each. Allocation is that of the commit path's threads.

| Records a second | Both threads, µs | Allocated, B | p50; p99, ms |
|---|---|---|---|
| 40,000 single calls of 270 B | 10.8 | 280 | 2.4; 4.1 |
| 400,000 | 1.9 | 32 | 3.0; 5.8 |
| 600,000 in batches | 1.6 | 28 | 3.5; 6.7 |
| 1,200,000 in batches: 1 GB/s on one disk | 1.2 | 27 | 4.7; 188 |
| 80,000 of 1,000 B | 9.1 | 155 | 3.1; 5.8 |
| 400,000 of 1,000 B, on tmpfs | 3.8 | 76 | 3.4; 10.0 |

## What stands in the way

- **A tick costs a node about 440 µs and 11 KB, whatever it carries.** The CPU time of a tick is what it was, so the shorter tick costs about a quarter more without delay, and about the same at R = 2 ms, where it saves commits.
  A tick has 3.2 returns from epoll, 4 sends, 4 receives, 4 futex calls and the fsync. The kernel has 59% of a profile, and the rest is flat: the position's write to tmpfs takes 5%, and no allocation site has over 4% of the bytes.
  The floor is about 215 µs: 113 measured for the write and fsync, and an estimated 100 for the sockets and wake-ups. That is 5.4 µs a call at 40,000/s, so 6 µs needs a longer tick, and a median of 3.5 ms a shorter one.
- **A kill, with one core a node** (`--fault kill --node-cpus 0 1 2 --bench-cpus 3`, 5,000/s, two runs): 1,161 and 644 late requests, and a p99 of 36 to 102 ms in the first two seconds. The return had one second at 26 ms in one run, and no late one in the other.
  From 1.4 s after the kill, the takeover of the join's partitions and the compiler fill the core, and `peer-scoring` is runnable but waiting for a quarter to a third of the time. The first late second has idle time on the nodes, and is not explained.
