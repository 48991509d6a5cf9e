# Keeping one controller and a one-level shuffle at 300 nodes

## Problem

Nothing above 30 real nodes had run. There, an idle scorer or joiner took 3.1 to 3.5% of a core, and the shuffle's requests
per cut grow as joiners times groups. The design left a two-level relay open. `docs/scale.md` has the final figures.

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

Commit `6b0bdf6`; `docs/scale.md` has it. The controller's node used 0.31 cores at the same rate ([controller-cost.md](controller-cost.md)).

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
  concurrent moves then delayed the return of ownership. [join-checkpoints-and-failover.md](join-checkpoints-and-failover.md#a-zone-that-returns) has the fix.
- **On one machine, 300 nodes do not bear load.** At 100 requests a second the shuffle's fixed cost, on 300 cold JVMs beside other jobs, took the
  load average past 300. That run was stopped before its audit.
