# The cost of a call in a large cluster

## Problem

A call of the network workload cost 500 µs on 18 scorers, against 164 on three. The target was at most 1.5 times the cost on three. **It is missed:** 375 to 430 µs. A model did the work and the runs.

A scorer calls three copies for each slot in each round, and there is a slot for each three scorers. So a round of N scorers has N² calls: 9 for three, and 324 for 18, for the same 240 payments.

`bench --nodes 9` cannot show that, since its layout has only three scorers (252 µs at 20,000/s). The runs below made every node a scorer and a joiner, with `init` and a topology.

## Nine scorers on one machine

16 cores of a busy VM, tmpfs, 20,000/s and 300,000 cards. One audited run each. At 3 ms, a scorer used 4 ms of CPU time for a round of seven payments:

| Threads | Share | Most of it |
|---|---|---|
| `peer-scoring` | 29% | Sends 7%, waiting in epoll 4%, waking other threads 2%, receives 2% |
| `aggregates` | 26% | Parking and waking 8%; reads from tmpfs 4% |
| `client` | 20% | The model with cold caches 7% |
| `log-commit` | 5% | |

| A round every | CPU, µs | p50, ms | p99, ms |
|---|---|---|---|
| 3 ms | 612 | 7.9 | 30 |
| **6 ms** | 449 | 8.0 | 29 |
| 9 ms | 411 | 10.6 | 21 |

The cores were three quarters busy at 3 ms, which hides the wait that a longer round adds. 18 scorers would saturate this machine at any rate, and saturation makes batches larger, so they were not run on it.

## Question for separate machines

Does a call on 18 scorers cost at most 1.5 times one on three, with separate disks and real round trips, and which values and requests does a lost zone then cost?

18 VMs of 8 cores and four callers of 4 ran 80,000/s with a million cards, without TLS. The round trip was 2 ms or more, through tunnels that use the VMs' cores. The bare quorum log at 40,000/s had a p50 of 4.9 ms and a p99 of 14,
or 6 to 10 after its first second. The new build had timing probes, and the first part of [the shards' changes](aggregates-shard-tasks.md).

Each variant ran once, for 30 s. **These four have no audit:** the script's timeout ended `bench` before it. So they compare only the machines' busy time, of which the tunnels take about half.

| Variant | Cores busy | p99 of the median second, ms |
|---|---|---|
| Release 0.4.0 | 43% | 51 |
| **A round every 6 ms** | 37% | 57 |
| That, and the standby gets its batches together every 15 ms, in one packet (commit 846d2f5c) | 37% | 67 |
| The same with a round every 9 ms | 35% | 62 |

The hosts took up to 31% of single machines, differently in each run, so the latencies do not rank the variants.

The chosen variant then ran for 90 s, and all four callers' audits passed. A zone was silent from second 35 to 55, and returned empty.

| | Release 0.4.0, [earlier](../runs/scale-0.4.md#100-million-cards), with 100 million cards | Now, with a million |
|---|---|---|
| CPU of a call, µs | 500 | 432 over the run; about 375 before the fault, by the threads' counters |
| Before the fault: p99 of the median second, ms | 55 | 55 |
| `on_time_share`, by caller | 24 to 30% | 32 to 39% |
| Failed requests | 188 | 31 |
| Replies without values | 0.42% | 0.41% |

The state differs a hundredfold, so that is no fair comparison of the CPU. Before the fault, `aggregates` took about 110 µs, `peer-scoring` 90, `client` 65 and `log-commit` 30.

Values were missing in six seconds: 1,800 replies 3 to 4 s after the zone fell silent, 3,500 in the 3 s after it was killed and started, and 24,500 in seconds 65 and 66, when its cold scorers began to serve. The causes within those seconds, and those of the failed
requests, were not traced.

Three of these VMs could not give the other side of the ratio. At 80,000/s every second's p99 was over 300 ms, and so was the bare log's in half of its seconds at the same bytes, presumably since the tunnels were saturated. Against the 150 to 165 µs of three nodes on one machine, the ratio is about 2.4.

## Choice

From three slots on, a scorer reads its sockets and calls the copies at every second tick. That costs a request 1.5 ms on average, and 3 at most. Clusters without aggregates, or with up to six scorers in equal zones, are unchanged.

## Wrong guesses

- **That nearly all of the excess is per round.** Then twice the interval would have halved it. It removed about a quarter of the cost on one machine, and less on 18.
- **That the standby's calls, a third of the messages, are a third of their cost.** They wake no shard, and merging their packets saved nothing that these runs resolve. With it, `AggregateDeadlineTest` also missed its bound by 10 ms.

## What stands in the way

A call to a copy carries 13 keys, and is divided among three shards. So a node ran 10,500 tasks a second on its shards for 4,400 payments, at about 48 µs each with their wake-ups.
A request also waits for the slowest of six slots: one call took 3.8 ms at the median, and a round 6.7.

Two designs were not built. The reader could merge the batches of its zone's scorers, and call the witness and the standby once for all: 144 calls a round instead of 324, for one more hop and a new protocol. And a lightly loaded copy could run all of its shards on one thread, which needs shards that move between threads.
