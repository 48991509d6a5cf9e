# Release 0.4.0 at scale

## Questions

One machine shares its disk, clock and network among all nodes, and holds about 20 million cards. These questions need separate machines:

1. Does a power loss, which drops unsynced writes, lose an acknowledged record at the reference workload's full rate? What does latency do meanwhile, beside the bare quorum log? Three machines and a caller.
2. Do aggregates scale to 100 million cards, and stay right through a power loss and a zone that returns empty? 18 machines of 8 cores.
3. How few machines hold 1,000,000/s, and does the join keep up while a zone is refilled (K32)?
4. Do connections and shuffle requests, which grow with the square of the nodes, show on 300 machines through the loss of a zone? On one machine, 300 nodes do not bear load.

## Method

The machines are AMD EPYC VMs with 4 GiB a core, joined by tunnels that use their own cores, with a round trip of 2 to 3 ms. Their hosts have other tenants. Each figure is of one run, without TLS.
The *probe* is a bare log on two of three disks, at 40,000/s, which ran on three of the same machines just before or after. Its first second is a cold start, and is included.
A *power loss* kills a node and drops its unsynced writes; its files on tmpfs are deleted, as a reboot would. A *lost zone* is stopped with SIGSTOP, and later killed and started on empty disks.

## 300 nodes on one machine

`cluster start --nodes 300` with the seven aggregates of `chaos`, on an otherwise idle VM of 32 cores and 64 GiB, with commit 1f3dafab. It was ready after 177 s, in 36 GiB. `chaos --url` then sent 20 payments a second. After 40 s a zone was killed and wiped,
and its 100 nodes were ready 100 s later. **The run has no audit:** a call of `chaos` passed its deadline near the end, which ended it. The load average was 650 to 890, the p99 0.4 to 1.9 s, and the controller was elected 31 times.
An earlier try, on a busy machine, was not ready after six minutes. So, as on release 0.2.0, one machine starts 300 nodes but cannot test them.

## Three machines through a power loss

Commit f3bd67ba, on three machines of 8 cores and a caller. 200 gateways sent 40,000/s for 120 s, with 20 million pending predictions. One node lost power in second 57, and was started 10 s later.

| | p50, ms | p99, ms | Late seconds |
|---|---|---|---|
| labeljoin | 9.8 | 22.8 | 20 of 120; 6 of the 35 from second 56 on |
| The probe, before | 5.2 | 41.9 | 2 of 25 |
| The probe, after | 8.7 | 41.9 | 23 of 30 |

No request failed, the audit passed, and a call cost 82 µs. `bench` gave 56% of the late requests that it could explain to the hosts, which took 3 to 11% of each machine on average, and 41% to syncs.
The probe's median moved by 3.5 ms between its two runs, so the margin above it, 1.1 or 4.6 ms, does not decide the target of 1.5.

One node's power loss cannot show a missing fsync, since two copies remain. So `chaos --url` then ran for 110 s at 3,000/s, with aggregates, while **all three machines lost power at once, twice,** and one of them once more.
Its full audit passed, with 334,021 records and 2.9 million examples.

## 1,000,000 a second

Commit f6f781d2, on machines of 8 cores with 16 callers of 4, which sent gRPC batches every millisecond. The clock ran at speed 86,400. Both audits passed, on 300,000 examples, and no request failed.

| Machines | Seconds | CPU, µs | p50, ms | p99, ms | Late seconds | The probe's p50 and p99 |
|---|---|---|---|---|---|---|
| 18 | 130, with a lost zone | 19.7 | 9.1 | 37.4 | 87 | 5.6 and 29.8 |
| 9 | 40 | 14.8 | 10.2 | 29.7 | 30 | 5.5 and 61.8 |

Release 0.2.0 took 38 µs on 150 machines. Here a node of the 18 used about one core, and the busiest 1.6, so the nodes are not the limit, and six machines would probably do; that was not run.
Neither run *held* the rate, but nor did the probe at a twenty-fifth of it. The callers' own p99 ranged from 26 to 134 ms in the first run, and `bench` gave most of the late requests to the hosts.

| Seconds | State of the 18 | p99 of a second, ms: median, worst | The join's lag |
|---|---|---|---|
| 0 to 35 | Whole | 33, 142 | At most 0.4 s |
| 35 to 56 | A zone is silent | 39, 63 | 6.3 s at the failover, then 0.5 |
| 56 to 104 | It starts empty, and is refilled | 27, 272 | At most 0.6 s |
| 104 to 130 | Whole | 23, 30 | At most 0.7 s |

**The join kept up during the refill** (K32), which took 48 s. The run that showed K32 had joiners of one core, and that was not repeated.

## 300 machines

Commit f3bd67ba, on 150 scorers of 2 cores, 147 joiners of 1 and three coordinators of 4. Eight callers, of 200 gateways each, sent 40,000/s for 170 s, with 20 million pending predictions.
The controller's zone was silent from second 40 to 105, and returned empty.

- The audit passed, on 2 million examples. The callers' files were not fetched, so only seven callers' summaries remain. 13 of their 6 million requests failed, in seconds that are not known.
- All 300 nodes were up 21 s after the restart, and `under_replicated_count` was 0 after 33 s. Both were sampled every 12 s.
- The join's lag was at most 1.3 s while whole, 2.1 s at the loss, and **14 s at the return**, for about 12 s. So joiners of one core still fall behind then.
- The callers' p50 was 7.0 to 15.5 ms, and their p99 19, 22, 23, 68, 81, 85 and 215 ms. The worst lost 60% of its CPU time to its host for the first 100 s, and had a p99 of 13 to 18 ms in most seconds afterwards.
  The median machine lost 7%, and a tenth of them over 26%. The probe had a p50 of 16.8 ms and a p99 of 116.
- The cluster used 60 cores, or 1,451 µs a call: a scorer 0.31, a joiner 0.05 and the busiest coordinator 0.74.
- **The squares do not show.** A scorer or joiner had 390 to 620 connections, and two coordinators about 1,000. The shuffle carried 23 MB/s in all, and the heartbeats 11.6 MB/s.

The network workload then ran on the same machines, with commit c175de36 and 2 million cards, and **never began**. After the import of 8 million rows the join stood still for over three minutes, and 87 of 150 copies of the
aggregates had not caught up. Every copy scanned every partition for its own slot, so a joiner decoded each row 150 times. No run on three nodes could show that. [aggregates-feed.md](../decisions/aggregates-feed.md) has the fix. Whether it suffices at that size needs the same machines again.

**It does.** On 300 new machines with commit 1f3dafab, the copies had applied the same import within 130 s, and the join went on. 20,000/s then ran for 110 s, and a zone was silent from second 30 to 50 and returned empty.
All eight audits passed, the first with 3.9 million aggregate values. `under_replicated_count` was 0 about 75 s after the restart.

It is slow, though. The callers' p50 was 32 to 43 ms and their p99 about 250; before the fault, a second's p99 was 60 to 110 ms. The probe had 6.9 and 137. 27 of 2.2 million requests failed. No value was missing before the fault, and 3% were over the
whole run, until its end. A call cost 5,200 µs: a scorer gets about 130 requests a second, so probably nearly every request is a message of its own to each copy of its slots. Aggregates suit few, large scorers.

## 100 million cards

18 machines of 8 cores, with eight callers of 4. Only the log and the identity were on the volume that a power loss affects, since it has 8 GiB.

**The first attempt,** with commit f8ab4665, imported 400 million payments at 2.3 million a second. Five of the six slots applied them within about five minutes. The sixth has the busiest merchant, with 60 million rows, and was still about 1,100 cuts behind after 13 minutes.
Its shard's thread was saturated in `Page.computeByteCount`: while a large key's rows waited for a page, each further row charged the whole tree to the cache. Charging a large tree less often removed that, but a review showed that it let the cache exceed its budget, so a tree now [counts its bytes as it changes](../decisions/aggregates-storage.md).
The faults of that attempt met no traffic. Its wiped zone refused to start, rightly: a node whose separate log directory is empty asks whether the device is mounted.

**The second attempt** had commit 7779b9b8, with the less frequent charges. The import took 165 s, and five of six sampled copies had applied it 10 s later; two copies of the busiest merchant's took 440 s more. Then 80,000/s ran for 180 s.
One node lost power in second 36 and was started 10 s later. A zone was silent from second 70 to 90, and returned empty.

All eight callers' audits passed. The first one's checked 2.2 million records and 4.9 million aggregate values.

| Seconds | State | p50 and p99 of the median second, ms | Replies that lacked values | Failed requests |
|---|---|---|---|---|
| 0 to 35 | Whole | 21, 55 | 0 | 0 |
| 35 to 56 | A node loses power, and returns | 33, 94 | 31,000, in six seconds | 0 |
| 70 to 91 | A zone is silent | 24, 57 | 0 | 188, in its first two seconds |
| 91 to 180 | It is refilled | 30, 80 | 30,000, in eight of the last 13 seconds | 0 |

**The target of 99.9% is missed by far:** the callers' `on_time_share` was 24 to 30%, and 0.42% of the replies lacked values. The probe, on idle machines six minutes earlier, had a p50 of 6.4 ms and a p99 of 25.

- The hosts took 1 to 27% of each node, and the nodes were idle for 29 to 54%. `bench` gave 70% of the late requests that it could explain to syncs, and 24% to the hosts. A request waits for three round trips and for the slowest of its slots.
- **A call cost 500 µs, against 164 on three nodes.** The probable cause is the calls to the copies, which each scorer sends to all 18 on every tick, with a few rows in each. No profile was taken.
- Why values were missing around the power loss and late in the refill was not traced. Both coincide with seconds whose p99 was near or over the 200 ms deadline of a call.
- A copy took 94 B of memory a card, and 363 B of disk. Most of the memory is probably the caches of 18 heaps.
- The join's lag stayed under 4.1 s. Its copies were back about 250 s after the restart. Two copies of the aggregates were still being rebuilt after 290 s, when the run was ended.
