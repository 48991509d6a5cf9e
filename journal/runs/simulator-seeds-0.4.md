# New simulator seeds for 0.4.0

The release asks for 20,000 new seeds. A model ran them and read the failures, on the idle time of a shared machine of 32 cores, while the code was still changing.
Each seed ran once, on the commit that the table names.

## Counts

| Commit | General | Aggregates | Configuration | Replacement | Erasure | All | Failed |
|---|---|---|---|---|---|---|---|
| cbe974b5 | 83 | 83 | 83 | 83 | 83 | 415 | 0 |
| 02a40978 | 481 | 480 | 480 | 480 | 480 | 2,401 | 2 |
| e5f5036a | 590 | 591 | 591 | 591 | 590 | 2,953 | 2 |
| 3a79b8b1 | 513 | 513 | 513 | 512 | 513 | 2,564 | 0 |
| f8ab4665 | 70 | 69 | 69 | 70 | 70 | 348 | 0 |
| 868375b8 | 44 | 44 | 44 | 44 | 44 | 220 | 0 |
| e689d0ee | 239 | 240 | 240 | 240 | 239 | 1,198 | 0 |
| 2679712a | 1,575 | 1,575 | 1,574 | 1,574 | 1,575 | 7,873 | 0 |
| b7083559 | 339 | 339 | 339 | 339 | 339 | 1,695 | 0 |
| 5ae742e9 | 598 | 594 | 596 | 595 | 592 | 2,975 | 0 |
| Total | 4,532 | 4,528 | 4,529 | 4,528 | 4,525 | 22,642 | 4 |

The five ranges took turns, from 3,850,000, 4,850,000, 5,850,000 and 6,850,000. The general one took turns between 950,000, 1,850,000 (cold storage) and 2,850,000 (aliases).
The first 10 seeds were killed before they ended, and are not counted. The table has every other seed that had ended when it was written.

## Failures

| Seeds | Commit | Fault of | Cause | Test that failed before the fix |
|---|---|---|---|---|
| 6850735 | e5f5036a | The product | [Nodes that had missed an erasure exported its rows](../bugs/0.4.0/erasure-13-stale-nodes-export-erased-rows.md) | `ErasureTest.aNodeThatMissedAnErasureDoesNotExportItsRowsAsOfAnEarlierCut` |
| 6850250, 4850498 | 02a40978 | The simulator | A command takes 4 s while a live scorer cannot store it, and the simulated operator gave each attempt 2 s. Beside a permanently hung disk, a source was added but never started, so no window closed and no first model came. A retry now gets 5 s | `SimulatedOperatorTest` |
| 6850939 | e5f5036a | The oracle | With a retention of 20 s, a cardholder's records expired 5 s before the job's scan. The job rightly matched nothing, the client wrote the ids again, and the check demanded that they be absent. It now omits an unmatched id that may have expired | None: the seed passed on its commit with the new check |

The first guess for 6850250 was a stalled watermark. The cuts showed current watermarks, and two partitions that had never sent one.

The first two commits predate the fixes of lease-1 and log-start-1, and none of their 2,816 seeds showed either. So one passing run of this size says little about a fault that rare.

## A gap in the audit

The auditor skips the aggregates, the watermarks' deadlines and the count of held labels if a second client may have written, as in every erasure seed. That client has keys of its own, so from
3a79b8b1 on these seeds get a second audit, which does not see its ids. The earlier erasure seeds lack those checks.

## The cost of a seed

A seed takes 3.4 s of one core in a warm JVM. A permanent fault about triples the simulated time, and the cost with it.

No simple change makes it much cheaper. In a profile of about 20 seeds, CBOR took 23% of the samples, the audit with its reads 15%, and training 7%. No method of the project or the testkit took over 1.5% by itself.
Skipping the encoding would leave the messages' formats and sizes untested.

The compiler costs as much as the first 24 seeds, so one long-lived JVM with 32 threads and a heap of 16 GiB ran them. These are single runs of 24 seeds in a new JVM, on a loaded machine:

| JVM options | Cores | CPU time |
|---|---|---|
| The parallel collector, as in `bin/simulate` | 1 | 278 s |
| The serial collector, huge pages and compact headers | 3 | 276 s, of which 136 s in the seeds' thread |
| The serial collector, and only the C1 compiler | 1 | 269 s. A seed takes about twice as long as after the warm-up of C2 |
| The same, with huge pages and compact headers | 1 | 227 s |

None was adopted: the gain is small, and only in runs of a few dozen seeds.
