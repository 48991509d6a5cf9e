# Id index: an ordered hash table on disk, with filters that are never stored

**In release 0.4.** The tables and their filters hold. Those that have left the dedupe window now move into [three levels](join-index-levels.md).

## Problem

Every record must be checked against the dedupe window without a read, and every label must find its row among hundreds of millions.
Memory beyond the dedupe window is limited to 0.1 B per prediction, and opening a checkpoint must not depend on its size.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Sorted run with fence pointers in memory | They must be loaded before the first look-up |
| Sorted run with interpolation search | The position is off by about the square root of the count: 40 KB at 100 million, so several reads |
| **Sorted run with 5% of the cells empty, each entry at or just after its interpolated cell** | Chosen: 8.45 B per entry, usually one read, nothing in memory, and merges are sequential |

Hash and row id share 8 bytes. The row id takes what the run's range needs and the hash keeps the rest, so a merge drops hash bits.
A false match costs one read, since every match is confirmed on the full id.

Filters are not written, which saves 1.5 B per prediction and a format. A run that is probed often rebuilds its filter, a piece per
probe. The same rule serves failover and a load of old history, and frees the filters afterwards.

## Labels that a later prediction may take

A reused id takes the earlier use's labels that are dated after it, and a live prediction may cost no read. The first plan was a marker
in the id index, whose run's time range would grow to cover the label's delay. While history loads, that would make every run of the
last 45 days need a filter. The markers have a small index of their own instead: 0.07 B per prediction with labels on 3%.

## Speed

Thread CPU time of `apply` per prediction, 32 million rows without features, three runs side by side on a loaded machine:

| Version | Runs (µs) |
|---|---|
| 12 bits per key in every filter | 1.14, 1.15, 1.25 |
| 22 bits in runs under a million entries, which are most of those probed | 1.11, 1.12, 1.17 |
| Also touch the buffer and the filters for 64 entries before applying them | 0.90, 0.91, 0.96 |

The extra bits gained about 0.04 µs, near the noise. Overlapping the cache misses gained 0.2 µs.

What still grows with the state is the label: it probes each unfiltered run that is newer than its row, and each annotation run that
covers the row. Both counts are logarithmic until runs reach their largest size. Reading through a memory map instead of `pread`
would cut the cost of each probe, but `Disk` has no such call.

The cost is therefore not flat, which was the target. With featureless rows the whole join took 1.02, 1.05 and 1.19 µs at 10 million
rows, 1.70 at 100 million and 1.86 at 320 million. At 100 million, before the last two changes, index reads were the largest system
cost and filter misses the largest user cost.

## Failover with a real dedupe window

A cluster failed over in 2 s with a billion predictions, but that says little: at speed 5,000 a day is 17 s, and a partition's window held
40,000 ids. On the wall clock at 40,000/s it holds 72 million, in runs that a replica has never read.

So one partition was filled with 90 million featureless rows at 833 a second of event time (7 runs, 761 MB), evicted from the page cache,
opened, and given the log of the following seconds. A failover replays up to 14 s. Wall time from before the opening, on a loaded VM whose
disk takes about 0.1 ms a read:

| Version | Runs | 7 s of log | 14 s | 60 s |
|---|---|---|---|---|
| A filter starts after one probe per 512 entries, and grows by 2,048 a probe | 6 | 2.5 to 3.4 s | 3.8 to 8.0 s | 7.7 to 12.5 s |
| Only larger steps, of 16,384 | 1 | 2.5 s | 3.8 s | 7.4 s |
| Only starting at once, for runs within the window | 1 | 2.4 s | 3.1 s | 4.4 s |
| **Both** | 3 | 1.6 to 1.8 s | 1.6 to 1.9 s | 1.7 to 2.0 s |
| Both, with steps of 65,536 | 1 | 1.6 s | 1.6 s | 1.7 s |

The old rule priced a probe as a read from the page cache, and waited for 120,000 of them before it began the largest filter. For a run
within the window there is nothing to decide, since every new prediction probes it. Larger steps gained nothing alone, because the wait came first.
The largest steps were not chosen: they gain little, and one cut would hold the store's thread for the whole rebuild.

The time is now that of reading the window's runs once. Stored filters would cut that read to a sixth, at the price of a second file for each
run. They were not built.
