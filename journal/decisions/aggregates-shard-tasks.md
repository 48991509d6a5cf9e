# The shards' long tasks, survivors and bytes

**Problem.** At 80,000 payments a second with 20 million cards, the shards took 57 µs of a call's 184, and compaction 18. The shards made 56% of a node's allocation, and each young collection promoted 30 to 40 MB, which paused the node for 5 to 10 ms.
Compaction wrote 2,800 B a payment over three nodes, and over 500 MB/s for 40 s after an import. [The store](aggregates-storage.md) describes the design. No format or message changed.

**Method.** `bin/benchmark index DIRECTORY 5000000 PAYMENT_COUNT 220` with `-DshardCount=4` is one of four shards of that cluster. A model ran it with `-Xmx1500m -XX:MaxNewSize=32m` and huge pages, on 2 to 4 cores of a VM with a load of 50 to 60 and heavy steal.
The data was on tmpfs, with a patched reader that omits `RWF_NOWAIT`: tmpfs refuses that flag, so **a node on tmpfs never uses mappings**. Equal runs differ by a third in CPU time, while bytes repeat within a few percent.
The benchmark's join delay went from 2 s to 500 ms, since the cluster's lag was 0.2 s. An estimated 70 of the promoted bytes a payment are its own queued rows. A tick is 1 ms of the shard's traffic.

## Result

Ten minutes of traffic after an import, by quarter. One run each, not alternating. The new version still deferred changes, which was then removed.

| One shard | Before | After | After, with 350 MiB instead of 220 |
|---|---|---|---|
| Promoted, B a payment | 501, 989, 1,041, 1,421 | 142, 142, 194, 314 | 143, 119, 131, 139 |
| Allocated, B a payment | 1,423, 2,118, 2,143, 2,804 | 672, 711, 860, 1,232 | 682, 661, 691, 730 |
| Written, B a payment | 612, 671, 856, 469 | 458, 453, 517, 719 | 441, 534, 544, 614 |
| CPU of a tick at p99.9, ms | 4.2, 4.6, 4.4, 4.9 | 2.0, 1.6, 1.7, 2.1 | 1.8, 1.4, 1.6, 1.8 |
| CPU in three copies and the scorer, µs a payment | 64, 75, 76, 67 | 47, 52, 55, 68 | 48, 53, 55, 60 |
| Run files at the end | 14 | 22 | 16 |

With 2 million cards, alternating twice (the last two quarters of 80 s): 48, 49, 44 and 50 µs before, and 36, 42, 41 and 37 after. The final code took 43, 42, 39 and 38 a few minutes later.
Promoted bytes fell from 270 to 316 to 114 to 132, written ones from 348 to 393 to 240 to 284, and a tick's p99.9 from 2.6 to 3.5 ms to 0.9 to 1.3.

The aims were no task over 1 ms, a fifth of the survivors, and half of the bytes and of the CPU time. Only the survivors came close. Bytes fell by 18% over ten minutes, and CPU time by about a fifth.

Two real clusters on four cores passed their audits, and say nothing about latency: 1 million cards at 10,000/s, which overloaded the cores (the first half of the changes), and 500,000 at 3,000/s (the final code).

## Each change

The rows build on each other. Most were measured in groups, in one run each; "same time" means beside the previous version on other cores.

| Change | Its own gain |
|---|---|
| A distinct count scans stored leaves without caching them. Leaves reuse their arrays. Sketches are merged eight registers at a time. A view's edge grows from 2 rows to 32 | Together, in minutes 2 to 4: promoted 342, 563, 764 → 162, 195, 202 B; p99.9 3.3, 4.2, 4.1 → 1.6, 1.8, 2.0 ms. Merging fell from 4.6 to 1.2% of the samples |
| The join's row and position overwrite the scorer's in the memtable | A flush has 15 MB instead of 12. Written in the same minutes 509, 351, 476 → 374, 525, 386 B, which is within the merges' timing |
| A directory keeps filter and offset in one cache line. Positions are not looked for in runs that have none. No fence for each row | No gain that the noise let show |
| Snapshots of a distinct count belong to its output, not to a view, and one ends each step | Rebuilds for retries of the largest keys' minute: 718 → 41 in 62 s. All counts over 1 ms: 104 → 13 |
| Half the pace of compaction while requests arrive. Without them, bulk writes wait for due merges from 8 runs on instead of 20 | The first 150 s after an import: 612 → 360 and 458 B (two runs). The import writes 133 to 139 B a row instead of 123 to 127. At full size it [takes a third longer](../runs/where-the-time-goes.md#the-imports-wait-for-merges), and the calls after it take less CPU time |
| No page at all is cached by a distinct count, sketches are reused, and repeated rows are compared undecoded | Same time: allocated 974, 989, 872 → 697, 745, 655 B; promoted 265, 204, 166 → 175, 165, 142 |
| A sketch with few registers is packed, and a view starts from that of a shorter window | Trees loaded in the last 150 s: 42,000 → 25,000; in the 150 s before about 40,000 → 13,000. A large key's answer in those quarters: 104 → 69 and 71 → 42 µs |
| A large run is unmapped in slices. The join decodes an open block's record in place | Not measured. The copy of the record was 5.7% of a node's allocation |

## Failures and wrong guesses

- **The long tasks were not the windows' steps, but retries.** A view held its snapshots, and a busy key dropped its view every 2 s. A count of the rebuilds by cause showed that.
- **Deferring a cached tree's changes until it is read** should have shared the cache misses of six visits. The shards took 24.5 to 29.2 µs with it and 23.6 to 25.1 without, and in a second series 19.8 to 27.5 with and 26.0 to 30.5 without. It moves work onto the answers' path, so it was removed. Commit f067d364 has it.
- **Touching a tree's views before an answer** (the same commit): 24.5 to 29.2 µs with it, and 25.8 to 27.7 without. Removed.
- **The slower pace alone was worse.** After an import under the old rule, the store kept about 20 runs for two minutes instead of under one, and a card's answer took 5.0 to 6.0 µs instead of 2.6 to 2.8. That is still so after an import beside requests.
- A tick of 8 ms that recurred at one place was the instrumentation's first print. It first looked like the unmapping of a run, which is why that is sliced. Single ticks of about 30 ms remain unexplained; stacks of slow ticks were scattered, as steal would leave them.

## What stands in the way

- **Bytes.** A flush writes about 125 B a payment, of which the 17 B of each key's entry are over a third, and each of three or four levels writes nearly that again. Fewer bytes need shorter keys, which is a format, or more runs.
- **The pace is about the demand.** Runs rose from about 10 to 20 in ten minutes, and the pace doubles at 18 and for each three more. So the backlog is bounded, but a long run will write about as much as before, with more runs to read. No run was longer.
- **Memory.** Positions make the directories grow beyond their share, which leaves the trees 65 MB of 220 after ten minutes, for half of the large keys. A heap of 13 GB instead of 8 avoids that. The share was not raised, since it would take 86 B a card against a target of 64.
- **CPU.** The profile is flat and mostly cache misses: runs' filters and buckets are over a third of a shard.
