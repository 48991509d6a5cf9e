# Tracing the slow seconds

## Problem

Runs with a killed or paused node had one or two seconds with a p99 of 27 to 37 ms, of unknown cause.

## Method

Temporary probes wrote to one timeline: each batch over 18 ms with its scorers and send times, each late send of the generator, each
commit over 7 ms, and each safepoint. A watchdog sent a task to the log's and the clients' threads every 3 ms. If it was 8 ms late, the
watchdog logged that thread's stack, and its run time and run-queue time from `/proc`.

## Causes

| Cause | Evidence | Change |
|---|---|---|
| The load generator's collector | Sends up to 500 ms late | [garbage-collector.md](../decisions/garbage-collector.md#second-round-why-g1-paused) |
| A survivor's collector pause | Slow batches end within 3 ms of the pause's end | The same |
| The writer began to linger | With one node down, the hedge threshold doubled from 8 to 16 ms. 80 overlapping calls a second made a writer busy, and its 4 ms linger then kept the calls overlapping | A writer lingers only above one overlapping call per interval. Not measured alone |
| First use of a message type | Jackson built the repair messages' serializers on the log's thread: 30 ms, when a node returned | They are built at the start. Linking that path's lambdas still takes 7 ms |
| The returned node's cold JVM | On three 2-core machines, 165 of 198 slow batches in the six worst seconds had been sent to it | The client hedges a reconnected scorer's batches at once. Its gain was hidden by the hosts' noise, and is not measured alone |
| The shared disk | On one machine, the commits of both survivors took 74 to 84 ms at the same time | None: three nodes on one disk share its stalls |
| The host | Runs in which the vCPUs waited 43 and 75 s for the host were slow in every second | None |

## Separate 2-core machines

Their traffic passes through tunnels that run on the same cores. Beside the load, a 40 KB ping from the client's machine took 3 ms at the
median and 9 ms at the 99th percentile. A request makes two such round trips.

Runs minutes apart differed by more than any option, so each option was switched every 5 s within one run. The figure is the median of
the p99 of about 50 seconds each.

| Option | With, ms | Without |
|---|---|---|
| Compilers and background threads in `SCHED_IDLE` | 21.4 | 20.5 |
| Only the compilers in `SCHED_IDLE` | 20.6 | 20.5 |
| Both at nice 19 | 21.4 | 20.5 |
| That, and nice 10 for every thread off the scoring path | 22.1 | 20.5 |
| Bulk connections paced at 20 MB/s (`SO_MAX_PACING_RATE`) | 21.0 | 19.5 |
| A hedge threshold of 1.25 times the recent latency instead of 2 | 20.2 | 19.5 |
| Both of the last two | 19.7 | 19.5 |

None helped. The guess had been that requests wait for a core, or behind checkpoint transfers.

The second guess was that three live nodes hide such waits, since an append takes the faster of two peers. So both were repeated with one
node down for good. The four scheduling options gave 26 to 33 ms against 27 without, on 2 cores. Pacing at 30 and 15 MB/s gave 18 and
21 ms against 18, on 4 cores.

## Final runs

docs/latency.md lists all of them. Both machines used for the one-machine runs were noisy, and the probes were off, so the one slow second
of `kill` n3 (38 ms) is not explained. `bench`'s wait for the last checkpoint, which follows the measurement and only serves the disk
figure, was cut to 1 s in most runs. The host's wait for vCPUs predicted the result better than the fault did.
