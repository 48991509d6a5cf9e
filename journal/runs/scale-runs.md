# Keeping one controller and a one-level shuffle at 300 nodes

## Problem

Nothing above 30 real nodes had run. There, an idle scorer or joiner took 3.1 to 3.5% of a core, and the shuffle's requests
per cut grow as joiners times groups. The design left a two-level relay open. [The report below](#the-report-of-release-020) has the final figures.

## Options

| Option | Evidence | Decision |
|---|---|---|
| Relay the shuffle in two levels | 7,350 requests per cut at 300 nodes, exactly as computed: 83 a second per node. A joiner used 0.06 to 0.10 cores in all | Not built. It would send every record twice to save a few percent of a core |
| Spread cuts by gossip | 6.4 MB/s from the controller at 300 nodes; its node used 0.71 cores | Not built. It is the first thing to do for 1,000 |
| Poll less when idle | With 285 local nodes, 15 s after start: scorers 2.5%, joiners 2.2%; half a minute later 2.1% and 1.4% | Not needed. Probably the 30-node figure was higher because its cut interval is 250 ms, not 570 |
| A class-data archive | Start-up took 59 to 136 s, and 111 to 116 MiB a node | Not tried. Memory was within its target, and each trial stalls the machine for minutes |

No change to the cluster's design came from these runs. They added counters for peer requests, ZooKeeper commits and
trainer input, without which the growth could not be seen.

## Earlier series

Commit `45ceee6` on the same kinds of VM. The p99 is the range over the clients that were read, since their histograms were not yet merged.

| Machines | Rate | CPU, µs | p99 after 24 s of traffic, ms | p99 after 46 s, on older node JVMs, ms |
|---|---|---|---|---|
| 3 | 10,000 | 228 | | 33 to 34 |
| 3 | 40,000; 45,000 | 59; 44 | 35 | 38 to 42 |
| 3 | 60,000 | 40 | 44 to 194 | |
| 12 | 40,000 | 122; 84 | 25 to 66 | 15 to 17 |
| 12 | 80,000 | 58; 49 | 26 to 103 | 18 to 19 |
| 12 | 160,000; 130,000 | 34; 34 | 61 to 229 | 58 to 91 |
| 12 | 240,000 | 35 | 1,700 to 4,300 | |
| 48 | 160,000; 120,000 | 120; 111 | 28 to 144 | 19 to 25 |
| 48 | 320,000; 260,000 | 55; 58 | 31 to 42 | 25 to 74 |
| 48 | 400,000 | 41 | | 31 to 553 |

In the last column the 48 machines published no model: the trainer was in one catch-up round for over 4 minutes, after a
`feed_silent` hold that an aborted run had caused.

## Second series

Commit `58d980f`, with 2-core joiners, 8-core coordinators, 39 clients on 150 machines, and a hedge delay of 10 ms:

| Machines | Rate | CPU, µs | p99, ms |
|---|---|---|---|
| 3 | 50,000 | 43.3 | 43.8 |
| 12 | 130,000 | 36.4 | 26.2 |
| 48 | 340,000 | 46.8 | 24.8 |
| 150 | 300,000; 650,000; 1,000,000 | 122.8; 67.8; 48.8 | 20.5; 23.4; 31.4 |

At 1,000,000/s the controller's node used 0.65 cores and received 1,750 heartbeats a second; 300 idle local nodes cost it 44% of a core.

## Third series

Commit `6b0bdf6`; [the report below](#the-report-of-release-020) has it. The controller's node used 0.31 cores at the same rate ([controller-cost.md](../decisions/controller-cost.md)).

- **The spread of CPU was the machines.** Work counters were within 1.02 of the median, and a probe with a fixed task correlated at 0.93 with the scorers' CPU time.
  The probe wakes, makes system calls and computes during the run, because a node's time is mostly of that kind and a neighbour's load changes.
- **Longer client batches were a wrong guess.** On 9 machines with the same load per scorer and client, 2 ms gave a p99 of 10.5 ms, so fewer packets seemed the way. On 150,
  1, 2 and 4 ms gave 25.9, 26.5 and 29.1 ms. The longest saves a fifth of the CPU.
- **The tail grows with the cluster**, at equal load per scorer: 10 to 15 ms on 9 machines, 19 on 48, 26 on 150. A hedge waits for twice the recent latency, about 18 ms, and then needs
  8 ms more, so the p99 cannot fall below that while over 1% of the batches are hedged; 2 to 3% were. A threshold from a percentile is the next thing to try.
- **The join fell behind during the zone's refill**, by 16 s. The lag began with the first handovers, each of which replays the log since a checkpoint, on 1-core joiners
  that were also copying 45 MB/s. That is a guess: nothing was profiled. Holding handovers until the new owner has finished copying would test it.
- **Twelve machines and a second rate on 48 were dropped**, after a run that failed to launch left the 150 idle for 90 s. That pause gave the idle figures.

## Failures and wrong guesses

- **Two failed audits at 48 machines were the harness.** One of 12 clients had exited because it was not caught up at
  `--start-time`, and the audit found exactly a twelfth of each slice missing. Later runs had 46 s of lead instead of 24.
- **A first run at 1,000,000/s lost a client VM**, and has no audit. It was repeated with 39 clients.
- **Percentiles of separate clients cannot be combined**, and client 0, which also reads every node's metrics, had up to four
  times the p99 of the others. Clients now write histograms.
- **The history was expected to load at about 1,000,000/s**, because each old request is looked up in the join, at up to 147 owners
  per batch. It loaded at about 3,000,000/s. The join fell a minute behind, and there were only about 7,000 look-up requests a
  second near the end, so the circuit breaker was probably open. The limit was the 512 MiB of a cut.
- **`feed_silent` held training during that backlog.** By our reading, labels enter cuts at once, but a watermark waits for a cut that
  covers the predictions before it. It then advances with few labels beside it. A fix would credit labels that arrive ahead of
  their watermark. Not built; one `models resume` was sent, before the measurement.
- **The status froze at the loss of the zone**, showing "the controller is starting" for a minute. The cluster was running. The
  benchmark's HTTP calls rotated through 50 adjacent dead scorers, at a timeout each. They now jump to a random scorer after a
  failure; that change was not measured on VMs.
- **295 requests timed out in that second.** The Java client also rotates in list order, and stops at three concurrent sends.
  A random order was the first idea, but a batch would still pick three dead scorers one time in nine after its first. The client now
  sends again after each ten hedge delays. `BatchDispatcherTest` fails without that, but the VM run was not repeated.
- **The returning zone refilled unevenly.** After 60 s its joiners are ineligible, and keep their replicas only for lack of a
  replacement. The first to return is that replacement. At least four joiners copied over 4 GB each, against a fair 0.8 GB, and it seems that the limit on
  concurrent moves then delayed the return of ownership. [join-checkpoints-and-failover.md](../decisions/join-checkpoints-and-failover.md#a-zone-that-returns) has the fix.
- **On one machine, 300 nodes do not bear load.** At 100 requests a second the shuffle's fixed cost, on 300 cold JVMs beside other jobs, took the
  load average past 300. That run was stopped before its audit.

## The report of release 0.2.0

Each figure is from one run, and times are wall time. [The manual](../../docs/scale.md#commands) has the commands.

| Target | Measured | |
|---|---|---|
| 1,000,000/s on 150 machines, with a p99 of 25 ms | Audit passed; p99 25.9 ms | Missed by 0.9 ms. 850,000/s holds, at 23.2 ms |
| CPU per authorization at 1.5 times that of 3 machines | 38.1 against 45.9 µs: 0.83 | Met |
| The busiest node at 1.3 times its role's median work | Scores 1.02; log entries joined 1.01 | Met. CPU time is 1.3 to 1.6, mostly [the machines' speeds](#spread-of-work) |
| A zone of 50 machines is silent for 65 s at 650,000/s, and returns empty | No request failed; audit passed; all copies back after 65 s | p99 26.5 ms over the run |
| 300 machines, 432 million pending, 40,000/s for 15 minutes, with faults | Audit passed; p99 17.7 ms | 5 of 900 seconds were over 25 ms, and 295 requests timed out |
| A model every 1.9 s, on 300 machines | Mean 1.86 s without faults; at most 11.4 s with them | Met |
| 300 nodes on one machine; idle at 300 MB and 3% of a core | Scorers and joiners: 110 to 117 MiB, at most 2.1%. Standbys: 2.6 and 2.9% | Missed by the controller, at 12%, and by the coordinators' memory: up to 372 MiB |
| Growth from 3 to 300 nodes | 136 s, with identical examples | Met |

### Hardware

The machines are AMD EPYC VMs with 4 GiB per core. Their network is tunnelled, has a round trip of about 3 ms, and uses
the VMs' own cores; that time is not in the CPU figures. Their processors differ in speed by up to a factor of 2. Zones
add no delay. Clients are 4-core VMs that use gRPC without TLS. Nodes have the default JVM options, except on 300 machines.

| Machines | Scorers | Joiners | Trainers and coordinators | Clients |
|---|---|---|---|---|
| 3 | 3 × 2 cores, with every role | | | 1 |
| 48 | 24 × 2 cores | 21 × 1 | 3 × 4 | 10 |
| 150 | 75 × 2 cores | 72 × 1 | 3 × 4 | 24 |
| 300 | 150 × 2 cores | 147 × 1 | 3 × 8 | 20, one with 8 cores |

### Rate and CPU

Each run lasts 20 s after 45 to 65 s of traffic, at clock speed 86,400, so all five windows close and a model is published about once a second.
Every audit passed, on a sample of 300,000 examples. *Cold* marks a cluster's first run. Clients hedge after 8 ms, or twice the recent latency;
2 to 3% of the requests were hedged at 1,000,000/s. Latency is over all clients.

| Machines | Rate | Client's batch interval, ms | CPU per authorization, µs | p50, ms | p99, ms | Worst second's p99, ms |
|---|---|---|---|---|---|---|
| 3 | 50,000, cold | 1 | **45.9** | 9.2 | 28.0 | 38.4 |
| 48 | **340,000**, cold | 1 | 46.4 | 7.7 | 19.2 | 24.2 |
| 150 | **850,000** | 1 | 40.8 | 8.0 | 23.2 | 25.2 |
| 150 | 1,000,000 | 1 | **38.1** | 8.9 | 25.9 | 30.2 |
| 150 | 1,000,000, cold | 2 | 38.2 | 9.8 | 26.5 | 29.6 |
| 150 | 1,000,000 | 4 | 29.9 | 11.3 | 29.1 | 34.8 |

The highest tried rate with a p99 within 25 ms is 850,000/s on 150 machines. On 48, no rate above 340,000/s was tried. Three 2-core machines with every role
[miss the bound](../../docs/latency.md). Twelve machines were not measured with these settings; with those of [300 machines](#300-machines), 130,000/s had a p99 of 26.2 ms at 36.4 µs.

The nodes are not saturated: at 1,000,000/s the median scorer used 0.37 of its 2 cores, and a joiner 0.13. Most of a scorer's time is the fixed cost
of its batches, so CPU per authorization follows the rate per scorer, not the cluster's size. At about the same rate per scorer, 150 machines have a
p99 that is 7 ms above that of 48. The cause was not traced; the clients' and the tunnels' shares were not separated.

### Spread of work

The busiest node over its role's median, as the range of the four runs on 150 machines. During each run, a probe on every machine repeated a fixed task; its CPU time measures that machine's speed.

| | Scorers | Joiners |
|---|---|---|
| Scores; log entries joined | 1.01 to 1.02 | 1.00 to 1.01 |
| Bytes of peers' requests and their replies | 1.08 to 1.11 | 1.33 to 4.07 |
| CPU time | 1.33 to 1.63 | 1.33 to 1.44 |
| The probe's CPU time | 1.47 to 1.80 | 1.23 to 1.27 |
| Correlation of the two | 0.92 to 0.93 | 0.65 to 0.92 |
| **CPU time over the probe's** | **1.08 to 1.20** | **1.09 to 1.33** |

Every joiner owns two equal partitions. The two runs with a ratio near 1.3 are those in which single joiners served four times the median's bytes, probably since
a large merge fell within the 20 s.

### Loss and return of a zone

On 150 machines at 650,000/s, every node of one zone, the controller included, was stopped with SIGSTOP. After 65 s they were killed, and started on empty disks.
The load ended 40 s after that. None of 74.75 million requests failed, the slowest took 226 ms, and the audit passed; it skipped the manifests' counts, and accepted replies from an earlier model.

| Seconds | State | p99 of a second, ms: median, worst |
|---|---|---|
| 0 to 10 | Whole | 19.6, 21.1 |
| 10 to 75 | The zone is silent. A new controller is elected after 1.5 s | 25.9, 38.1 |
| 75 to 91 | Its nodes start, with cold JVMs | 30.2, 74.2 |
| 91 to 115 | Its joiners are refilled | 21.3, 23.8 |

| After the restart | |
|---|---|
| Copied by each of its 24 joiners, new checkpoints included | 1.45 to 1.83 GB; median 1.57 |
| `under_replicated_count` is 0 | 65 s |
| Its joiners own their first partition, and all 48 | 20 s, and 80 s |
| The join's lag while the zone is silent, and during the refill | At most 2.5 s, as sampled; rising to 16 s when the load ended |

While the zone was silent, the clients' HTTP calls waited on its scorers, so labels and status samples were late, and the newest model was up to 27 s old.

### 300 machines

This run used release 0.1.0, whose client, controller and JVM options differ.

This run had other settings than the present defaults: G1 without a limit on its young generation, heartbeats within 300 ms, a client that hedged after 10 ms and
at most three times, and no protection of a returning zone's placement.

The clock ran at speed 480, with 12 million merchants, of which the busiest has 15%. The 60 days of history, 432 million
predictions, loaded in about 2.5 minutes, and the join needed another 2.5. All five windows then closed throughout.
[`scale-latency.csv`](scale-latency.csv) has each second's latency over all clients.

| Seconds | Fault | p99 of a second, ms: median, worst | Between models, s: mean, longest | Model age, s: median, highest |
|---|---|---|---|---|
| 0 to 12 | None; the trainer finishes the history | 17.2, 22.8 | | 118 at most |
| 12 to 300 | None | 16.8, 26.2 | 1.86, 3.6 | 3.2, 5.2 |
| 300 to 360 | The busiest merchant's label partition is paused | 16.1, 18.3 | 1.87, 3.6 | 3.2, 4.8 |
| 360 to 424 | None | 16.6, 19.8 | 1.87, 4.7 | 3.3, 6.3 |
| 424 to 550 | Five kills and five pauses of random nodes, 8 s each: 8 joiners, a scorer, a coordinator | 15.9, 21.2 | 2.03, 5.9 | 3.7, 7.8 |
| 550 to 644 | The trainer is killed, then the first controller's node is paused, 8 s each | 15.7, 20.0 | 2.03, 8.3 | 3.4, 9.6 |
| 644 to 734 | One zone of 100 machines is cut off, then killed | 21.3, 43.0 | 2.04, 11.4 | Not sampled |
| 734 to 900 | That zone returns with empty disks | 15.8, 25.6 | 1.89, 4.7 | 3.5, 7.0 |

- Model age is the time since the newest model's cut. During the pause of the label partition, models were still
  published, but this figure does not show how far their frontiers were held back.
- Of 36 million requests, 0.1% took more than 25 ms. The median was 6.9 ms.
- All 295 timeouts fell in the second in which the zone was lost. All three sends of a request could go to that zone.
  The [default client](../../docs/client.md#failover) goes on hedging, and [lost none](#loss-and-return-of-a-zone).
- The join's lag was at most 0.8 s without faults, and 3.8 s with single faults.
- While the zone was silent, the clients' HTTP calls waited on its scorers, so labels and status samples were late.
  Scores, cuts and models went on.
- The audit read 10 million examples (0.6% of each window), 500 records and all manifests, and found no error. It skipped
  the manifests' counts, and accepted replies from an earlier model, as a partition may cause.

| Role, without faults | Median CPU, cores | Busiest |
|---|---|---|
| Scorer | 0.21 | 1.41 times; 1.02 times the requests |
| Joiner | 0.10 | 1.35 times; every joiner owns an equal share of the hash space |
| Controller, with its ZooKeeper server | 0.71 | |
| Trainer, with its ZooKeeper server | 0.29 | |
| Standby, with its ZooKeeper server | 0.10 | |

ZooKeeper took 48 transactions
and 122 KB a second. The cluster used 47.6 cores, or 1,190 µs per authorization: 300 machines are there for their disks,
and at this rate nearly all of their CPU goes to per-batch and per-cut costs.

### What limits 1,000 nodes

Totals per second, at the highest rate of each size. The column of 300 machines has [that run's settings](#300-machines).

| | 48 machines | 150 | 300 | 1,000, extrapolated |
|---|---|---|---|---|
| Authorizations | 340,000 | 1,000,000 | 40,000 | |
| Cuts | 4.0 | 3.3 | 1.7 | 1 |
| Time to collect and commit a cut, ms | 25 | 21 | 50 | |
| Prediction appends between scorers | 12,400 | 30,100 | 25,700 | 400 per scorer |
| Shuffle requests | 670 | 5,900 | 12,200 | 83,000 |
| Heartbeats | 390 | 1,080 | 2,290 | 4,000 |
| Cuts and other state entries sent by the controller, MB | 1.4 | 6.6 | 6.4, cuts alone | 41 or more |
| ZooKeeper transactions | 28 | 54 | 48 | |
| ZooKeeper writes, KB | 59 | 123 | 122 | 250 |
| Controller's node, cores | 0.27 | 0.31 | 0.71 | 1 to 2.5 |
| Trainer input, example changes | 22,100 | 63,200 | 12,600 | 7% of the rate |
| Training round, s | 0.66 | 0.39 | 0.57 | |

1. **The controller** is the likely first limit, since its logic runs on one thread. It sends every cut to every joiner, and a cut
   grows with the scorers: 24 KB at 150 of them. The cut interval grows with the cluster to offset that, but stops at 1 s, at 500 nodes.
2. **The shuffle** takes joiners × scorers / 3 requests per cut: 7,350 at 300 nodes. At 1,000 nodes that is 167 a second for
   each node, twice today's. Beyond that it needs a relay.
3. **The trainer** is one node. It samples at most 1 in 64 negatives, so above about 300,000/s its input grows with the
   rate. At 1,000,000/s it was in a round for 39% of the time, so rounds would lengthen from about 2,500,000/s.
4. **ZooKeeper** is not near a limit.

### Idle nodes

Share of a core on the 150 machines, 75 s after a run, with state and at clock speed 86,400:

| Scorer: median, highest | Joiner | Controller | Trainer | Standby |
|---|---|---|---|---|
| 1.7%, 2.9% | 0.9%, 1.2% | 7.5% | 3.7% | 2.4% |

The controller then receives 290 heartbeats and 72 reports a second, and commits 1.5 transactions. [The journal](../decisions/controller-cost.md) says what 3% would take.

### 300 nodes on one machine

On 16 cores of one EPYC VM with 125 GiB, which other jobs shared:

```sh
bin/labeljoin bench --print-config --speed 480 > pipeline.yaml
bin/labeljoin cluster start --config pipeline.yaml --data-dir /tmp/many --nodes 300
```

Start-up took 289 s. CPU is from `/proc`, over 24 s, about 90 s later. The figures in parentheses are from 15 s after the start.

| Idle node | Resident memory, MiB: median, highest | Share of a core: median, highest |
|---|---|---|
| Scorer | 116, 117 | 2.0%, 2.1% (2.0%, 2.1%) |
| Joiner | 110, 110 | 0.8%, 0.9% (1.5%, 2.4%) |
| Coordinator | 306, 372 | Standby 2.6% (2.8%), trainer 2.9% (3.3%), controller 12.2% (14.6%) |

A flush took 1 s. Such a cluster is for functional tests. On 32 cores, with the settings of [300 machines](#300-machines), it scored 100 requests a second and published
models, but the load average passed 300, nodes were marked down, the controller changed, and the join lagged by up to 34 s.

**Growth**, with those settings too. `cluster start --nodes 300` on the directory of a running 3-node cluster with 510,000 predictions returned after 136 s.
By then its 12 partitions had split into 234, each of the 150 joiners owned one or two, and nothing was under-replicated. The
507,605 examples of the 1-hour window at an earlier cut were byte-identical, and a further benchmark passed its audit.

### Known limits

| Situation | Effect |
|---|---|
| A zone is refilled at a high rate | The join lags: by 16 s at 650,000/s on 1-core joiners, and still rising when the load ended. The cause was not traced |
| A round spans a long backlog | The trainer publishes nothing until it ends, which can take minutes after a billion rows; [training.md](../decisions/training-rounds.md#measured-on-earlier-releases) has a smaller case |

### Commands of the runs before release 0.4

[Create the cluster](../../docs/deployment.md) from the first command's output. Run one `bench` on each client machine, and the sampler on any machine. `$start_time` is a cluster time
that leaves room to load the history, and `nodes.txt` has one line `URL ROLE` per node. `bin/cluster-load` needs Python 3.10.

```sh
bin/labeljoin bench --print-config --speed 480 --partitions 16 > pipeline.yaml
bin/labeljoin bench --url "$scorer_urls" --seed 1 --start-time "$start_time" \
    --client-count 20 --client-index "$index" --latency-file "latency-$index.csv" \
    --rate 40000 --seconds 900 --pending 432000000 --warmup-seconds 20 \
    --pause-feed-seconds 60 --audit-examples 10000000 --allow-stale-versions
bin/cluster-load sample nodes.txt > samples.jsonl
bin/cluster-load latency latency-*.csv                        # each second, over all clients
bin/cluster-load rates samples.jsonl "$from_time" "$to_time"  # CPU by role, and each counter's rate
bin/cluster-load spread samples.jsonl "$from_time" "$to_time" # each role's busiest node over its median
```

The runs of 20 s used `--speed 86400` and `--seconds 20 --pending 0 --warmup-seconds 35 --batch-millis 1 --audit-examples 300000`. Inject faults from outside. If one client
exits, the audit fails. The pause between two runs looks like a silent feed, so run `labeljoin models resume` during each later warm-up. To compare the machines' speeds, run
`sample --probe` on each with its own node alone, and concatenate the outputs.
