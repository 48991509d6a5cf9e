# Where the time goes

## Question

One machine cannot show what a payment waits for when the three zones and the caller have their own cores, disks and network. Four machines of 8 cores answer that, at the full
size of the reference workload and then at rates that overload them. One idle machine of 32 cores then shows which thread limits the highest rates.

## Method

Each node and the caller has a VM of 8 AMD EPYC vCPUs. The VMs are joined by tunnels, with a round trip of 2 ms or more, and share their hosts with other tenants. The callers are 200 gateways over unary gRPC.

- **The limit of latency** is a bare log on two of three disks, which ran on the same VMs just before and after. It includes the caller's round trip.
- **The limit of CPU** is the sum of the floors in roofline.md, with a socket read and write for each call: 20 µs at 40,000/s, and 12 at high rates.
- **A node's time** comes from `bin/machine-time`, which reads the kernel's counters of each thread, and samples which threads wait for a disk.
- **A request's phases** come from the nodes' histograms `score_duration_seconds` (from scoring until two zones have synced) and `log_commit_seconds` (one write and sync), interpolated within their buckets.
- **Why a request was late** is `bench`'s attribution to the stalls that overlapped it.

The job is a stream of single requests, so each phase has its typical request and its slowest 1%, for each machine, in place of the times at which machines finished.

## Before the speed work of 0.4

Commit 4ee20148, one audited run at each rate. The first has the full size: 20 million pending predictions, for 60 s. The second has 13 million, for 30 s. Cells with three values are the nodes n0, n1 and n2.

| | 40,000/s | 100,000/s |
|---|---|---|
| **A request, p50 and p99** | 14.4 and 49.7 ms; 44 of 60 seconds late | 21.4 and 268 ms |
| The limit, p50 and p99 | 6.6 and 27.7 ms before; 7.1 and 37.6 after | Not run at this rate |
| Scored until durable, p50 | 4.2, 7.0, 4.1 ms | 24.8, 7.4, 7.4 ms |
| The same, p99 | 19, 28, 19 ms | 96, 30, 25 ms |
| One write and sync, p50 | 0.6, 1.3, 0.6 ms | 6.2, 0.7, 0.7 ms |
| The same, p99 | 3.7, 14.5, 3.7 ms | 47, 4.4, 5.9 ms |
| The rest of the p50: the caller, its round trip, and the wait for the next poll | About 9 ms | About 14 ms |
| **CPU of a call, and its limit** | 80 µs; 20 | 52 µs; 12 |
| Cores computing (user) | 10%, 11%, 6% | 18%, 17%, 12% |
| Cores in the kernel, mostly sending through the tunnels | 12%, 20%, 13% | 16%, 20%, 19% |
| Cores idle, with a thread that waits for the disk | 4%, 4%, 3% | 4%, 3%, 4% |
| Cores idle, waiting for requests or the tick | 70%, 39%, 74% | 12%, 56%, 56% |
| Cores waiting for the VM's host | 5%, 26%, 4% | 50%, 4%, 10% |
| The log's commit thread waits for the disk | 26%, 41%, 20% of its time | n1 23%, n2 31% |
| Disk writes; bytes sent, of a node | 26 to 29 MB/s; 15 to 24 MB/s | 41 to 42 MB/s; 32 to 34 MB/s |
| The caller | 45 µs a call, and 27% waiting for its host; it hedged its maximum of 10% | 27 µs a call; it hedged 10% |
| **Why the last were last** | A slower machine: 56% of the late requests overlapped a stall of n1, whose host took a quarter of its time | A slower machine: 93% overlapped a stall of n0, whose host took half. The gateways spread their calls evenly, whatever the latency |

At 40,000/s the threads of all nodes took, in µs a call: `client` 28, `peer-scoring` 10.6, `log-commit` 6.9, `learner` 6.4, `join-store` 5.9, the optimizing compiler 3.9, `peer` 2.9, `join-files` 2.4 and `log-read` 1.6.

What follows from that:

1. **The machines mostly wait.** The typical request is 7.5 ms above the limit, and under a third of its time lies between scoring and durability on a healthy node. So the coordination must change: the tick, the poll and the order of commits.
2. **The tail is a slow machine's.** A quorum hides a slow replica, but not a slow scorer, and a fixed hedge delay of 12 ms below the median spends the hedges on ordinary calls. Callers must move work away from the slow scorer.
3. **No machine is busy, but a call costs four times its limit,** and half of that is the `client` and `peer-scoring` threads. Each wake-up also risks a wait for the host.

## After the speed work, on one machine

Three nodes and the caller on an idle VM of 32 vCPUs. The columns at 40,000/s are three alternating runs of 120 s with 20 million pending predictions; that at 400,000/s is one run of 20 s. All passed their audits.

| | 0.3.1, 40,000/s | 9e2b02b1, 40,000/s | Limit | 78f666ee, 400,000/s |
|---|---|---|---|---|
| **A request, p50** | 5.6, 5.3, 5.3 ms | 4.1, 4.0, 3.8 | 2.2 | 9.8 |
| **p99** | 11.8, 11.5, 11.1 ms | 8.8, 8.8, 7.9 | 3.2 | 109 |
| **CPU of a call** | 81, 70, 70 µs | 73, 74, 66 | 20; 12 at high rates | 20.6 |
| `client` | 29.8, 27.5, 27.3 | 22.0, 22.4, 20.0 | 12 | 10.0 |
| `peer-scoring` | 9.5, 8.5, 8.5 | 11.8, 10.7, 10.3 | 1.5 | 1.6 |
| `log-commit` | 7.5, 6.8, 7.0 | 5.8, 5.2, 5.0 | 1.3 | 0.9 |
| `join-store` | 7.1, 5.0, 5.1 | 5.9, 5.8, 5.6 | 3 | 2.9 |
| `join-files`, `peer`, `log-read` | 11.0, 7.6, 7.6 | 6.7, 6.3, 5.9 | 1 | 2.1 |
| `learner` | 4.8, 4.4, 4.0 | 6.0, 8.6, 5.7 | 0.8 | 0.8 |
| The optimizing compiler | 1.8, 1.5, 1.6 | 3.4, 3.4, 3.3 | 0 | 0.7 |
| The nodes' share of the cores | 9 to 10% | 8 to 9% | | 26% |
| Why the last were last | Syncs, in the run with late seconds | The same | | 81% of the late requests overlapped a slow sync |

The limits are those of roofline.md and of the bare log, from earlier runs on such a VM.

**The cost of a call did not fall,** and its target was 40 µs. The `client`, `log-commit` and file threads gained about 10 µs, and these took it back:

- The tick of 3 ms instead of 4 makes a third more wake-ups and messages (commit-path.md). A tick of 4 ms would save about 3 µs and add 0.4 ms to the median. Latency is the product's promise, so it stays at 3.
- The history now loads in about 15 s instead of 60, and on other threads. So the compiler's work and the learner's first large fits probably fall into the measurement. No run was long enough to separate that.
- The trainer now monitors the features, which scans the join.

A wrong guess was that gains on four busy cores would carry over. The same threads cost more on a large idle VM, probably since each wake-up finds a halted vCPU and cold caches.

The learner's budget is 6% of a core once rows are sampled, but a window that has just begun to close forced one fit after another. Now only growth of all windows together forces a sampled fit. The learner took 16 µs in one run before that, and 5.7 in one
after it, on different VMs, so the gain is not established. It is still at 23 to 34% of a core in these runs.

## The network workload

Each row is one run with 20 million cards and 80 million past payments, at 80,000/s.

| Machines | Commit | Result | Why the last were last |
|---|---|---|---|
| One of 32 vCPUs, 30 s | 34541a1e | 149 µs: `client` 52, `aggregates` 45, `peer-scoring` 13, compaction 11. The p50 was 11 ms, the p99 344, and `on_time_share` 81%; 2.6% lacked values. 51 B of memory and 409 B of disk a card and copy | Syncs of the log, beside unpaced compactions, and the host, which took 6% |
| The same, 60 s | 78f666ee | **The audit failed.** Only the end of its output was kept, which does not name the check. Three overloaded runs with 1.5 million cards, on 8 to 14 cores, then passed theirs | The host took 5% |
| The same, 60 s with a kill | 78f666ee | 162 µs; a p50 of 16 ms and a p99 of 272. 59 to 100% of each second's replies lacked values before the kill, and nearly all after it. The audit passed | Syncs of the log, on a calm host |
| Nine of 8 vCPUs, and one caller | 60848e90 | The caller reached only 61,000/s. The audit passed, with 3.6 million values | The caller's VM lost 46% to its host, and sent 186 MB/s through its tunnel |
| The same, and four callers, for 120 s with a kill | 60848e90 | One caller's results were collected, and its audit passed: a p50 of 32 ms, a p99 of 133, and `on_time_share` 21%. Values were missing only 2 to 6 s after the kill, for up to 15% of a second's requests | Slower machines, and waiting for them: see below |

With three nodes, every scorer holds a copy of every key. Only more machines show whether the calls to the copies scale, and what a killed node costs at the full rate. The bare log had a p50 of 9 ms and a p99 of 201 on three of the nine, so they cannot show 25 ms.
In the minute before the kill, on the six nodes whose samples were collected:

| | Best node | Median | Worst node |
|---|---|---|---|
| A call to the copies, mean | 8.3 ms | 9.3 | 12.8 |
| Such calls over 25 ms | 3% | 4% | 10% |
| Scored until durable, p50; p99 | 6.7; 24 ms | 7.3; 24 | 9.3; 47 |
| Cores waiting for the VM's host | 2% | 13% | 34% |

A node's cores computed for 14 to 25% of the time, were in the kernel and the tunnels for 21 to 25%, and were idle for 30 to 53%. No thread was saturated. A request waits for three round trips and for its slowest slot, so any slow machine delays the requests of all.

## What stands in the way

- **40 µs at 40,000/s.** The sockets alone take 10 to 11 µs at this tick, and replication 15 to 18. Both are mostly per tick: replication takes 2.5 µs at 400,000/s. Fewer threads on the path, or a longer tick, would have to pay for it.
- **400,000/s within 25 ms.** The cores are three quarters idle, and the log's syncs wait on one shared disk. Batches at 600,000/s did not start, since their history loaded at 485,000/s.
- **The network workload at full size** became worse between 34541a1e and 78f666ee: 2.6% of replies lacked values, and then 94%. The history is now imported in 70 to 110 s instead of 150, and the copies then need 210 to 250 s more to apply it. The pacing of compactions
  also lies between those commits, and is the first suspect: traffic may begin on unmerged runs. The `aggregates` threads were busy for a third of the time on average, so their CPU is probably not the limit. None of this was confirmed.
- **Aggregates at half of Valkey's cost.** They add 74 µs against Valkey's 48 to 54. The index alone takes 25 to 33 (aggregates-storage.md), each row is stored a second time from the join, and 48 more values are encoded and logged.

## The network workload after its fixes

The missing values had [other causes](../decisions/aggregates-storage.md#at-full-size) than the suspects above, and the failed audit had [a probable one](../bugs/README.md). These are single runs of 60 s with commit 95b3c0b2, on an idle VM of 32 vCPUs, at 80,000/s with 20 million cards. The audits passed.

| | f3bd67ba, no fault | No fault | A node killed |
|---|---|---|---|
| Replies that lacked values | 99.5% | 0 | 0 |
| `on_time_share` | 0% | 68% | 34% |
| p50 and p99, ms | 14, 272 | 12.7, 94 | 63, 766 |
| CPU of a call, µs | 158 | 164 | 170 |
| `aggregates`, `client`, compaction | 59, 49, 12 | 51, 49, 23 | 47, 42, 17 |
| Import and applying of 80 million rows | 300 s | 198 s | 209 s |
| Why the last were last | Calls to the copies that timed out | Syncs of the log: 97% of the late requests with a named cause | The same, 97%; the first 11 s, before the kill, had a p99 of 470 to 870 ms |

The first column is of another VM of that size. **What stands in the way** is the one disk: three logs sync beside three stores' compactions and the joins' writes. The nodes use 13 of the 32 cores. On [18 machines](scale-0.4.md#100-million-cards), syncs and the hosts' stolen time do.

## The network workload in 0.4.1

Three nodes and the caller on an otherwise idle VM of 32 vCPUs, with 20 million cards at 80,000/s, for 60 s with a kill. The six runs alternated, and all passed their audits. A model made them.

| | Release 0.4.0 | f7c329ac | Limit or target |
|---|---|---|---|
| **`on_time_share`, %** | 31, 56, 58 | **17**, 96, 97 | 99.9 |
| Cores that the host took | 1.5, 0.7, 0.7 | 10.5, 0, 0.5 | |
| A request, p50, ms | 47, 21, 17 | 76, 9.4, 9.2 | 2.1 to 2.4 |
| p99, ms | 578, 295, 442 | 479, 46, 37 | 3.4 to 3.7 in the median second |
| Replies without values, % | 3.0, 0, 0 | **45**, 0, 0 | 0 |
| The join's longest lag, s | 3.6, 1.4, 2.5 | 13.5, 1.6, 2.3 | |
| CPU of a call, µs | 177, 166, 166 | 129, 149, 146 | |
| `client`; `aggregates`; compaction, in the last run | 42; 44; 16 | 40; 38; 7 | |
| Cores computing or in the kernel, with the caller | 16.7, 15.8, 15.9 | 12.3, 14.9, 14.5 | |
| Written, MB/s | 484, 494, 480 | 274, 387, 392 | 260 for the log and the join |
| Discarded, MB/s | 248, 141, 245 | 27, 51, 35 | |
| The device was busy, % | 88, 82, 80 | 82, 68, 67 | |
| Importing and applying the history, s | 201, 233, 211 | **298, 291, 297** | |
| Late requests that overlapped a sync; a collection, in the last run | 1,868,000; 61,000 | 76,000; 29,000 | 4,800 in all |

The limit of latency is the bare quorum log at the same bytes a second, on another VM of that size, in two runs of 12 s. [bulk-writes-yield.md](../decisions/bulk-writes-yield.md) has each writer's bytes and syncs, and what a device sustains.

**The target is missed, and two things became worse.**

- **The history takes 38% longer.** With 10 million cards, [yielding](../decisions/bulk-writes-yield.md) alone cost nothing. So the suspect is that an import now [waits for due merges](../decisions/aggregates-shard-tasks.md), at the pace that yielding leaves them. [Later runs](#the-imports-wait-for-merges) confirmed that.
- **On the host that took a third of the cores,** background writes fell behind: 45% of the replies lacked values, and the join lagged. No run of 0.4.0 met such a host here. An earlier one that lost 5 cores had 7% missing, so yielding may turn late replies into missing values.

The reference workload, with `--protocol grpc-unary --seconds 45 --fault kill`, alternating on such a VM. Every audit passed. The CPU's median is 3% higher, much of it in `learner`, so "no worse" is not shown.

| | Release 0.4.0 | f7c329ac |
|---|---|---|
| CPU of a call, µs | 87, 90, 83 | 98, 90, 84 |
| Of that, `learner` | 6.2, 7.5, 6.4 | 9.8, 10.3, 5.7 |
| p50, ms | 4.2, 4.0, 4.0 | 4.2, 4.1, 3.9 |
| p99, ms | 12.2, 11.8, 11.8 | 12.5, 11.3, 9.0 |
| Requests over 25 ms | 8,080; 1,694; 4,392 | 1,830; 532; 2,258 |

### The import's wait for merges

Does `Compactor.OVERDUE_RUN_COUNT`, which went from 20 to 8, cause aggregates-12? A model alternated 1c5b5dfc with a variant that differs only in that constant, on an otherwise idle VM of 32 vCPUs. The pairs had the seeds 9201, 9202 and 9203.
All six audits passed, with 5.1 to 8.9 million aggregates each, and no request failed.

```sh
bin/labeljoin bench --workload network --seconds 60 --warmup-seconds 30 --fault kill --seed 9201
```

| `OVERDUE_RUN_COUNT` | 8, as in 1c5b5dfc | 20 |
|---|---|---|
| **Importing and applying the history, s** | 298, 305, 290 | 221, 224, 226 |
| Cores that the host took meanwhile | 0, 0.2, 0 | 0, 0.1, 0 |
| Cores that it took from the warm-up to the audit's end | 0.1, **7.5**, 0.1 | 0, 0.1, 0 |
| **`on_time_share`, %** | 94.9, **0.7**, 95.0 | 95.1, 91.0, 91.8 |
| A request, p50, ms | 8.8, 65, 8.7 | 9.0, 11.3, 11.5 |
| p99, ms | 47, 324, 46 | 44, 54, 101 |
| Replies without values, % | 0, **47**, 0 | 0, 0, 0 |
| The join's longest lag, s | 2.0, 17.6, 2.2 | 1.7, 2.0, 1.9 |
| CPU of a call, µs | 158, 156, 159 | 162, 176, 170 |
| Of that, `aggregates` | 42, 34, 40 | 45, 49, 47 |
| Of that, compaction | 8.8, 5.0, 8.5 | 10.4, 10.9, 12.5 |

**The suspect is confirmed, and the constant stays at 8.** With 20, the history takes 74 s or a quarter less, which is within the 201 to 233 s of 0.4.0 on another VM. But traffic then probably begins on unmerged runs, which were not counted. Against the two calm runs with 8, a call took 7% more CPU time
on average, all three runs spent more on reads and compaction, and two of them had 8 to 9% of late replies instead of 5%. A cluster imports its history once, before it serves, and latency is the product's promise.

The evidence for the cost is weaker than that for the gain: two calm runs against three, of which one was no later. The cost should end once the merges have caught up, but no run lasted over 90 s. No value between 8 and 20 was tried.

The second run with 8 repeats the result on an overloaded host above. No run with 20 met such a host, so it says nothing about the constant. The calm runs are slightly worse than those of f7c329ac (96 and 97%, at 149 and 146 µs), but on another VM and with other seeds.

### The phases

One run each with timing probes, on the other VM. Each cell is the p50 and p99 in ms of the middle node, over 10 s. The three nodes hardly differed.

| Phase | Full size, on the disk; the host took 5 cores | 10 million cards, on tmpfs; a calm host |
|---|---|---|
| Until the next tick, on average | 1.5 | 1.5 |
| The poll starts late | 0.3, 8.1 | 0.1, 1.5 |
| Reading and decoding | 0.3, 2.0 | 0.25, 0.6 |
| The round of calls to the copies | 4.0, 31 | 2.0, 7.2 |
| Of that, a task waits for its shard; and runs | 0.25, 8.1; 0.05, 0.85 | 0.15, 1.6; 0.05, 0.45 |
| Scoring and encoding | 0.65, 4.4 | 0.55, 1.3 |
| The append, until two zones have synced | 4.3, 22 | 1.4, 3.6 |
| Of that, one write and sync | 1.15, 8.3 | 0.05, 0.25 |
| **The whole request,** over 60 s | 25, 87 | 6.8, 14.7 |
| `on_time_share`, without a fault | 49% | 99.93% |
| Why the last were last | Syncs 79%, the host 21% | The host 44%, collections 32%, calls to the copies 7%, unnamed 17% |

`bench` had no name for a slow call to the copies, and did not watch the shards' threads. With both, 1 to 3% of the late requests of a calm run on the disk stay unnamed. That round is the longest phase without the disk, and its tail is the shards' queues.

### Ten minutes

56,000/s with 2 million cards, on 20 cores beside other work; the disk had no room for the full rate. The audit passed. The join's lag was 0.19 s in the first third and 0.18 in the last, the log stayed at 0.8 to 1.0 GB, the copies at most a cut behind, and a shard had 7 to 21 files with no trend in the second half.
The first minute, while the machine was overloaded, had 68% on time. The median second's p99 was 14 to 23 ms in each later one.

### What stands in the way

1. **One device for three nodes.** It is two thirds busy, and a commit is three requests that each wait behind the other nodes'. Syncs still overlap 1.6 to 2.8% of the requests, most of all while the killed node catches up.
2. **G1's pauses** overlap 0.6%, and [fewer survivors cannot shorten them much](../decisions/garbage-collector.md#fourth-round-the-network-workload).
3. **The base latency.** A request passes about 14 wake-ups and takes 7 to 9 ms, so a hedge after twice that is nearly always late, and any stall of 15 ms is.
4. **The hosts,** which took up to a third of the cores.

The comparison with the first working version, 22d80cc, was not run.
