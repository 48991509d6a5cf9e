# Latency runs of 0.2.0

These runs predate the single tick of the log, the gateways of `bench` and its attribution of late seconds.
[latency.md](../../docs/latency.md) has the current figures.

The targets, at 40,000 authorizations a second on three nodes: a p99 of 10 ms, no second with a p99 over 25 ms, and at most
100 requests over 25 ms when a node is killed or paused. **They are met in some runs on one machine, and not on three 2-core
machines.** No request failed in any `bench` run on this page, and every audit passed.

Latency is measured open loop, at the client, from the intended send time. The client uses gRPC, batches for 4 ms and hedges after
8 ms. A batch has about 160 requests, so one slow batch exceeds the 100. [tools.md](../../docs/tools.md#bench) describes the faults. All machines
are AMD EPYC VMs on shared hosts.

## One machine

```sh
bin/labeljoin bench --audit-examples 300000 --fault kill --fault-node n1
```

Each row is one run with 20 million pending predictions and 1.2 million requests in 30 s. Every run includes checkpoints, merges and
about one model switch a second. A killed or paused node returns after 10 s, so `kill` includes a cold JVM and its catch-up.

On 16 vCPUs of a VM whose other 16 ran builds and tests, on the same disk:

| `--fault` | The node was | p50, ms | p99, ms | Worst second, ms | Over 25 ms | Hedged | Highest join lag, s | Highest model age, s |
|---|---|---|---|---|---|---|---|---|
| `kill` n1 | Trainer | 6.1 | 10.5 | 15 | 0 | 3.3% | 1.0 | 7.1 |
| `kill` n2 | | 5.9 | 10.0 | 15 | 0 | 5.2% | 1.5 | 3.7 |
| `kill` n3 | Controller | 5.6 | 10.6 | **38** | **1,602** | 2.8% | 2.4 | 3.7 |
| `kill` n3 | Controller | 5.5 | 9.3 | 15 | 64 | 4.2% | 2.4 | 3.7 |
| `pause` n1 | Trainer | 5.8 | 10.1 | 18 | 0 | 4.7% | 0.3 | 4.6 |
| `pause` n2 | | 5.5 | 9.2 | 11 | 0 | 3.1% | 0.3 | 6.4 |
| `burst` | | 6.0 | 9.9 | 13 | 0 | 0.1% | 0.3 | 3.3 |
| `replay` | | 7.3 | 15.4 | 22 | 340 | 0.8% | 0.4 | 3.1 |

On a 32-vCPU VM that ran nothing else, but whose host was contended at first. The second column is how long its vCPUs waited for the
host in the whole run of about 110 s. The first four runs were slow before their fault too.

| `--fault` | Host wait, s | The node was | p50, ms | p99, ms | Worst second, ms | Over 25 ms | Hedged | Highest model age, s |
|---|---|---|---|---|---|---|---|---|
| `kill` n1 | 633 | Trainer | 32 | 237 | **401** | **737,833** | 5.8% | **12.2** |
| `kill` n2 | 636 | | 10.1 | 66 | **113** | **155,867** | 5.9% | 4.1 |
| `pause` n1 | 312 | Trainer | 8.1 | 23.6 | **38** | **9,002** | 13% | 3.6 |
| `pause` n2 | 349 | Controller | 7.3 | 19.2 | 24 | **1,541** | 12% | 5.1 |
| `kill` n3 | 33 | Controller | 6.1 | 14.3 | 24 | **502** | 6.1% | 4.8 |
| `pause` n3 | 79 | Controller | 5.6 | 11.5 | 17 | 0 | 3.5% | 5.7 |
| `restart`, 45 s | 90 | Each in turn | 6.0 | 16.2 | **27** | 1,699 | 12% | 6.8 |
| `replay` | 1 | | 4.8 | 10.1 | 15 | 0 | 0.2% | 3.4 |
| `burst` | 16 | | 4.9 | 8.8 | 11 | 0 | 0% | 3.7 |

- **While a node is down**, every append needs both others, so hedging cannot hide a stall of either. In traced runs the slow requests came from
  collector pauses of 15 to 20 ms, stalls of the disk that the nodes share, and the host. The runs above were not traced.
- **Label replay.** A scorer that is scoring [limits labels](../../docs/api.md#limits) to 40,000 a second plus one per scored request, by
  delaying their replies. The replays sent 1.8 and 1.9 million labels in about 10 s. A scorer that gets no payments has no limit, so send
  a replay to those that do.
- **Failover.** The targets are 5 s of join lag and 10 s of model age; a model is normally up to 3 s old. The join lag of `pause` runs is not
  reliable: the status is sampled once a second, and a call that gets no answer gives no sample.

## Separate machines

```sh
bin/labeljoin bench --print-config --speed 10368 > pipeline.yaml   # start the cluster with this
bin/labeljoin bench --url URL,URL,URL --pending 0 --warmup-seconds 60 --seconds 120
```

Each of three machines has every role, and the client has a fourth. Measurement starts after 70 s of load. Runs with a partition add
`--allow-stale-versions`. Commas separate two runs.

| Cores | Phase | Seconds | Median second's p99, ms | Worst, ms | Seconds over 25 ms |
|---|---|---|---|---|---|
| 2 | No fault | 60 | 25, 23 | 122, 38 | 31, 18 |
| | One killed | 10 | 36, 39 | 70, 66 | 8, 10 |
| | Its return | 30 | 30, 28 | 54, 55 | 27, 16 |
| 4 | No fault | 29 | 17 | 25 | 1 |
| | One killed | 10 | 26 | 41 | 6 |
| | Its return | 30 | 19 | 28 | 2 |
| | One cut off | 13 | 24 | 34 | 4 |
| 8 | No fault | 31 | 17 | 23 | 0 |
| | One killed | 10 | 21 | 27 | 2 |
| | Its return | 30 | 18 | 26 | 1 |
| | One cut off | 13 | 19 | 24 | 0 |
| | One disk capped at 20 operations a second | 36 | 21 | 36 | 12 |

**No size kept every second within 25 ms.** The p99 of a whole run, faults included, was 32 ms with 2 cores, 22 ms with 4 and 20 ms with 8. Four
cores are thus the smallest size whose overall p99 is within the bound, and eight miss it by 2 ms in the worst second of a kill.

- **The network** takes most of the bound. Traffic passes through tunnels that run on the nodes' cores. Under load a 40 KB round trip takes
  3 ms at the median and 9 ms at the 99th percentile, and a request makes two, after up to 4 ms of batching.
- **CPU.** With one node down, a 2-core survivor is 50 to 70% busy. The node takes 0.6 to 0.9 cores: 0.12 for clients, 0.10 for the log, 0.05 for commits,
  0.08 for the join, up to 0.13 for the learner and up to 0.18 for the JIT compiler. The tunnels take 0.3 more.
- **A slow disk** held the join back for up to 15 s, and models became 32 s old.

### All but the scorers down

Nine machines of 2 cores: three scorers, three joiners, and three that are trainer and coordinator. One run of
`bench --url ... --pending 0 --seconds 860` at clock speed 480.

| Phase | Seconds | Median second's p99, ms | Worst, ms | Seconds over 25 ms |
|---|---|---|---|---|
| No fault | 95 | 18 | 28 | 2 |
| All but the scorers down for 10 minutes | 550 | 18 | 44 | 63 |
| Meanwhile, a scorer killed and restarted | 50 | 26 | 91 | 27 |
| Catch-up, in three parts | 20, 40, 40 | 23, 28, 19 | 69, 46, 30 | 9, 31, 5 |
| Caught up | 59 | 18 | 62 | 15 |

The joiners caught up 24 million predictions in 80 s, their start included. Resident memory peaked at 0.9 GiB on joiners and 1.0 GiB on
scorers.

## Plain HTTP callers on two cores

Commit ebd833d has `plain-load.sh`, the second load driver that these runs used.

```sh
bin/mvn -q -pl benchmarks -am -DskipTests package
benchmarks/plain-load.sh http 0,1 2,3 kill 1000:25
```

All three nodes share two cores. The caller starts when `cluster start` returns, which takes 11 to 15 s, and neither hedges nor retries. One node is
killed after 10 s and restarted 5 s later, on the same cores. The two others get the requests. Three runs on each machine; all figures are
a second's p99 in ms.

| Machine | First second | Worst of seconds 2 to 10 | Of 11 to 15, with one node down | Of 16 to 25, while it starts |
|---|---|---|---|---|
| A VM that ran nothing else | 31, 50, 35 | 26, 22, 21 | 20, 21, 17 | 53, 43, 38 |
| A VM that was busy on its other cores | 75, 97, 88 | 48, 33, 30 | 46, 35, 28 | 40, 54, 70 |

## Overload

```sh
benchmarks/plain-load.sh http 0,1 2-9 none 20000:8 250000:10 20000:6
benchmarks/plain-load.sh grpc 0,1 2-9 none 30000:8 120000:3 150000:3 180000:3 30000:3 750000:10 30000:5
```

All three nodes share two vCPUs of a VM that was busy on others. They sustain about 50,000 HTTP requests or 110,000 streamed payments a second
without a refusal. The caller is open loop, pipelines, and never retries. Commas separate repeated runs.

| Over 10 s | HTTP at 250,000/s: 5 times capacity | gRPC stream at 750,000/s: 7 times |
|---|---|---|
| p99 of the refusals in the first second, ms | 950, 786, 811 | 700, 594 |
| In the later seconds, ms | 84 to 432, 75 to 228, 52 to 311 | 131 to 692, 113 to 332 |
| Scored in each later second | 33,000 to 66,000 | 48,000 to 155,000 |
| Refusals end after | 2 s | 1 s |
| A node's resident memory afterwards, MiB | 426, 433, 432 | 748, 639 |

The first second is slower because a scorer first treats the excess as a burst and answers it, for 250 ms over HTTP and 500 ms on a stream.
Batches that set `wait_on_overload`, as the Java client's do, are slowed by flow control instead. That client refuses locally beyond
`maxPendingCount`. Unary gRPC calls beyond 1,024 a connection wait in the caller's library; their overload has not been measured.

## Runs before the failover's warm-up

Each row is one run of 10 to 24 s, before the clients [warmed their failover](../decisions/late-seconds.md#the-second-of-the-kill). The 200,000/s run has `--pending 0`.

| Callers | Fault | Collector | Hedge delay, ms | p50, ms | p99, ms | Worst second, ms | Over 25 ms | Hedged |
|---|---|---|---|---|---|---|---|---|
| Batches, 40,000/s | `kill` | G1 | 8 | 5.0 | 10.6 | **33** | **759** | 4.0% |
| | `kill` | ZGC | 8 | 6.1 | 13.1 | **29** | **1,180** | 3.8% |
| | `replay` | ZGC | 8 | 6.2 | 12.7 | 19 | 203 | 0.5% |
| Gateways, 40,000/s | `kill` | ZGC | 12 | 4.9 | 10.1 | 19 | 98 | 0.1% |
| | `kill` | ZGC | 8 | 5.0 | 11.1 | **46** | **1,396** | 2.4% |
| | `pause` | ZGC | 8 | 4.8 | 10.9 | 21 | **331** | 1.7% |
| Gateways, 200,000/s | | ZGC | 8 | 7.1 | 14.1 | 16 | 50 | 10% |

The ten-run series of 81e1704 in docs/latency.md replaced these. Its gateways meet the target of a median of 100 late requests and nine runs without a late second. Its batches meet the median, but have seven such runs.

## Small separate machines, before release 0.4

Machines of 2 to 8 cores do not hold the bound at 40,000/s. In these single runs of commit 8e8008b (f871c2f for 8 cores, without `--pending`), each node had its own VM and was confined to the stated cores. A fourth VM ran
`bench --url ... --pending 3000000 --seconds 90`, over tunnels with a round trip of 2 ms or more. One node was killed for 10 s, or lost power in the first run. The probe only logs to two of three disks, and ran without a fault; its first 3 s are left out.

| Callers | Cores a node | p50, ms | p99, ms | Late seconds | Main causes | The probe's p50, and its late seconds |
|---|---|---|---|---|---|---|
| Gateways | 8 | 16.6 | 34 | 80 of 90, also before the fault | Not established | Not run |
| Gateways | 4 | 14.3 | 36 | 70 of 90 | Time stolen by the VMs' host | 10.3 ms; 6 of 57 |
| Batches | 2 | 12.8 | 31 | 32 of 90, of which 23 followed the kill | Too few cores, and collector pauses | 7.8 ms; 1 of 47 |

In three runs of release 0.3.0 by others, on two cores a node, 2 to 14 of 60 seconds were late, all during a node's failure or return. With only the scorers up, on release 0.2.0 and
two cores each, 63 of 550 seconds were late.
