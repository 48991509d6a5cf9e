# The independent check

## Problem

The simulator and the auditor were written with the product, and share its assumptions. A model that had written none of the product
listed the [promises](../../docs/faults.md#how-it-is-checked) and wrote `checks/`, from the contract and the docs alone. It read product code only afterwards, to fix what it found.

## What a client can prove

A client never learns which cut a write entered.

| Option | Verdict |
|---|---|
| Compare the final state with a batch join | Misses a wrong example that a later revision repairs, such as a watermark that overtook a label |
| Flush after every write | Exact, but removes the concurrency under test |
| Bound each write's cut from the calls' timing, and demand that some set within the bounds explains each example in each cut | Chosen. A payment has few events, so the subsets can be enumerated |

## Findings

### 1. A rolled-back zone forked the cut history

`disk-faults-3` and `disk-faults-9` copy zone A's disks, kill zone B, go on writing, pause zone C, and start B and the older A. A and B
formed a quorum and wrote different cuts under numbers that clients had already read. When C resumed, its joiner saw the fork and
stopped, and the cluster never recovered. The log had the same hole: A vouched in a barrier for writes that it no longer had.

An older disk was detected only by other nodes' memories, and only C had any. The ZooKeeper test of this case passed because it had a
fourth node as witness, and the docs listed the three-node case as a limit. Yet every acknowledged byte still existed, on C.

| Option | Verdict |
|---|---|
| Wait for every zone after a restart | A crash of every node with one zone lost would never end |
| Wipe a data directory that a stamp shows to be old | Restoring every node from one backup would destroy the cluster |
| Make each node its own witness: keep its metadata and log positions in its identity directory | Chosen. The existing vote gate and refill then apply unchanged |

It costs a scorer about three small fsyncs a second while it takes writes; the metadata position only moved. A rollback of less than about 300 ms, or of
a whole machine with its identity, still needs a reachable witness. Each regression test fails without its half of the fix:
`DiskLossTest.detectsOlderDiskThatNoReachablePeerSawGrow` and `MembershipTest.theMetadataPositionOutlastsARollbackOfTheDataDirectory`.

### 2. Small samples were shrunk toward the mean

`calibration-*` passed, but the safe segment scored 1.14 to 1.23 times its true rate in all three runs. Smaller streams made it plain. Boosting
stops when no split reaches a chi-squared of 11, which leaves up to 3.3 standard errors of each effect unfitted, always on the same side. The overall
rate was right, so no test saw it. Scaling all margins by one slope was considered, but additive leaves do not scale. `LeafRefit` takes two
Newton steps on the first tree's leaves, below 4,000 frauds. Mean score over the sample's true rate, one run each:

| Stream | Payments | Safe segment, before | After | Risky segment, before | After |
|---|---:|---:|---:|---:|---:|
| Live, delays up to 6 days | 3,200 | 1.70 | 0.99 | 0.86 | 0.99 |
| Backfill, delays up to 6 days | 600 | 2.54 | 1.08 | 0.80 | 0.92 |
| Backfill, delays of 20 to 50 days | 5,400 | 1.36 | 0.91 | 0.91 | 1.04 |
| Backfill, delays up to 30 minutes | 4,200 | 1.28 | 0.98 | 0.92 | 1.00 |
| Backfill of 10 days, delays of 2 to 5 days | 4,000 | 1.64 | 1.17 | 0.84 | 0.97 |
| `calibration-backfill`, over the generator's rate | 18,000 | 1.21 | 0.98 | 0.94 | 1.04 |

The full `labeljoin evaluate` was not repeated. The days that it scores have more than 4,000 frauds behind them; `CalibrationTest` passes.

### 3. No version followed a frontier that changed no example

With ten payments, a window advanced past all of them, and no later manifest showed that training had followed. Rule 9 says that models are
still published while windows advance. A moved frontier now publishes a version; an unchanged artifact is stored once per period.
`TrainingTest` had asserted that heartbeats publish nothing. It now asserts that they do, and that stopped feeds do not.

### 4. Versions outlived `retention`

Expiry waited for `retention` plus the retry horizon, where it needs only the longer of the two. At speed 86,400 a version was still served 30 s,
or 30 days, after it was due. No answer was wrong. The `expiry` scenario is the regression test.

### 5. Full disks could cost the cluster its metadata

Findings 5 to 8 come from a second model, which wrote no product code and added real clock, disk, latency and upgrade faults. Until then only the simulator
had injected full disks, and it replaces ZooKeeper. In `full-disks-3`, ZooKeeper failed in the middle of a record, restarted inside the process,
and appended behind the fragment. A failed snapshot then ended the whole JVM, and the next start discarded the database as damaged. Two of three
coordinators lost theirs in one run, and after the loss of a zone the cluster never recovered. Coordinators hold the same data, so their disks fill together.
`FailStopFiles` now refuses every write after a failed one, and the server restarts as after a crash once there is space.

### 6. One wrong clock gave wrong answers

The fault model said that a minority of wrong clocks costs no right answer, but its tests asked only whether a window closed early. Each scorer judged the
retry horizon, rule 10 and the watermark clamp by its own wall clock, and kept the highest reading for good.

| One zone's offset | Violations, in about 6,200 score calls |
|---|---|
| 15 s | 745 wrong versions, 35 retries with another score, 27 flushes without an acknowledged watermark |
| 2 hours | 2,911 valid calls got 400, and went on getting it after the clock was corrected |

Scorers now check their clocks against the cluster's median.

### 7. A stalled disk stopped training, and no status said so

In `stalled-disks` one node's file system is frozen while its process goes on sending heartbeats. If it was the active trainer, it trained round after round
but published nothing for 120 s, and was not replaced. Its join partitions moved away after 15 s and back 5 s later, without end, so no checkpoint committed.
An unanswered archive write now counts as the trainer's failure, and such a joiner does not get its partitions back.

### 8. `cluster start` of a new release started the old one

It reused the command in `cluster.json`, which names the jars. This was found by reading, while writing the upgrade scenarios, and is fixed.

## Injecting faults on one machine

| Fault | Options | Choice |
|---|---|---|
| Full disk | A tmpfs, or ext4 on a sparse loop device | ext4: it has a real journal and real preallocation, and the same volume serves the next two rows |
| Stalled disk | A cgroup's I/O limit, or `FIFREEZE` | `FIFREEZE`, which needs no cgroup |
| Power loss | Separate machines, or `EXT4_IOC_SHUTDOWN` without a journal flush | Both. The identity directory is on the volume too |
| Clock | libfaketime with a file per node | Monotonic clocks must stay true, and `FAKETIME_FORCE_MONOTONIC_FIX=0` is set for the JVM's timed waits |

To show that power loss drops writes, `planted-no-fsync` first ran the whole fault under libeatmydata. The cluster did not come back, so the scenario
only timed out, which proves little. It now syncs the paused nodes once, lets them run for a second and cuts the power. Ten checks then fail, `records-durable` among them.
A planted scenario for full disks was dropped: the scenarios for full and stalled disks and for clocks all failed on the released code, which is better evidence.
`upgrade-stopped` failed `scores-reproducible` 234 times on a build whose version 0 scored 0.0051 instead of 0.005.

## Checks that were wrong

| Check | Error | Replacement |
|---|---|---|
| `version-choice`, `retries` | After the first fix they failed 682 times in `disk-faults-9`, all during the pause of the only zone that knew the newest version. Rule 2 allows that | An earlier version is allowed from that pause until 1 s after it, and at no other time |
| `expiry`: 410 for a version | Its deadline came from the scenario's own steps, not from the contract or the docs | 30 s after the successor's `effective_from` plus `retention`. The product then failed that too: finding 4 |
| `expiry`: the last model serves | After finding 3, it could score before the newest version's `effective_from` | It stops the heartbeats, waits for `retention` and 30 s, and then demands the newest version |
| `process-faults-3`: 503 with one zone left | In the final round, a score that was sent as two zones died got no reply within the client's timeout of 3 s. The log fails a stalled append after 3 s, so the two raced; the calls beside it got 503 | That first score must get its 503 within 4 s, and a second one within 3 s |
| `version-choice`, `retries` after a coordinator's failure | At a load average over 100 they failed in `power-loss`, `only-scorers` and `upgrade-stopped`. Each time the coordinators failed just after a version's commit, and every scorer served its parent until a controller was back: for 3 to 23 s. Rule 2 allows that, and promise 5 forbids waiting | From the fault until 1 s after the next flush, a scorer may lack a version, unless any scorer served it more than 1 s earlier. A planted fault tests that exception |
| `version-choice` at the retry horizon | One call, 10.09 s old, got the version of its `event_time` and not the newest. Scorers extend the horizon by 250 ms, so that it holds under skew | Either version is accepted in those 250 ms |
| The 2 s limit of a probe | One probe of `damage-3` took 2.33 s at a load average of 120. For 2.28 s no call of any kind began or ended, with only 5 scores in flight, so the checker itself had stopped. The likely cause is Python's collector | The limit stays. The collector is off during a scenario, which costs about 2 GB in a run of 10 minutes |
| `expiry`: unmatched labels survive a restart | On the overloaded machine it failed once, probably because the restart outlasted the 20 s for which they are listed | It also asserts that the restart ended in time, so that the two causes differ |

`reproduce_versions` first demanded that the previous release's models be reproduced bit for bit. A release that changes the learner cannot do that. It now accepts a
409 that names the learner version, never another hash, and demands that a version from after the upgrade be reproduced.

## Reviews of changed tests

| Test | Change | Verdict |
|---|---|---|
| `RedeliveryTest` | The heartbeats stop before the replay, since a moving frontier now publishes a version | Its assertions are unchanged, and the new label at its end shows that training still runs. But nothing replayed a feed under moving frontiers any more. A third case now does, and passes |
| `WatermarkScenarioTest` | A fast scorer refuses the watermark that it used to accept | As strict: it asserts the 400, and keeps its assertions for a watermark within the limit. `FrontierTest` still covers the controller's clamp |
| `JoinFixture` | It checks every published progress, not a sample | Stricter |
| `StatusTest` | A restarted scorer without a controller now gives 503, where the test demanded 200 | Stricter: that 200 could name an older cut. The earlier cases remain |
| Every other changed test | Read for removed assertions and changed numbers | None is looser. `RandomFaultTest` draws from one more fault, which changes each seed's trace |

A further model reviewed the exception for an unannounced version, and approved it.

## Not explained

Twice within 3 s, `cluster start` failed before it had created its directory. The checker's own `cluster stop` hid the message, which it no longer does.
The likely cause is a port that another test on the machine had taken. It did not recur.

## Results for 0.1.0

The final round ran on commit 8724076, after the four fixes.

| Run | Checked | Result |
|---|---|---|
| All 21 scenarios, seed 1, four at a time on one shared 32-core VM | 74,075 score calls, 30,654 label events, 179,290 example revisions, 3,133 cuts, 459 models | 20 passed. `process-faults-3` failed on the timeout above, and on nothing else. With the replaced probe, it and `process-faults-9` passed |
| `remote --partitions --seconds 270` on nine 2-core VMs with TLS | 17,180 score calls, of which 3,904 failed and were retried; 3,829 label events, 33,381 example revisions, 1,408 cuts, 225 models | Passed. No node stopped itself |

The VMs' faults, in order: a power loss everywhere; a zone cut off for 15 s; a one-way partition of three nodes for 12 s; a zone's power loss and return on
empty disks; a power loss everywhere, with one zone 30 s late; all zones apart for 8 s; and a power loss everywhere while a zone was cut off. Power loss dropped
the data directories' unsynced writes, but not the identity directories'.

A second model read the first three replaced checks and the change to `TrainingTest`, and found none looser than the contract.

## Results for 0.2.0

The local runs had seed 1, and ran up to four at a time on 16 cores of a shared VM, at load averages of 35 to over 300. Upgrades start from 8af6476.

| Commit | Run | Result |
|---|---|---|
| 6b0bdf6 | 41 scenarios, all but `latency`: 234,208 recorded score calls, and twice the 240,000 payments of `bulk` | 40 passed. `damage-3` failed on the stopped checker above, and on nothing else |
| 139687c, after fixes of the status, overload and the watermark clamp | `clock-*`, `only-scorers`, `guest-writes`, `damage-3`, `process-faults-3`, `steady`, `inputs`, `grpc` | Passed |
| 139687c | `remote --seconds 575` on nine 2-core VMs with TLS: 38,028 score calls, of which 7,607 failed; 77,421 example revisions, 3,442 cuts, 520 models | Passed. No node stopped itself |
| ce7cccb, after one more clock fix | `clock-*`, `only-scorers`, `process-faults-3`, `steady`, `upgrade-rolling-3`, `latency` | Passed |
| ce7cccb | `remote --seconds 215` on the same VMs: 15,478 score calls, 27,339 example revisions | Passed. No node stopped itself |

The first VM run had three power losses everywhere, one with a zone 30 s late and one during a partition; a zone cut off; a one-way partition; all zones apart; a zone's
power loss and return on empty disks; a zone's clocks at +15 s, at -120 s, and at +2 hours through a power loss; a slow, a full and a paused zone; and lost, reordered and
repeated packets. Power loss included the identity directories. The second repeated the clock faults, the one-way partition, the wipe and two total power losses.

On 16 cores of its own, `latency` had a p99 of 6.1 to 8.4 ms in its nine phases, and 92 ms with planted pauses. An earlier run, while the machine's other half was
overloaded, failed three phases with 25.5 to 47 ms; the probe's own p99 lag was then 5 to 12 ms. `failover` took 1.5 to 1.7 s for a joiner and 2.2 to 3.4 s for a trainer.
It failed once too, with 7.2 s for a joiner, at a load average over 130.

## Not covered

- Rate and size: the load is about 70 scores a second, 270 in `latency`. No scenario is meant to reach the 4 MiB from which a deleted file's blocks are reused.
- Overload, and partitions on one machine.
- Promise 5 says that a scorer needs one live peer in another zone. With more than one scorer per zone, that peer must be in its replica group, or else it needs
  two of [another group](../../docs/internals/log.md#streams-and-groups). `guest-writes` tests only that weaker statement.
- Wrong clocks in one zone while another is down, which only the simulator injects.
- A feed whose labels stop while its watermark advances holds training by design, so no scenario stops its labels and then expects a model.
