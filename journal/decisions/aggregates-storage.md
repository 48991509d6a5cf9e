# Aggregates: rows in a B-tree, not tiles

**In release 0.4.** A small key is a packed list and a large key a B-tree, both in [a store of our own](#a-store-of-our-own). The first sections describe the earlier pages in RocksDB, which is no
longer a dependency.

The plan was a packed list for a small key, and tiles of summed rows for a large one. Working through the contract gave tiles four special cases:

- Adding to a tile is not idempotent, and a row arrives up to three times: from its scorer, from a peer and from the join.
- While the join is down, tiles of unconfirmed rows need a second set, which must be swapped atomically for the cuts' tiles.
- A request may be an hour late, and must not see later rows. So that hour needs tiles of a second each.
- A replaced record must be subtracted from the tile that got it.

A B-tree whose inner pages have their children's totals has none of them. It keeps every row, so counts, sums and maxima are exact at any size and time, and a small key is the same structure with one leaf.
Rows that wait for a cut are ordinary rows, so they leave memory like any other. The cost is disk for every row of a hot key, and a write of one page for each level.

Distinct counts do not add up. Merging about 100 sketches of 8 KB for each request would cost more than the rest of the call, so a large key keeps a running sketch for each window, and uses the contract's tolerances for it alone.
UltraLogLog with 2^13 registers has a standard error of 0.86%. With 2^12, the promised 5% would be four standard errors, which a busy cluster exceeds daily.

The pages were first kept in RocksDB, with rows of 32 bytes and 8 for each input. [A store of our own](#a-store-of-our-own) has replaced that.

## Three wrong values

| Problem | Options | Choice |
|---|---|---|
| A large key counted an attempt with another `event_time` twice, or for itself | A map of the last 2 minutes of ids is 1.4 million entries for the largest merchant, and is lost at a restart | The store lists the rows of each id, for trees of more than one page. A scorer's row is dropped if its prediction has a row at another time. [Moving it there](../bugs/0.4.1/velocity-6-moved-row-outlives-its-tombstone.md) left rows that no tombstone removed. It costs such a key a look-up and a write for each payment |
| A rebuilt copy lacked the fraud of an expired prediction, which the others counted | The join could keep frauds for the longest window, but rule 13 requires the record to leave every disk | Every copy drops a prediction at its cut's expiry time |
| The annotations beyond a prediction's 64th were ignored | Reading the whole list in each cut is unbounded work | A binary search by cut finds the new attempts. Up to 1,024 labels are resolved exactly; beyond that, the count is missing before the last of them |

## A store of our own

A cluster on four cores overloaded at 6,700 payments a second. The target is 80,000, with 30 µs of CPU a payment over three copies. `bin/benchmark index` was written first: one copy on real files, with the network workload's
keys, its repeated requests, and the join's row of each payment 2 s later. A model ran all of this on an EPYC VM whose other cores were busy (load 30 to 70 on 32 vCPUs), so equal runs differ by up to a third.

| One copy, 1 million cards | B-tree pages on RocksDB | First version of the new store | Last version |
|---|---|---|---|
| Answer and store a card or device, µs | 24 to 29 | 5.4 to 7.1 | 2.1 to 2.5 |
| A merchant of under 256 rows | 29 to 35 | 6.2 to 7.7 | 2.3 to 3.0 |
| A larger merchant; one of the top 100 | 48 to 62; 50 to 57 | 6.4 to 8.2; 5.1 to 6.1 | 7.0 to 9.5; 5.1 to 7.5 |
| The join's three rows of a payment | 71 to 83 | 1.2 to 1.5 | 1.0 to 1.2 |
| Compaction, collector and compiler, a payment | 96 to 105 | 2.8 to 5.2 | 1.8 to 4.8 |
| An imported payment | 97 | 2.9 | 2.9 to 3.0 |
| Allocated; written, B a payment | 43,000; 10,000 | 1,400; 400 to 800 | 850; 250 to 500 |
| Disk after the import, B a row | 64 | 33 | 31 |

The last version answers only a third of the requests, as a copy now does, so a large key's views are rebuilt for fewer answers; the first two answered all, and had no repeats.
Alternating three times on two cores with 200,000 cards, which the new memtables hold whole, the last quarter of each run cost 157, 202 and 188 µs a payment in *one* old copy, and 24, 28 and 29 µs in *three* new copies and the scorer.

The old design paid for a JNI call and an LSM read for each page and each id, read a page for the join's repetition too, summed a whole page again at each level, and wrote a page of kilobytes for each row.

### The roofline

| Random read of 600 B from a cached file of 2 GB, in C | µs |
|---|---|
| `pread` of the same bytes again | 0.85 to 0.89 |
| `pread`; `preadv2` with `RWF_NOWAIT` | 1.0 to 1.1; 1.2 to 1.3 |
| `io_uring`, 128 reads a call | 0.9 to 1.2 |
| A copy from a mapping | 0.2 to 0.4 |

A payment has 18 appends over three copies and 4 of positions, at one cache miss of about 0.1 µs each. Its 2.4 small keys need about 4 buckets at 0.3 µs, the scorer decodes 35 rows, and a large key touches about 20 cache lines.
Compaction copies about 1,300 B three times. That is an estimated **8 µs** for all copies, without any overlap of misses. With a system call for each bucket it is 12.

### Options

| Option | Verdict |
|---|---|
| RocksDB with a merge operator and `multiGet` | Not built. Its reads still make a system call for each block, and a merge operator in Java does not exist, so expiry and merging by id would need C++ |
| An index of every key in memory over an append-only file | Not built. Its memory grows with a flood of new keys, and each payment rewrites its key's whole list |
| A hash table in a mapped file | Not built. Each insertion dirties 4 KB, which is 1 GB/s a copy |
| One base file and all newer rows in memory | Not built. The base is rewritten whenever the memory is full: 400 MB/s at 50 rows a card |
| Dropping the join's row if the copy has seen the same one | Not built. A copy that has not read the key cannot know whether an earlier, unlogged attempt holds that position |
| **Runs ordered by hash, with appends that need no read** | A bucket's position is computed, so a run needs 3 B of memory a key, filter included, and fewer under pressure |
| Tiles for large keys | They would use the contract's tolerance for counts and sums, which the tests require to be exact. Views over the tree are exact |

The first five were rejected by arithmetic, and not by measurement.

| Change | Its own gain |
|---|---|
| Reads through a mapping, while sampled reads hit the page cache | Answers 15 to 23 → 8 to 11 µs a payment (two runs each, last three quarters) |
| Prefetching in loops over 32 keys | Answers 10.2 to 11.4 → 8.0 to 10.5; the join's rows 4.0 to 4.5 → 2.9 to 3.6; other requests 3.4 → 2.9 (the same runs) |
| A small key answers with its stored bytes, and numbers are decoded without a loop | The copy's share of encoding fell from 3.6 to 0.9% of the samples, but the scorer rose from 4 to 6 µs while it decoded two answers. It is 4 with one. No clear gain in total; it moves work off the shard's thread |
| Merging for reads at 96 B a read instead of 256, and at a size ratio of 4 instead of 3 | 1,280 instead of 1,680 MB written for 2.25 million payments (one run each) |
| Snapshots of a large key's distinct counts, for retries | Not measured alone. By count, a retry of the top merchant would merge 160 sketches |

The mapping is a trade-off. A page that has left the cache blocks the shard, and a safepoint, for one disk read. About 32 such reads pass before a sampled `RWF_NOWAIT` read notices, and that run then uses system calls for eight times as long as before.

With every run evicted five times a second, an answer took 58 to 104 µs a small key, mostly waiting for the shared virtual disk, and a batch of 240 keys up to 27 to 60 ms. So the state must fit the page cache at this rate.
With 4 million cards and only 230 MB (57 B a card), the total was 35 to 62 µs, since trees left the cache and buckets grew.

### Failures and wrong guesses

- The first version merged at full speed, synced every 4 MiB, and left large files to `SpaceReclaimer`. All shards of all copies reach a merge together. In a run with 20 million cards at 80,000/s on one machine, the log's syncs were late
  and one second had a p99 of 565 ms. Compaction is now paced by the writes, syncs every MiB, and frees large runs in steps. That the unlinking caused that second is a guess.
- A failed checksum first stopped the role, as RocksDB's had. The simulator's old store had been a map in memory, so no seed had ever damaged a running one. Seed 3000059 did, and the copy is now rebuilt in place.
- The merge threshold was first derived upside down, at 4,096 B a read.
- The scorer skipped the second answer if its bytes were equal. Copies apply different ranges of cuts, so that would have helped only the benchmark.

### What stands in the way now

With 1 million cards, three copies and the scorer take 25 to 33 µs a payment (two runs, after the first quarter); with 4 million, 29 to 43 (one run). That is three to five times the estimate, on contended caches, and without messages or wake-ups.
Of 29 µs, answers are 9, other requests 3, the join's rows 3, compaction and the JVM's threads 10, and the scorer 4. The benchmark's slowest millisecond of traffic took 12 to 61 ms, whose cause was not isolated from the machine's load.

- **Large keys:** 0.6 of them cost as much to answer as the 2.4 small ones. The distinct count of a minute is rebuilt every 1.5 s, which reads 40 rows for each row that arrives. The profile is otherwise flat, and mostly cache misses in `Rows.findRow`.
- **Compaction** is a fifth to a third. Each row is written twice, since the join repeats it, and then merged about twice more.
- **Disk:** a list takes about 23 B a row and 20 B a key. The 24 B need keys with many rows, or shorter hashes of keys.

## At full size

With 20 million cards at 80,000/s on 32 cores, 99.5% of the replies lacked values at f3bd67ba, and the copies needed 220 s after the import. A model examined that run with a profiler, and read the stores' manifests.

| Finding | Evidence | Change |
|---|---|---|
| Each new run took half of the memory that was left for directories. Old runs had spent it, so the newest had no useful filter, and every look-up read them all | Up to 92 keys a bucket in the newest runs, and 3 in the oldest. Reading and prefetching runs took half of a shard | A run's share grows with the square root of its share of the keys. A flush then keeps 4 keys a bucket, and the largest run has 6 to 8 |
| Each imported row of a large key looked for another attempt of its id | 52% of a shard during the import | No look-up for a row that is older than every request of the store |
| The join's rows outran compaction, and the shard then merged by itself | 33 runs; 12% of a shard, in stalls | They wait, and leave the last quarter of the memtable to requests |
| There was one merge at a time, so new runs reached their limit during a long one | See below | A long merge is suspended for those of newer runs |
| Shards waited for each other after each page of the join | One at 97%, the other at 55 to 69% | Four pages are in progress |
| Two shards on ten cores are too few | 59 µs a payment is 79% of six threads | Two for each five cores |

The first guess, that the threads were only a third busy and so not the limit, was wrong: they were 67 to 97% busy. The pacing of compactions was a cause only in that it left more runs.
The changes were measured together, except for the merges.

The scaled workload has 6 million cards at 30,000/s, on 12 cores of a busy machine, with heaps of 2.4 GB. The runs were single and did not alternate, and the first two had very different neighbours.

| Version and fault | History imported and applied | Replies without values | `on_time_share` | `aggregates`, µs |
|---|---|---|---|---|
| f3bd67ba | 148 s | 23% | 29% | 74 |
| All changes but that of the merges | 125 s, beside 300 other nodes | None | 85% | 52 |
| The same with 3 million cards, and a kill | 41 s | 0.3%, all while the restart saturated the cores | 86% | 37 |
| All changes, and a pause of 10 s | 81 s | 0.1%, all on the paused node in the 2 s after it resumed | 92% | 53 |

`bench` attributed most late replies of these runs to a lack of cores, so they say nothing about 99.9%.

A flood of 180,000 payments a second with new keys ran for 45 s, on three nodes with four cores and heaps of 512 MiB. Then 2,000 a second followed for 45 s. One run each:

| Version | Replies with values in the flood | After it |
|---|---|---|
| f3bd67ba | None after 10 s | None |
| All changes but that of the merges | About 7,000 a second for 25 s, and then none | None: every copy had a gap |
| **All** | 7,000 to 11,000 a second throughout | All, although the copies were over 300 cuts behind |
| All, with only 2,000 merchants, which are then large | 100 to 2,000 a second | 72 to 100% |

The new rule for directories is a trade-off. In a store with up to 600,000 keys and 2 MiB, 1,000 absent keys took up to 1,600 reads under the old rule, and up to 460 under the new. But just after a large merge the old rule took 60, and the new one 240.

A trace of the shards' tasks at 30,000/s found 20 with over 4 ms of CPU time in 40 s on three nodes, and none over 11 ms. All built a large key's distinct count. Merging sketches by a table takes 5.5 µs instead of 25, which would save about 1.4 ms of that, so it was left. Release 0.4.1 [shortened these tasks](aggregates-shard-tasks.md).

**What remains:** a large key's positions are kept for `dedupe_window`, and each takes a key of the store. At 80,000/s they outnumber the cards within ten minutes, so buckets keep growing. No run was that long.

## An import of one very large key

On 18 machines, five of six slots applied an import of 400 million rows in about 5 minutes. The slot with the busiest merchant (60 million rows on one shard) had applied about a sixth after 13 minutes, or roughly 13,000 of those rows a second.
Every stack sample was in `Page.computeByteCount`: each part that was queued behind a cold page charged the whole tree to the cache.

`bin/benchmark index DIRECTORY ROW_COUNT PARTITION_COUNT PAGE_ROW_COUNT MEMORY_MEBIBYTES` imports one key from 36 partitions in two orders:

- **Round-robin** (`20000000 36 2000 512`): the partitions stay at the same event time. A scan's page of 384 KiB has an estimated 2,000 rows of that key.
- **Separate passes** (`3600000 36 200000 128`): each partition covers all 28 days before the next starts. This is the limit of partitions that drift apart.

*Evicted* means that `dd iflag=nocache count=0` dropped the runs from the page cache twice a second. A model ran the versions of a row at the same time, on four cores and a disk that other work shared (load about 140 on 32 vCPUs).

| Thousands of rows a second, each run | Recount at each growth | Amortized recount | Incremental count | **Incremental count and prefetch** |
|---|---|---|---|---|
| Round-robin, 20 million rows | 426 | 495 | | 479 |
| The same, evicted | 433 | 469 | | 500 |
| Round-robin, 30 million rows, beside builds | 331, stopped after 22.5 million | 383 | | 345 |
| Separate passes, 6 million rows, 512 MiB | 289 | 313 | 329 | |
| Separate passes, 3.6 million rows, evicted | 84, 104, 105 | 95, 94, 92, 87 | 109, 93 | 187, 151, 137, 127 |
| Its CPU time on the shard, µs a row | 8.5, 7.1, 6.0 | 5.4, 5.7, 5.4, 5.3 | 4.8, 4.8 | 4.1, 4.6, 5.2, 4.3 |

| Option | Result |
|---|---|
| Amortized recount: once for each 128 KiB of the tree's size, counted in growing operations | It saved CPU time, but broke the budget. One operation can load any number of pages, and a tree that then stayed idle was not charged for them until the clock visited it. `TreeCacheTest` fails with it. Replaced |
| **The tree counts its pages' bytes incrementally** | A charge visits no page, so it again follows each growth at once. Only a trim recounts |
| **A queued part prefetches its leaf** | Before, a tree had one read in progress at a time. This gave 1.5 to 2 times the amortized version's rate with cold pages, and does not run otherwise |
| A trim only every 4,096 rows | 593 instead of 432 thousand a second (round-robin, 6 million rows, one run). Not adopted: it keeps more pages of every large key, and that order is not the slow one |
| 2,048 dirty pages, and 8 times as many rows between writes | 723 instead of 432 in the same run. Not adopted: one write of the tree would block the shard for up to 16 times as long |

Live traffic did not change measurably (`500000 2400000 512`, three pairs of runs, µs a payment in three copies). The last quarter took 46.6, 45.1 and 37.0 with the amortized recount, and 45.5, 42.9 and 37.4 now. The third took 38.4, 42.0 and 43.9, and 53.7, 37.2 and 45.9 now.

The first guess was that 36 sparse passes are slow by themselves. In round-robin order they are not, although each leaf is read and rewritten once for each partition: the rewrites replace each other in the memtable, and 110 B a row reach the disk.

**What stands in the way:** with separate passes, 600 to 800 B a row reach the disk, and each pass is slower than the last, since it rewrites every leaf. Without the prefetch, evicted runs of 6 million rows took 13 to 20 s for the first half, and had not finished the third quarter after 40 s.
The benchmark did not reproduce the machines' 13,000 a second, and the prefetch has not run on them. Parts are queued only after a cold read or when a tree is loaded, so their partitions had probably drifted apart, but that was not measured.
The remedy would be to merge the partitions' pages by event time in `ScanReader`, so that each leaf is finished while it is in the memtable. That was not built. It makes a scan wait for its slowest partition, and helps only if each partition's rows are roughly in time order.

## The store in release 0.4

Each shard of a copy has a `HashStore` in `aggregates/` of the data directory: a log-structured map whose sorted runs are ordered by the keys' hashes. It holds keyed hashes of keys, ids and counted values, and the numbers that are summed.
It has no write-ahead log, is flushed at least every 30 s, and names the cut that it reflects. Every bucket has a checksum, and a copy with a damaged store is rebuilt from the join.

| Operation | Work |
|---|---|
| Store a row | An append to the key's value in the memtable, without a read |
| Read a small key | A filter of each run, and one bucket of each run that has the key. The scorer applies the appended rows to the key's list, as a compaction does |
| Read a large key | Its B-tree by time and id is cached in the heap. Inner pages have their children's counts, sums and maxima, so these are exact at any size. Views keep the totals of each window's middle, and a sketch of its distinct values that is rebuilt when the window has moved by about a 30th |
| Find an attempt with another time | A large key also stores the time of each request id, for `dedupe_window` |
| Miss the page cache | The kernel fetches the bucket, and a timer tries that batch again. Other batches go on. A run whose reads have long been hits is read through a mapping |
| Compact | Runs are merged when their sizes are close, or when their extra reads have cost as much as the merge. Compaction is paced at three times the rate of writes, or 10 MB/s a shard, so that it leaves the disk to the log. Since 0.4.1 it is [half as fast while requests arrive](aggregates-shard-tasks.md) |
| Expire | A merge of all runs drops the rows that are older than their longest window and two retry horizons, and those of expired predictions. It runs after a day, or a 64th of `retention` if that is shorter, and more often for short windows |
