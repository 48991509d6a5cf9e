# Aggregates: a partition computes its changes once for all copies

## Problem

On 300 machines (150 scorers of 2 cores, 147 joiners of 1 core, 48 aggregates), an import of 8 million rows stopped the join for over 3 minutes. Each joiner's `join-store` thread was saturated in `AggregateCursor`, and 87 of the 150 copies never caught up.
One joiner served 10,114 scans, 9,888 probes and 6,469 relayed probes in 4 minutes.

The [earlier design](aggregates-calls.md#following-the-join) shared only single cuts, only the newest four, and only within a few MB. The wrong guess was that copies keep up. In an import all of them lag, each by a different number of cuts.
The code showed three causes:

1. A lagging copy read a range of its own, so each row was decoded and hashed once for each scorer.
2. Each open scan had a task of 5 ms in the store's loop, and the cuts had one. With 150 scans, the cuts got 1/151 of the thread.
3. A partition admitted 32 to 272 cursors. A scan needs every partition, and starts again if one refuses it for 2.5 s. Whether this limit was reached in that run is not known.

## Options

The rejected ones were not built.

| Option | Result |
|---|---|
| A larger cache in memory, by cut or by block | The changes of a row take about 135 bytes with this workload. Copies that are minutes apart in a large import are gigabytes apart |
| Store the keys' hashes as columns | A smaller constant, but still rows times scorers, and a new format for each `aggregates add` |
| Push the changes to the copies | The slowest copy would set the pace of all, or need the same buffer |
| Read only single cuts | One decode, but a copy that was down for an hour would make 14,400 scans of every partition |
| **Aligned ranges, computed once, sorted by position, and spilled to files** | See below |

## Design

- **Ranges.** A copy reads the longest range of 1, 16, 256, … cuts that starts at a multiple of its length. So each cut is in one range of each length, whatever the copies' lags. An empty copy still reads from cut 0 to the joined cut, since an earlier end may precede a purge.
- **Pages.** The first reader that needs a page computes it for all keys. A stable counting sort into 256 buckets lets each copy read its slice. A page is sorted only once it is sliced or spilled, so three nodes that keep up never sort.
- **Spill files.** A page that leaves memory is appended to an unsynced file, unless at most one copy has yet to read it. The query names the number of copies for that. The files take at most 1/16 of the usable space for each partition. They go once their copies have read them, after 2,048 idle cuts, or at a purge of erasures.
- **All of it is a cache.** A missing page, a wrong checksum or a full disk makes the reader start its range again, which is safe since rows may repeat. The first reader of a range without pages uses a cursor of its own, so that one rebuilt copy spills nothing.
- **Scheduling.** The tasks of all of a partition's scans share one time-sliced queue, which alternates with that of the cuts.
- **Admission.** The copies have a pool of their own. A small slot's cursor has smaller pages, and counts as down to 1/32 of one.

## Measurements

A model ran them on 6 vCPUs of a VM whose load average was 130 to 280, old and new alternately.

`bench --workload network --nodes N --cards 500000 --rate 500 --seconds 10`, with heaps of 1 GB, imports 2 million rows. The figure is the CPU time of all `join-store` threads until the warm-up, in µs a row. It includes applying the rows, and the time before the compiler has optimized each joiner's code.
Every audit passed, and no value was missing.

| Nodes | Before | After |
|---|---|---|
| 3 | 9.6, 10.6, 7.9 | 6.1, 7.2, 6.8 |
| 12 | 21.0 | 10.1 |
| 18, with 6 joiners | 31.0, 33.2 | 14.2, 15.8 |

The new figure still rises with the nodes. The guess is the warm-up of more JVMs on the same cores; that was not measured. The spill files of the 12 nodes peaked at 69 MB in all, and were gone within seconds.

One store by itself shows the effect of the shared pages alone. It had 200,000 rows in 16 cuts, one aggregate, buffers of 1 MB and a simulated disk, and the copies read that range one after another. Three rounds after a warm-up, in µs of CPU a row:

| Copies | Before | After |
|---|---|---|
| 3 | 0.9 to 1.0 | 1.0 to 1.8 |
| 18 | 4.6 to 7.4 | 0.8 to 1.8 |
| 150 | 48 to 53 | 1.0 to 2.4 |

So with three copies of one cheap series, sorting and spilling cost what they save, or more. Without the cursors' weights, the test of 150 concurrent scans fails at the limit of 32. The gain of the shared queue by itself was not measured.

**The steady state** is unchanged: one request for each copy, joiner and cut. The 18 nodes made 210 to 260 a second before and after, of about 7 KB, most of it the query. No probe was sent, since only a call that takes 500 ms or fails starts one.
At 150 scorers and a cut every 600 ms, that is 250 requests and 1.7 MB a second for each joiner, by calculation.

`SharedAggregateScansTest` compares each copy's rows, in order, with those of an unshared scan, through attempts, labels, erasures, a split, and lost, damaged and full spill files.
126 new seeds of the simulator passed, 84 with aggregates and 42 with erasures. The 90 that were instrumented began to spill 1,783 times.

## What stands in the way

- The requests of each cut grow with scorers times joiners, and each repeats the declarations and the schema.
- New copies that start at different cuts read different ranges from cut 0, each of which is computed up to twice.
- If the copies are further apart than the spill files may hold, the late ones compute their ranges again, at worst each by itself.
- A cursor of its own may take more memory than a small slot's weight allows for.
