# The garbage collector

The default was G1, then generational Shenandoah, and is G1 again. ZGC lost [the third round](#third-round-zgc-again). [The second round](#second-round-why-g1-paused) has the
present choice.

## Problem

With G1 and a pause goal of 8 ms, nodes paused for 10 to 74 ms, about once in two seconds each. A
hedging client hides the pause of one node in three. While a node is down it cannot: every append
needs both survivors, so a pause of either stalls all requests. The worst second of the first `kill` run
(48 ms) lay next to a pause of 36 ms. A caller that does not hedge sees every pause.

## Options

`bench --rate 40000 --pending 5000000 --seconds 45`, with three nodes and the client on one 8-core VM
and no huge pages. Each VM ran two collectors in turn. The hosts were shared and differed widely, so
compare within a row.

| VM | Fault | Collector: requests over 25 ms, worst second in ms, CPU in µs | Collector: the same |
|---|---|---|---|
| 1 | none | G1: 10,082, 59, 71 | ZGC: 506, 24, 74 |
| 2 | none | G1: 38,261, 266, 79 | ZGC: 372, 23, 75 |
| 3 | none | Shenandoah: 0, 15, 68 | ZGC: 0, 20, 70 |
| 4 | none | Shenandoah: 0, 11, 65 | ZGC: 0, 15, 56 |
| 5 | none | Shenandoah: 0, 16, 58 | G1: 415, 25, 54 |
| 6 | none | Shenandoah: 701, 32, 66 | G1: 308, 24, 54 |
| 7 | kill | G1: 3,699, 48, 76 | ZGC: 2,526, 30, 77 |
| 8 | kill | G1: 4,676, 32, 81 | ZGC: 80, 20, 72 |
| 9 | pause | G1: 17,082, 129, 68 | ZGC: 205, 23, 56 |
| 10, a slow host | pause | G1: 14,036, 39, 69 | ZGC: 59,085, 84, 68 |

The safepoints of three nodes added up to 380 to 1,210 ms in a run with G1, 3 to 6 ms with generational
Shenandoah, and 2 to 200 ms with ZGC. ZGC's large sums are single waits for a thread to reach the safepoint.

## First choice

Generational Shenandoah. ZGC's latency is about the same, but its heap is shared memory, which gets no
transparent huge pages under the usual `madvise` setting, and page faults are the largest CPU cost at high
rates ([roofline.md](../runs/roofline.md)).

- It costs CPU: 17.2 µs against G1's 14.1 at 600,000/s, one run each. The CPU target is 12 µs, which
  both miss. The latency bound is the user's requirement, so it decided. G1 stays as a documented option.
- The young generation is capped at a quarter of the heap and memory is not returned. Otherwise Shenandoah
  cycles through the whole heap, and faults in every page of it.
- A local cluster with under two cores a node keeps G1. On two cores in all, requests waited 30 to 130 ms
  for a core with G1 and ZGC alike.
- At `-Xmx384m` under a label replay, one node ran six full collections of 54 to 214 ms, each after failing
  to allocate an array of 17 to 19 MB. A local cluster keeps G1 below a heap of 1 GiB too.

## Wrong guesses and failures

- Huge pages and a fixed young generation were expected to shorten G1's pauses. On a busy machine they still
  averaged 21 ms and reached 76 ms, against 2.5 and 16 ms for Shenandoah beside it.
- `-XX:-ShenandoahUncommit` is an experimental option. A whole round of runs on separate machines failed to
  start without the unlock option, and could not be repeated. All figures from separate machines are
  therefore of G1.

## After the choice

With huge pages, on 12 cores of a VM without other users, `--fault pause` gave 720 requests over 25 ms and 40 µs with G1 (one run),
and 38 and 3,238 requests and 64 and 60 µs with Shenandoah. So the CPU cost at 40,000/s may be half, not a fifth, and
the gain in latency is not established by these three runs. Three alternating runs of each are still due.

## Second round: why G1 paused

Shenandoah cost 15.9 µs per authorization at full rate against G1's 11.1, with a target of 12, and Oracle's JDK lacks it. So the
question became why a young pause took 10 to 70 ms. `-Xlog:gc+phases=debug,gc+age=trace,gc+cpu,safepoint` showed three causes.
Card scanning took about 1 ms, and the time to safepoint was usually under 1 ms.

1. **Survivors were copied again and again.** One 18 ms pause copied 71 MB, of which 40 MB had been copied before.
2. **Page faults.** With every survivor promoted at once, one node copied 25 MB in 5 ms and, seconds later, 8 MB in 40 ms, all of it
   system time. A probe showed that the first write to 2 MB takes 9 ms on these VMs, with or without huge pages: the host allocates
   memory on demand. The slow pauses were those that promoted into regions that had never been used.
3. **Code unloading** took 21 ms of a 22 ms remark pause. A small heap has a remark every few seconds.

`bench --pending 2400000 --seconds 21 --fault kill`, with three nodes and the client on one 8-core VM. One run each, on a shared host.
The pauses are those over 1 ms of all nodes.

| Options, each row adding to the one above | Pauses | Median, ms | 90th percentile | Longest |
|---|---|---|---|---|
| Young generation of 1 GB, default tenuring (16 cores of another VM, 30 s) | 13 | 21.5 | 51 | 54 |
| 128 MB, `MaxTenuringThreshold=0` | 43 | 11.4 | 47 | 89 |
| A heap that starts at 768 MB and is faulted in by `HeapPrefaulter`; 256 MB young | 25 | 11.0 | 28 | 35 |
| **128 MB young, no class unloading** | 48 | 6.1 | 16 | 22 |

The last row on 16 cores, with 20 million pending: 5.1, 9.4 and 17 ms. What remains is the copying of up to 35 MB while a joiner takes
over, collector threads that wait for a core, and a remark that expands the heap (8 of 15 ms).

**The load generator was the other half.** Requests that were slow with no pause on any node had been sent late, by up to 500 ms.
`bench` ran on ZGC, whose heap gets no huge pages and kept growing into new memory. It now runs on G1 with a prefaulted heap. Together
with the last row above and the [pacer's threshold](../runs/tail-latency.md), the worst second of a `pause` run fell from 225 to 23 ms; the
three were not measured apart, but the late sends were gone.

### Rejected

| Option | Result |
|---|---|
| Shenandoah with `ShenandoahControlIntervalMin=10` and `Max=20` | Its control thread fell to 0.5 µs. On 16 cores a `kill` run had no request over 25 ms, as had G1 just before it. On 8 cores it had 2,671, and a 62 ms wait for a safepoint. The barriers' cost at full rate stays |
| `MaxTenuringThreshold=1`, 256 MB young, regions of 1 MB | Median 13 ms, longest 70 ms, without prefaulting |
| `-XX:+AlwaysPreTouch` | Not measured. At 4.5 ms per MB it would delay the start by seconds, and it touches an expansion inside the pause |
| A 0.3 ms time slice for the collector's threads | Median 6.1 against 6.7 ms, and the same 90th percentile, alternating every 5 s within one run |
| That, and nice 15 for compilers and background threads | Median 5.3 ms, the same 90th percentile |
| One collector thread, for three nodes on two cores | No difference in three pairs of runs |

### Costs

- A node's resident memory includes its whole committed heap, at least 768 MB, from the start.
- Compiled code is freed only by a full collection. A node generates no classes and recompilation is bounded, so the code cache should
  stop growing, but no run was long enough to show it.

## Third round: ZGC again

A review held 1,000,000/s on tmpfs with ZGC and a pre-touched heap of 3 GB, where G1 missed. So ZGC was made the default for nodes with 2 cores and
2 GiB, and for `bench`. `HeapPrefaulter` faulted in its first 768 MiB in the background, and `HeapSizer` moved its soft limit with the live
data and the allocation rate. The runs below reversed that: **G1 stays, and `bin/zgc.options` is the switch.**

Nodes and client ran the same collector. The client sent batches, with 60 times the rate pending, or none at 600,000/s. Commas separate alternating runs.

| Machine and load | Collector | CPU, µs | Over 25 ms | Start of three nodes, s | Resident MiB a node |
|---|---|---|---|---|---|
| 32 idle vCPUs, 40,000/s, `kill` | G1 | 60 | 759 | 6.5 | 1,220 |
| | ZGC | 72 | 1,180 | 9.4 | 1,130 to 1,270 |
| 32 idle vCPUs, 600,000/s | G1 | 12.3 | 1.3 million; p50 14 ms | 6.7 | 1,270 to 1,680 |
| | ZGC | 18.3 | 6.0 million; p50 811 ms | 7.3 | 1,240 to 1,620 |
| 8 vCPUs, 40,000/s, `kill` | G1 | 76, 55, 80 | 4,251; 1,842; 6,907 | 8.0, 6.8, 7.8 | 1,010 to 1,190 |
| | ZGC | 83, 74, 91 | 14,612; 3,907; 29,382 | 10.5, 8.5, 8.7 | 1,020 to 1,210 |
| 6 vCPUs, 20,000/s | G1 | 168, 162, 161 | 1,598; 102; 458 | 8.7, 8.0, 8.0 | 1,010 to 1,030 |
| | ZGC | 174, 156, 162 | 3,175; 101; 631 | 10.8, 10.4, 9.5 | 1,010 to 1,150 |
| 2 vCPUs, 5,000/s, initial heap 256 MiB | G1 | 268, 273 | 62,276; 17,951 | 15.2, 12.0 | 420 to 600 |
| | ZGC | 299, 286 | 65,688; 18,389 | 20.1, 14.7 | 630 to 770 |

- The ZGC run at 600,000/s began while the previous run's audit was ending, and its heap was half of the review's. It does not refute the review.
- One earlier pair on 8 vCPUs favoured ZGC: 232 late requests and 59 µs, against G1's 3,181 and 69. That heap was 1,500 MiB with `-XX:+AlwaysPreTouch`, which
  cost the restarted node about 5 s of CPU time before it could serve. A large pre-touched heap is thus the variant that remains to be measured, where memory and start-up time are free.
- **Wrong guess:** that G1's pauses cause most late requests at 40,000/s. [The attribution](late-seconds.md) named a collector in neither G1 run on 32 vCPUs
  among their worst seconds, and in about a third of the late requests of the first two G1 `kill` runs on 8.
- The likely cause of ZGC's cost is its heap of shared memory, which gets no huge pages here. That was not isolated.

## Fourth round: the network workload

At 80,000/s a node collected every 0.4 s, promoted 30 to 40 MB, and paused for 5 to 10 ms. [The shards](aggregates-shard-tasks.md) made most of that. Afterwards, at 30,000/s on a busy machine, a young pause took 5.2 ms at the median, of which copying was only 1.2:
scanning the cards took 1.4, the roots 1.1, and the serial phases 1.8. So fewer survivors cannot shorten it much further.

Three nodes on an otherwise idle VM of 32 vCPUs, 80,000/s, 5 million cards, 60 s with a kill. The runs alternated, and all audits passed. The second and the last row also had [the stronger delays](bulk-writes-yield.md) of background writes.

| Collector | `on_time_share`, % | Late requests that overlapped a collection | CPU, µs |
|---|---|---|---|
| **G1** | 95.5, 97.9, 97.0 | 24,000, 7,600, 19,500 | 149, 138, 144 |
| G1 with `G1MixedGCCountTarget=32` | 91.5, 97.6, 85.4 | 17,200, 17,700, 26,900 | 147, 142, 140 |
| ZGC, one run | 98.0 | Under 500 | 151 |
| Generational Shenandoah, one run | 98.2 | Under 1,100 | 173 |

G1's pauses overlap 0.2 to 0.5% of the requests that way, which alone exceeds the 0.1% that may be late. But syncs still cost three to eight times as many, and single runs do not separate ZGC from G1's best. G1 stays; `bin/zgc.options` is the next thing to
measure once the disk is no limit.

Two rare pauses are longer. A remark that grew the heap from 2.1 to 3.4 GB took 80 ms, all of it system time, and mixed collections took 8 to 16 ms. Neither was removed.
