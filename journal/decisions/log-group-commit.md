# Group commit of the log

**In release 0.4.** Writers are still aligned to a tick. It is now 3 ms, includes the polling of sockets ([one-tick.md](one-tick.md)), and ends when the last thread has scored
([commit-path.md](commit-path.md)).

## Problem

The whole pipeline may use 32 µs of CPU per authorization at 40,000/s, with a p99 under 10 ms. The first log used 34 to 39 µs by
itself. It lingered 2 ms at the writer, and again 2 ms between commits.

Per-thread figures showed why. At 600,000/s the same threads used only 1.2 times the CPU of 40,000/s, for 15 times the bytes. The
cost was per batch: about 20,000 thread wake-ups a second over three nodes, at 55 to 80 µs each, including what they ran.

All figures are from `LogBenchmark` ([below](#the-log-alone-on-release-020)): three nodes in one process on a 32-core EPYC VM, 40,000/s.

## Options

First series, on a machine with a load average of 20 to 80. CPU is inflated and the p99 is mostly noise. One figure per run.

| Version | CPU per record, µs | p99, ms |
|---|---|---|
| No linger | 95 | 5.9 |
| Writer 2 ms, commits unpaced | 40 | 6.0 |
| Writer 2 ms, commits at least 2 ms apart (commit 0218652) | 39, 36, 34 | 8.1, 5.8, 9.9 |
| The same at 3 ms and 3 ms | 26 | 11.4 |
| Writers aligned to 4 ms wall-clock ticks; a commit waits up to 1 ms | 25, 25, 25 | 12.6, 10.9, 39.7 |
| That, with the log's loop on the socket thread | 21, 18 | 10.2, 11.3 |

Second series, the final code on an otherwise idle VM, three rounds of all rows. The host was contended in the first round.

| Linger | Commit wait | CPU per record, µs | p50, ms | p99, ms |
|---|---|---|---|---|
| 0 | 0 | 53.9, 76.4, 77.1 | 3.7, 1.0, 0.9 | 21.5, 4.0, 1.9 |
| 2 ms | 1 ms | 21.6, 23.6, 18.7 | 2.0, 2.1, 1.8 | 3.8, 4.3, 3.2 |
| 4 ms | 0 | 19.2, 18.5, 15.5 | 3.7, 3.4, 3.1 | 10.0, 5.8, 5.3 |
| **4 ms** | **1 ms** | **17.9, 12.9, 12.0** | 4.0, 3.1, 3.0 | 7.9, 5.5, 5.3 |
| 6 ms | 1 ms | 14.0, 13.3, 12.5 | 4.5, 4.2, 4.2 | 8.3, 7.4, 7.4 |

## What each change gained

- **Aligned ticks** replace two lingers in series by one. At the same 4 ms bound they halve the batches: from 34 to 39 µs to 25.
- **Waiting for the batches that are due**, by itself: 1.3 to 5.6 µs, with no cost in p99. Without it the local batch starts a
  commit alone, and the two remote ones need a second.
- **One thread for the sockets and the protocol**, by itself: from 25 µs to 18 to 21. Wake-ups of those threads fell from about
  9,300 to 3,400 a second.
- 6 ms gained nothing in two rounds of three and cost 2 ms, so the default is 4 ms. `LogLimits.Pacing` holds both values.

## Wrong guesses

- Pacing the commits without aligning the writers gained nothing measurable (40 against 39 µs), and added 1.3 ms to the median.
- A CPU-time profile put half of the log thread in CBOR decoding. That cannot be copying, given the figure for 15 times the bytes.
  It is probably the wake-up, charged to the first frames after it. The format stayed.
- "Busy" first meant a byte rate. That would make one sequential client wait for a tick on each call, with nothing to merge. It now
  means that calls overlap.
- One request per chunk let a slow member collect 256 replies and release them at once, which the simulator showed as 24 to 36 ms
  stalls of the other members' appends. A link now has 16 requests in flight, and a slow member gets larger ones.

## Not measured

Separate machines, where the remote batches arrive a one-way delay after the local one: the 1 ms wait is probably too short for a
3 ms round trip. The policy was chosen on the log alone, and not under the whole pipeline.

## The log alone, on release 0.2.0

The log alone: three nodes in one process, on one 32-core EPYC VM with one disk and loopback sockets, and 270-byte records. CPU is
the sum over all three copies, polls and one read of each record. It excludes the generator's thread, which queues the calls.
Ranges are of three 6 s runs.

| Rate | Records per call | CPU per record | p50 | p99 |
|---|---|---|---|---|
| 40,000/s | 1 | 18.3 to 19.5 µs | 3.3 to 3.4 ms | 5.7 to 6.2 ms |
| 600,000/s | 64 | 2.3 to 2.5 µs | 4.5 to 4.8 ms | 10.4 to 11.0 ms |

```sh
LABELJOIN_JAVA_OPTIONS=-Xmx3g bin/benchmark log "$(mktemp -d)" --seconds 6 --rate 600000 --records-per-call 64
```
