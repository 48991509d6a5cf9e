# One runtime interface, and a simulator under it

**In release 0.4.** The runtime interface and the simulator hold. [CONTRIBUTING.md](../../CONTRIBUTING.md#simulation) has the present ranges of seeds. The harness's fault in seed 906938 is
[fixed](../bugs/0.3.1/K61-permanent-fault-after-healing.md).

## Problem

Five components (log, join, training, control, archive) had to be written at the same time, fit together, and be testable under
faults that real processes hit once in thousands of runs.

## Options

| Option | Why not, or why |
|---|---|
| Pure state machines that return lists of effects | Every disk read becomes a message. The join store does thousands of reads per cut, and would have been unreadable |
| Threads and blocking calls, tested with real processes | No determinism, and about 2 minutes per fault sequence |
| **Event loops behind `NodeContext`, with a blocking `Disk`** | Chosen. Storage code is straight-line, and the simulator makes a sync delay the later effects of its task. It can cut the power between any two disk operations |

Only the controller talks to ZooKeeper, and other nodes get its state as sections on their heartbeats. That made the metadata store two
methods, which the simulator replaces in 100 lines, and keeps ZooKeeper at three sessions whatever the cluster's size. The price is that
ZooKeeper's own recovery is outside the simulator and needs tests on real servers.

Messages are records in CBOR rather than hand-written layouts. The hot messages are one byte array plus a few numbers per batch, so the
codec's cost is a copy.

## What the simulator found

A seed costs about 1.1 s of one core. The first run of the assembled cluster passed. Of the first 6,300 seeds, two failed for one real
reason: a node that was rolled back remembered the disk counter of a peer's *former* disk, which made the healthy peer suspect too, and
the two waited for each other for ever. Positions now carry a generation.

Three more failures were in the harness: the auditor took an id that expired between two look-ups for a write still in flight, and the
clients reused one id more often than the auditor's brute-force ordering allows.

Seeds that detect each planted bug, of 500 with random fault subsets:

| Bug | Seeds |
|---|---|
| Repeated training round | 400 |
| No barrier | 109 |
| Reply before fsync | 25 |
| Stale checkpoint owner | 19 |
| Trust in a wiped replica | 2 |

A wrong guess: a reply before fsync was expected to show as a lost record. It did in 2 of the 25. The others showed as a cut that lacked
something acknowledged before its watermark, since the write survives in a page cache far more often than not.

The last bug needs a wipe while the only other holder is unreachable, so `PlantedBugTest` runs each bug under just the faults that expose it.

## Long runs

| Commit | Seeds | Failed |
|---|---|---|
| 116b5a2 | 100,000 to 199,999 | 0 |
| ca86fe6 | 200,000 to 299,999 | 3 |
| d0a0873 | 8,000 from 440,000 | 0 |
| 9de88f2 | Over 37,500 from 500,000; stopped for the fixes | 9 |
| 139687c | 600,000 to 699,999 | 3 |
| ce7cccb | 24,000 from 704,000 | 0 |

No failure lost data or changed an example.

- **242020:** a flushed cut lacked an acknowledged watermark. By the trace, the controller had been paused while two nodes restarted, so
  their first clock samples were 3 s old, the true ones counted as a step, and the slow median clamped an honest watermark. A higher sample
  within a second of the first now counts at once.
- **251096:** a node was taken for removed while it was still a member. By the trace, a deposed controller that had never heard of it answered
  404. Draining and removing now confirm leadership first.
- **278187:** a 503 for a write sent at the moment of healing. A stream that had stalled for 3 s was closed with all its batches, however
  new. Each batch now has its own timeout, and the stream stays open, without taking new batches, until its last one ends.
  `WriterTest` heals a partition at seven offsets around that timeout.
- **Eight seeds at 9de88f2,** such as 502104: the controller clamped a correct watermark to the slower of two clocks
  ([cut-time-and-storage.md](cut-time-and-storage.md)). They appeared once the audit allowed 1 s of skew instead of 3 s.
- **543765:** [the status went back](#a-status-that-went-back).
- **665294, 670808, 672854:** a scorer followed a wrong time, and clamped a correct watermark ([cut-time-and-storage.md](cut-time-and-storage.md)).

Any change shifts a seed's trace, so these are now scenarios, in `RegressionScenarioTest`, `WatermarkScenarioTest` and `StatusTest`. The scenarios for 242020, 251096, 278187 and the
repeated clock sample were written after the fixes. [K66](../bugs/0.3.1/K66-scan-of-closed-store.md#regression-scenarios) has the runs of the first three without them.

On nine separate 2-core machines with TLS, at commit 7e62d1b, `chaos --url` sent 1,000 payments a second for 21 minutes. The faults were
power loss on nodes, zones and every node at once, wiped disks, a zone destroyed and replaced, pauses, partitions (one way too), disks at 20
operations a second and 20% packet loss. The audit passed on 6.2 million examples, with stale versions allowed. 8,192 of 1,260,000 payments timed
out, and 66,450 took over 25 ms; the run included two total outages.

That run was repeated at dae4f5b, over HTTP and gRPC, on three scorers of 2 cores and six other machines of 1. The faults took the last 18 of its 21
minutes: power loss on nodes, on zones and twice everywhere; two zones wiped and one rolled back, in turn; pauses; six partitions, one of them one way; disks at 10 and 20
operations a second; and packet loss, duplication and reordering. The audit passed on 6.2 million examples, with stale versions allowed. 12,288 of 1,260,000
payments timed out, and 71,524 took over 25 ms.

## Larger faults

100,000 seeds missed a loss of all data and a permanent stop, because a clock erred by 3 s on one machine and every fault ended within 6 s. The simulator now has
errors of a zone's clocks, hung disks, failing calls, failures of a role, batches, 24 and 30 nodes, and faults that stay while progress is due. It also
fails when valid input gets a 400, which it used to accept.

With the product code of ba1ed34, and its metadata store that goes on beside a hung disk:

| Run | Failed | By cause |
|---|---|---|
| Seeds 0 to 299 | 80 | 45 I/O errors that stop a node, 22 never restored, 2 hung disks with "cuts wait for the archive" (110, 293), 8 other permanent faults, 2 valid inputs refused by a wrong clock, 1 watermark |
| 100 seeds with only zone clocks, kills and power losses | 10 | 8 valid inputs refused, 2 wrong versions |

None of these 400 seeds reproduced the deletion itself, which `ClockScenarioTest` stages.

On the new code, 8 of the seeds 1,000 to 2,499 failed, with three causes. Each has a test that fails without its fix.

- **Four seeds:** two restarted replicas waited for good for a third that answered but could not read its disk. It now counts as silent after 3 s.
- **1085:** a restarted scorer, with a clock 49 s fast and not confirmed yet, took a retry for one beyond the horizon, and used another version.
- **Three seeds:** a rewrite of later attempts that erased nothing marked the first cuts as expired.

With those fixes, the 3,000 seeds from 3,000 passed.

## A status that went back

`/v1/status` first answered from the scorer's cache when the controller was down. A restarted or isolated scorer could then report an
older cut than a caller had seen, against rule 1. Answering 503 always would take the status away when an operator needs it most. Now the
scorers are asked for the highest cut that any of them has returned; only if one is silent is the reply 503, and `allow_stale=true` lifts that.

That argument forgot restarts. In seed 543765 two scorers restarted while the third was cut off, and all three answered: cut 29, after a caller had seen 35. A scorer
now vouches only once it has read the joined cut from a controller since its start. Two designs would keep the status available in that state, and
were not built: an fsync before each new cut is returned, which makes reads depend on the scorer's disk, or a peer's acknowledgement, which makes them need a second scorer.

## The fault tests of release 0.3.0

### Simulation

`bin/simulate FIRST_SEED SEED_COUNT` runs whole clusters of 3 to 30 nodes, with the production log, controller, join, trainer and
scoring code, on simulated loops, disks and networks. ZooKeeper is replaced by a linearizable store that needs a majority; its
own recovery is tested on real servers. One seed gives one trace, which `bin/simulate SEED 1` prints. Seeds from 1,000,000 on have [cold storage](../../docs/cold-storage.md), in a bucket that fails. From 2,000,000 on the odd seeds do, and a third of the label batches name [aliases](../../docs/aliases.md).

Each seed picks a subset of the faults in `Fault`, and clients send single payments, batches and labels.

| Kind | Faults |
|---|---|
| Processes | Kills, pauses, exceptions in a role, added and removed nodes, and power loss (also in the middle of a task, in a zone, and everywhere) that drops or tears unsynced writes |
| Network | Isolation, partitions one way or between two zones, lossy links, metadata failures |
| Disks | Slow, full and hung ones; failing calls, reads and fsyncs; wipes, rollbacks and flipped bits |
| Clocks | Steps of one machine, and errors of a zone from 1 s to twice the retention, in both directions |

After 20 simulated seconds it heals the cluster, demands progress, and runs the [auditor](../../docs/tools.md) on the clients' history. In every third seed one fault
of one zone first stays for 45 s more, and cuts, training and the other zones' scoring must go on. `Simulation` lists the invariants.

A third argument plants a bug: `REPLY_BEFORE_FSYNC`, `NO_BARRIER`, `TRUST_WIPED_REPLICA`, `STALE_CHECKPOINT_OWNER` or
`REPEATED_TRAINING_ROUND`. Each is a patch that `PlantedBug` compiles for the run, and `PlantedBugTest` requires each to be caught.

`OutageScenarioTest` stages the outages that outlast such a run: ten minutes with only the scorers, a zone and a scorer that never
return, and a scorer without its group. `HungDiskTest` and `RoleFailureTest` stage those faults on each role. When a seed finds a bug, add it to
`RegressionScenarioTest`, since the seed stops reproducing it when the scheduling changes.

### Real processes

`bin/labeljoin chaos` injects seeded faults into a local cluster under HTTP and gRPC load, and audits the history. With `--url` it drives and audits a
cluster on other machines. [promises.md](../../docs/faults.md#how-it-is-checked) lists each promise and its black-box check.

`RoleIsolationTest` plants exceptions and runaway allocations in real nodes. Tests of the `server` and `runtime` modules fail on any Netty buffer that is not released, and tests of real clusters on a leak that a node logs.

## Seeds after cold storage, aliases and backups

About 7,000 seeds on 81e1704 found two faults of the product, both exceptions that stop the joiner's role. A scan of a retired store divided by a count of 0 open stores (800920, 2101304).
A stale training scan read an attempt that had expired, before its check at the end of the page (2201039). Only the second has a unit test.

After the fixes, 20,499 of 20,500 new seeds passed. Seed 906938 fails in the simulator's own schedule: its permanent hung disk begins at 20,000 ms, just after the run has looked for a permanent fault to end, so it never ends.
That is not fixed.
