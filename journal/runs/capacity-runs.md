# Capacity runs

[The manual](../../docs/capacity.md) sizes a cluster from these runs. Traffic is the [reference workload](../../docs/tools.md#generated-traffic). Only the runs with cold storage are of release 0.3.0.

## By size of the state

This section was measured on release 0.1.0, which merged large block files sooner.

57 nodes on separate AMD EPYC VMs, without TLS, with G1 and no limit on its young generation (not the present default), at clock speed 5,000: 24 scorers and 30 joiners with 4 cores each, and 3 coordinators
with 8. A joiner had a heap of 2 GB. At a billion it held 5.6 to 9.8 GB of files, with 2.2 GB of page cache. The VMs' network runs in
user space and their speeds vary, so latency and CPU time are higher than on one machine; compare the columns with each other.

One cluster was filled at 1.5 million authorizations a second, with a plateau of 150,000/s at each size. No client fell behind the clock,
the join lagged by at most 2.3 s, failovers included, and the audit of 1,054,500,000 payments passed, on a sample of 5 million examples and 500
look-ups. Rows marked † come, for the two smaller sizes, from separate clusters that were loaded with 60 days of history.

| Predictions | 10 million | 100 million | 1 billion | Target |
|---|---|---|---|---|
| Disk per prediction, one copy † | 83.1 B | 84.5 B | 85.2 B | 90 B |
| Live heap of a joiner, mean † | 48 MB | 57 MB | 44 MB | |
| CPU per authorization at 150,000/s, all nodes | 140 µs | 118 µs | 116 µs | Within 20% |
| The joiners' part of that | 31 µs | 21 µs | 22 µs | |
| CPU per authorization at 1.5 million a second (joiners) | | 23.1 µs (7.1) | 22.5 µs (7.0) | |
| 59-day-old labels in bulk: joiners' CPU for each † | 37 µs | 25 and 29 µs | 26 and 72 µs | |
| The same, labels a second from one client † | 150,000 | 143,000 and 177,000 | 136,000 twice | |
| One 59-day-old label and a flush, median † | 73 ms | 78 ms | 86 ms | |
| Look-up under load, p50 and p99 † | 29 and 77 ms | 24 and 101 ms | 27 and 99 ms; 32 and 149 ms | |
| Failover: SIGKILL of an owner, pause between joined cuts | 1.9, 2.0 s | 1.6, 1.9, 2.1 s | 1.7, 2.0, 2.5 s | 5 s |
| Restart with a cold page cache, until `/readyz` | 2.0, 2.4 s | 1.8, 2.3, 3.8 s | 1.9, 2.5, 3.0 s | 15 s |
| Restart until it owns a partition again | 7.2, 9.0 s | 7.1, 11.7, 12.5 s | 7.8, 8.3, 12.8 s | |

- **CPU** spans 21%, just over the target, but it falls as the state grows: at 10 million the JVMs were a minute old, and still compiling.
  At 150,000/s most of it is the fixed cost of 24 scorers. The figures at 1.5 million a second cover 126 to 280 million, and 858 to 1,011 million.
- **RAM.** Buffers dominate the heap, and no growth shows. The objects that locate blocks are 0.026 B per prediction, against a target of 0.1 B.
- **Labels.** Each run sent 300,000 for one day's payments. The 72 µs are for a day of 26 million payments, more than the page cache held; the
  26 µs for a day of 2.6 million.
- **A look-up** costs a store about 0.05 ms from the page cache. The rest is the network, and the controller's confirmation of the newest cut.
- **Partitions** had 17 million rows each, and a day's `dedupe_window` lasted 17 s. [Larger ones](#limits-at-that-size) cost more.
- The separate cluster of 100 million failed one check of its audit: it held 99,985 labels. That is eleven batches of another cluster's label probe, which
  was still running; [the journal](state-runs.md#the-99985-held-labels) reproduces it.

### Commands

```sh
bin/labeljoin bench --print-config --speed 5000 --partitions 12 > pipeline.yaml   # start the cluster with this
steps=110:150000,55:1500000,100:150000,600:1500000,270:150000                      # SECONDS:RATE
bin/benchmark state load "$urls" "$start_millis" "$steps" "$index" 12              # on each of 12 clients
bin/benchmark state watch "$urls" "$start_millis" "$steps"
bin/benchmark state lookups "$urls" "$start_millis" "$steps"
bin/benchmark state labels "$urls" "$start_millis" "$steps" 59                     # after the audit
```

`start_millis` is a cluster time. For the two smaller clusters it is 60 days in the past, with the steps `1037:3000,70:150000` and
`1037:83000,125:150000`. Heap is the total of `jcmd PID GC.class_histogram`.

## With cold storage

Six VMs with 4 AMD EPYC cores and heaps of 6 GB, without TLS: three with every role, and three that are scorer and joiner. The [bucket](../../docs/cold-storage.md) was one SeaweedFS 4.18
on an 8-core VM, behind a proxy that adds 30 ms to each response. The VMs' network runs in user space and loses packets under load. Each cluster took 60 days of history, and
then 40,000 authorizations a second, with a `hot_period` of 2 days. Both audits passed, on 5 million examples. **The local files fit the page cache, and each figure is from one cluster.**

The first cluster, at clock speed 1,200, ran without a bucket and then enabled it. Moving 15 GB took 100 s, during which up to 1.5% of scores took over 25 ms.
That build had neither hedged reads nor reads of single miniblocks. The ranges are over periods of 30 s.

| 195 to 221 million predictions | Without a bucket | With it | Target |
|---|---|---|---|
| Local disk per prediction and copy | 85.1 B | 12 B, of which 9.5 B are not hot blocks | 10 B when cold |
| Cores, all nodes | 4.4 to 4.6 | 5.2 at first, and 4.5 to 4.6 after three minutes | At most 15% more |
| Scoring in the server: mean, and share over 25 ms | 4.1 to 4.5 ms, 0.02 to 0.45% | 3.7 to 4.0 ms, 0.01 to 0.09% | No more |
| Training: rounds a second, and time of one | 0.9 to 1.0, 0.3 to 0.4 s | 0.8 to 1.0, 0.6 to 0.9 s | The interval is 0.75 s |
| Look-up, p50 and p99 | 24 and 52 ms | See below | |

The second had the bucket from its start, at clock speed 2,400.

| 100 to 113 million predictions | Measured | Target |
|---|---|---|
| Local disk per prediction and copy, once traffic had stopped | 9.8 B | 10 B |
| Bucket per prediction | 76 B | 90 B |
| Look-up under load, p50 and p99, twice | 63 and 124 ms; 63 and 135 ms | p99 of 150 ms |
| 59-day-old labels for one day's payments | 120,000 a second | 20,000 |
| Labels spread over 60 days, so that few share a read, three runs | 11,000, 14,200 and 15,800 a second, at 230 to 280 µs of CPU each | 20,000. The object server's cores were 91% busy |
| Requests a second at 1,340 labels a second | 200 to 350 reads, 0.4 to 3.7 writes | |
| Failover: SIGKILL of an owner, pause between joined cuts | 1.8 s | 5 s |
| An empty disk, until `under_replicated_count` is 0 | 31 s, for 0.8 GB from other joiners | |
| Live heap of a joiner with four partitions, caches included | 472 MB | |

```sh
bin/labeljoin bench --print-config --speed 2400 --partitions 2 > pipeline.yaml    # add cold_storage, with the proxy as its endpoint
bin/benchmark delay "$host" 9000 8333 30                                          # beside weed server -s3
bin/benchmark state load "$urls" "$start_millis" 2820:40000 "$index" 2            # start_millis is 60 days before the clock's origin
bin/benchmark state labels "$urls" "$start_millis" 2820:40000 37 60               # after the audit
```

## Long life

Three nodes with every role and G1 heaps of 384 MB, on one 32-core EPYC VM, at speed 86,400 with a retention of 180 days, and
`bin/benchmark state load` with the steps `1000:10000`. No id repeats. Each cell is the highest sample of its period; the disk is one node's.

| Retention period | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| `join/`, MB (files) | 139 (309) | 188 (436) | 189 (462) | 187 (485) | 187 (473) |
| `log/` | 203 (11) | 202 (10) | 202 (10) | 255 (8) | 255 (8) |
| `archive/` | 90 (262) | 141 (467) | 143 (488) | 156 (422) | 141 (499) |
| `models/` | 1.7 (34) | 1.5 (35) | 1.5 (34) | 1.8 (34) | 1.5 (34) |
| Live heap of the trainer's node, MB | 95 | 89 | 84 | 89 | 88 |
| Live heap of the others | 49 | 50 | 52 | 52 | 50 |
| Open file descriptors | 245 | 287 | 301 | 303 | 302 |

A deleted file of over 4 MiB stays as `.spare-*` for a minute or a few, so that its blocks are reused or freed slowly. Spares take at most an eighth of the free space.
The log is preallocated in files of up to 64 MiB. ZooKeeper's snapshot stays under 180 KB. Its directory follows wall time: it grows for about 20
minutes, and then stays under 20 MB, since each snapshot purges the oldest log.
`LongLifeTest` is the short form of this run, in the simulator; it also covers the metadata's keys and the archive's pages.

On nine nodes of the same machine, with joiners at `-Xmx128m` and the others at `-Xmx256m`, two runs each with a stop-the-world collector:

| Case | Result |
|---|---|
| Every joiner is down for 70 days, and 1.3 GB of log queue up | They catch up in 16 and 21 s, start-up included, while 60,000/s go on arriving. The audit passes |
| Ten million labels without predictions | All are held and counted, with 77 B of disk each. A joiner's live heap is 48 to 54 MB |

One more run had Shenandoah, on an overloaded machine. It was slower, and was restarted before the last labels were
joined, but it passed the audit, counted all ten million, and did not run out of memory.

## Limits at that size

These are estimates for 180 days of retention. At 40,000/s, each of the 72 partitions of 36 joiners holds 8.6 billion rows. With a bucket, each of the 24 partitions of six joiners holds 26 billion.

| Cost | Estimate | Basis |
|---|---|---|
| Failover | About 3.5 s, or 4.5 s on six joiners | Detection takes 1.5 s. Then the new owner reads the dedupe window's index once: 1.6 to 1.9 s for 90 million ids, measured on one store with a cold page cache. It grows with the ids in the window, not with the rest |
| Checkpoint, restart | About 1,300 files a partition: 4 to 8 ms of CPU a checkpoint, and 20 ms to find them | Measured with as many, smaller files |
| Look-up; a late label | 3 reads of the [index](../../docs/internals/join.md#storage), and one of a block or the bucket | Counted with as many, smaller files |
| The row's earlier labels | One more read for each run of `annotations` that covers the row | A run is at most 1 GB, so this still grows, by about one read for each 2.4 billion rows within 60 days. Local reads are synchronous, so joiners need SSDs |
| Replacing a joiner's disk | 19 hours for 4.7 TB, or 15 hours for 3.5 TB on six joiners | Copies are limited to 64 MiB/s. Two copies remain meanwhile |

Joiners release no disk while training is paused or held: 0.3 TB a day and copy at 40,000/s. With cold storage, the blocks among that go to the bucket.

## The cost of a bucket

The costs assume $0.023 per GB and month, $0.005 per 1,000 writes or listings, $0.0004 per 1,000 reads, and free transfer.

| At 40,000/s | Amount | A month |
|---|---|---|
| Storage | 49 TB in 6 million objects | $1,130 |
| Reads | 350 a second as measured; at most about 1,500, if every label is late and no read is cached | $360 to $1,560 |
| Writes | 0.4 a second | $5 |
| Listings | 6,000 an hour | $22 |
