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

## The network workload on nine machines

With three nodes, every scorer holds a copy of every key. Only more machines show whether the calls to the copies scale, and what a killed node costs at the full rate.
