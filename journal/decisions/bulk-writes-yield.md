# Background writes yield to the log's commits

## Problem

At 80,000/s, 84 to 96% of the late requests overlapped a slow sync of the log. The question was whether the device lacks bandwidth, or commits queue behind other writers. **Both, depending on the host.** A model did the work and the runs.

The writers of three nodes with 20 million cards, traced for 20 s before the changes:

| Writer | MB/s | Syncs a second | Mean sync, ms |
|---|---|---|---|
| The log's commits | 146 | 1,710 | 0.75 |
| Compactions of the aggregates, on 12 threads | 223 | 219 | 2.3 |
| Copies of the join's files, on 3 | 73 | 94 | 2.1 |
| The join's own files, on 12 | 42 | 50 | 2.3 |
| ZooKeeper and other metadata | Under 1 | 100 | 1.2 |
| Discards of freed blocks | 310 | 276 calls | |

That VM's device sustained about 1,400 MB/s in this pattern, and a commit's p99 was about 4 ms. The otherwise idle VMs of the benchmarks below were 69 to 89% busy at 430 to 480 MB/s, and there whole seconds were late.
On this file system, ext4 without a journal, a commit is three requests in turn: its data, its inode and a flush. Each waits for whatever is queued, and up to 27 background threads had a megabyte each in the queue.

## A probe

A C program on the faster VM: three writers overwrite and sync 144 KiB every 3 ms, beside 15 that append, sync and free blocks. Latency is from the tick. It does not merge commits that are overdue, which exaggerates a saturated device. Two runs of 5 s each.

| Background writers | Their MB/s | p99 of a commit, ms |
|---|---|---|
| None | 0 | 1.0, 2.6 |
| Syncs of 1 MiB | 360 | 2.3, 2.5 |
| That, and freeing 4 MiB at a time | 360 | 4.3, 3.7 |
| That, one at a time in each of three groups | 360 | 3.0, 2.6 |
| The same with 256 KiB and 1 MiB | 360 | 1.6, 1.6 |
| As fast as they can | 1,291, 1,204 | 2,695, 2,939 |
| That, in the kernel's idle I/O class | 1,112, 1,273 | 2,162, 2,544 |
| **That, one at a time in each of three groups** | 892, 908 | 4.3, 5.7 |

So I/O priorities do nothing here, presumably since the queue is inside the device. Bounding what is in progress does, for a quarter of the peak bandwidth.

## Options

Three nodes on an otherwise idle VM of 32 vCPUs, 80,000/s for 60 s with a kill. Every audit passed. Each pair of rows alternated on one VM, so compare only within a pair.

| Cards | Version | `on_time_share`, % | p99, ms | History, s |
|---|---|---|---|---|
| 10 million | Release 0.4.0 | 16, 40, 75 | 1,589, 293, 181 | 109, 109, 77 |
| | Before this work | 36, 52, 52 | 315, 309, 156 | 110, 91, 89 |
| 10 million | One bulk call at a time, which waits at most 50 ms, with a delay from commits of 2 ms on (878f491a) | 83, 76, 92 | 131, 178, 72 | 100, 95, 88 |
| | **Written back in slices of 256 KiB; kinds of threads take turns; a wait of up to 500 ms; the delay from 4 ms on; the log's zero-filling yields too** | 94, 94, 93 | 45, 52, 54 | 92, 92, 92 |
| 5 million | That, with [fewer bytes](aggregates-shard-tasks.md) from compactions | 95.5, 97.9, 97.0 | 46, 33, 46 | 56, 50, 44 |
| | Delays of up to twice a call's duration, once commits queue for 1.5 ms (4fd9a32a) | 91.5, 97.6, 85.4 | 305, 33, 160 | 53, 45, 48 |

The five changes of the fourth row were measured together. The join's lag stayed under 3.3 s through the kill in all but one run of the third row, which reached 4.0.

## Choice

`BulkIoScheduler` runs one large sync or truncation of a node's background threads at a time, while its log commits. `sync_file_range` sends the dirty range in slices, and the `fdatasync` that follows makes it durable and reports any error, as before.
While commits take over 4 ms, a delay of up to the call's own duration follows it. No commit waits for the scheduler, and no sync is omitted or made later than its caller returns.

**The cost:** a background sync may wait up to 500 ms, and background writes have one slice in progress. On a device with a long latency and much bandwidth, such as a network volume, that lowers their peak rate. No such device was measured. [At full size](../runs/where-the-time-goes.md#the-network-workload-in-041), the history took 38% longer, and on an overloaded host the background fell behind.

## Failures and wrong guesses

- **Yielding more is not better.** The last row follows the commits' queueing time, as LEDBAT does. In its worst run 4.8% of the replies lacked values, with a third of each second late for ten seconds. That fits one node whose compactions fell behind until its shards did them, but was not traced. It was reverted.
- The first version let a call go ahead after 50 ms. By calculation, every thread of an overloaded node reaches that bound, so it limited nothing just then.
- The log's allocation was first moved to a background loop, so that it would yield. That changed the simulator's timing, and nine cases of `CommandRulesTest` and `StaleStateTest` and one of `DiskLossTest` failed. Appends do wait for that loop when no file is ready, so it is interactive again, and only its zero-filling yields.
  The failures were not traced. The first nine seem to assume which node is the controller, and the last has syncs of 600 ms. They may return when timing changes again.

## What stands in the way

- **Bytes.** The log and the join write 260 MB/s, which is 610 and 480 B a payment and copy, mostly floats that do not compress. The aggregates add over 100. The slower devices sustain little more than that sum, and have episodes of less.
- **A returning node** reads its whole log from the device, 580 MB at half the rate, and then catches up on everything at once. Writes rose to 500 to 750 MB/s for 10 s, and those seconds had most of the late requests of several runs. Three nodes share one device only in a benchmark.
