# The independent check of 0.3.0

A model that wrote none of the release listed its promises, and checked them from outside with `python3 -m checks local`, seed 1. The machine was shared,
with a load average of 30 to 140 on 32 cores, so no timing here is a figure, and `latency` and `failover` were not run.

The fault scenarios ran on 750d069 and c033a97, and 13 of them passed again on 4a09031.

## Promises that had no black-box check

| Promise | New scenario |
|---|---|
| A mixed cluster refuses clearly, and loses nothing | `upgrade-mixed-*`, which replaces `upgrade-rolling-*` |
| One zone's wrong clocks have no effect, also with a crash of every node and a third zone that returns late | `clock-crash-seconds`, `clock-crash-years` |
| Wrong clocks in every zone delete nothing | `clock-all-ahead`, `clock-all-behind` |
| A late attempt is kept, and no example carries it | `late-attempts`: at 9.5 and 10.3 minutes, across a wipe and two crashes |
| The change feed's shards are the whole feed | `change-shards`: cursors on 2 and 7 shards, through kills and a wipe |
| Long gRPC streams under overload lose nothing | `overload`: 376,534 acknowledged rows, all among 459,324 examples |
| Imported history gives a right first model, and a changed feed cannot skew later ones | `feed-*` |

No scenario lost, duplicated or altered an acknowledged record, a label or an example.

## Label feeds

Each run imports 100 days of 4,000 payments, with three segments (1%, 2% and 8% fraud) and three sources, and follows a change for 40 days. The ratio is a segment's
mean served score over its true rate, and must stay within 0.6 to 1.6. The misbehaviours were chosen before the gate's code was read. The fixes were made on these
same streams, so the last column shows that they work here, and is no held-out result.

| Misbehaviour | Ratio before | Cause | After |
|---|---|---|---|
| None | 0.93 to 1.03 | | Passes |
| The issuer retracts its reports | 0.12, with no warning for 20 days | The gate took any large retraction for that of a flood, and forgot its anchors. It never counted reversals | Passes |
| The customer feed swaps `fraud` and `legit` | 48 on 60% of the payments, then 0.22 on the risky segment | False frauds are concentrated where the anchor expects few, as an attack's are. A held level then flattened the scores | Fails 1 of 3 runs (0.26) |
| Chargebacks say `legit` for every payment | 0.69 to 2.0, and no source was named | The gate counted only each source's own fraud labels | Passes |
| Commercial disputes are sent as fraud | 1.72 and 0.63 | The level was held, and the ranking was flattened | Passes |
| `label_time` is the payment's time | 0.24 on the risky segment | Any source with too few labels, however long ago that began, passed for the end of an attack | Passes |
| The issuer stops reporting one segment | 0.53 | Holding the level moved that segment's loss to the others | Passes |
| `declined` for 60% of the approved payments | 1.49, and no source was named | As for `legit` | Passes |
| Open cases are sent again daily; reports come every 14 days | Within the bounds | | Passes |

The gate now has two more findings (retractions, and a flood of other labels), and publishes nothing if over a third of the payments rise on one source's labels, or if a
corrected level moves risky against safe payments. My first version of that last rule kept the exemption for the end of an attack, and so missed the lost segment (0.53).
It also exempted any candidate with a confirmed attack. The swapped values passed twice with that, and then failed on the final repeat (2.56 and 0.43). The likely cause is
that exemption, so the rule now leaves out only the risen payments; no unit test isolates this, and `feed-inverted` is its check.
The cost is a stale model in place of a skewed one, until the feed is repaired or an operator accepts it. In memory (`GatedRun`, seed 101, before that last edit) an attack, labelled
declines, a surge, a drop and lost labels gave the same output before and after, and faster reports stayed within 0.94 to 1.20.

Still open: on 2738cc8 the swapped values left the risky segment at 0.26 in 1 of 3 runs. The likely cause is that the rule leaves out fallen segments, and that the
false frauds confirm their fall. `feed-*` also has a fault of its own: after a quick import, its first step is within the retry horizon, and rightly gets version 0.

Also open: false frauds on under a third of the payments look like an attack, and a lasting rise in one source becomes the baseline after 74 days.

In 1 of about 30 imports the first model had a ratio of 1.25; the others had 0.92 to 1.05. The command sent the fastest source's watermark first, and a round ran on the 1-hour
window alone. It now sends that one last. The XGBoost snippet ran unchanged (XGBoost 2.1.4, pandas 3.0.6), with missing values and empty columns.

## Clocks

| Fault | Fix |
|---|---|
| A scorer with an unconfirmed clock served `now` years off, with a 200 | 503, unless `allow_stale` is set |
| `labels import` and `payments import` judged expiry by that clock, so `--skip-expired` would skip valid rows. Found by reading, and reproduced in a unit test | They stop first |
| For a moment after its confirmation, a clock repeated its earlier, wrong reading | The reference and the highest reading are replaced together |
| With every zone behind, valid payments got 400 | 503 while the newest cut is ahead of the clock |

## Checks that were changed

| Check | Change | Why |
|---|---|---|
| `expiry` | 100 payments, not 10 | No model is published from fewer |
| `frontiers` | A cut's time may fall once in `clock-all-ahead` | Correcting every zone steps the clock back, by design |
| `version-choice` | In `clock-crash-*`, while no two zones agree, an old request may get exactly the version of its `event_time` | The scorer cannot tell that it is old. This departs from the letter of rule 2, and is now documented |
| My first `clock-crash-*` | The wrong zone's scorer may answer 503 until the third zone returns | That is the documented behaviour; the other scorer must answer 200 |

## Changed fault tests

Against 0.2.0, `ModelsCommandTest`, `LearnerTest` and the repeated round of `TrainingTest` are as strict. Its stalled disk still needs three new versions in the same time.
`CompatibilityTest` now expects a refusal to reproduce a version of 0.2.0, since the learner has changed. `OverflowTest` lost only an assertion on a format version.
The simulator's audit allows 1 s of skew in every run with a permanent fault, though only `CLOCK_ERROR` needs it; that is looser than necessary.

## Second review of the changed tests

Another model, which wrote none of these changes, compared them with ba1ed34. It also removed the allowances for an unconfirmed scorer ([time-by-zones.md](../decisions/time-by-zones.md)),
and limited the simulator's 1 s of skew to runs with a clock fault.

| Test | Finding |
|---|---|
| `upgrade-mixed-*` | The upgrade is now stop-and-start, so progress in a mixed cluster is no promise any more. It keeps the same history, audit, reproduction and wipe, and adds both refusals. `operations` still restarts node by node |
| `expiry`, `ExtremeValuesTest` | Only the payment count rose, to the 100 that a model needs. Every assertion is unchanged, on more data |
| `FileCommandsTest` | Stricter. Two expected messages changed with the shared value rules, and one now names the column too |
| `TableReaderTest` | Two assertions had gone from the end of the message to any part of it. They are exact again, and a third covers the message without a footer hint |
| `StatusPageTest` | "Scoring is down" is right with one node of three, but nothing checked any more that the page names the missing controller. That is asserted again. The badge "No controller" needs more than three nodes, and has no test |

## How a run is judged

The clients rotate over HTTP, unary gRPC and gRPC batches, and record every call and reply. At the end the checker reads every cut, example revision, prediction and model, and scores
each record again. The record bounds the cut that a write entered: after each cut that was read before it was sent, and no later than
the next flush or, for a label, watermark. Every example must follow, in every cut, from a set of writes within those bounds.

A controller that fails between committing a version and announcing it cuts every scorer off from that version. So from a coordinator's failure
until 1 s after the next flush, a scorer may lack a version, unless any scorer served it more than 1 s earlier.

The `steady` scenario then plants 29 faults in its own record, at least one for each check, and fails if one goes undetected. `latency`,
`failover` and `bulk` plant one each. A `planted-*` scenario goes beyond the [fault model](../../docs/faults.md), and passes only if a check fails.

## Third check: cold storage, backups and aliases

A third model, which wrote none of this code, ran each scenario once with seed 1. The load average was 27 to 53 on 32 cores, so no timing is a figure.
No scenario lost, duplicated or altered an acknowledged record, a label or an example.

| Commit | Passed |
|---|---|
| 81e1704 | `process-faults-3` and `-9`, `crashes-9`, `only-scorers`, `failover`, `power-loss`, `disk-faults-3` and `-9`, `damage-3`, `full-disks-3`, `stalled-disks`, `hung-disks-3`, `disk-errors`, `clock-steps`, `clock-crash-years`, `clock-all-*`, `overload`, `expiry`, `late-attempts`, `upgrade-stopped`, `-crashed`, `-bulk` and `-mixed-3` (from 0.2.0), `cold-storage`, `backup`, `aliases-3` |
| 487cc4a, after two fixes of the join's scans | `process-faults-3`, `expiry`, `cold-storage`, `steady`, `change-shards`, `membership`, `operations`, `non-member`, `semantics-speed-720`, `clock-skew` |
| Only before 81e1704 | `aliases-9`, `idle-faults`, `inputs`, `grpc` |

The others were not run, among them `latency`, `clock-jumps`, `feed-*` and the other checks of learning. The bucket was SeaweedFS, never Amazon S3.
`cold-storage` has about 11,000 payments and 70 objects, so it reaches no listing of several pages, no erasure and no expiry of an object.

### Two runs that failed

| Run | Cause |
|---|---|
| The first `cold-storage`: the status did not say "has lost objects" | The check was wrong. A failed read takes precedence in the status, and names the missing key. It now demands the prefix of a removed object, as the docs promise |
| `process-faults-9` on 46c3372: no flush for 120 s with one zone paused | My first guess was a fault in ZooKeeper's election. The shell that had started the checker exited while another coordinator was paused, whose log ends in that second. Two plain processes showed that a stopped one then gets SIGHUP and SIGCONT. So two of three coordinators were down. Start a background run with `setsid` |

### Findings

I found no path on which `ColdCollector` deletes a needed object, or a failed read counts as an absent row. A short listing only delays a deletion, page checksums
cover the file's name and the page's index, and `NoSuchKey` reaches a client as 503.

| Finding | Outcome |
|---|---|
| `backup` deletes the files of a kept backup whose manifest one listing omits. Reproduced by moving a manifest away during the next backup | The docs now require consistent listings, and a page without `IsTruncated` fails. A location that lags still loses that backup |
| `LoadShedder` counted calls, not rows, so one iteration admitted 200 batches of 25 ms, where it had admitted 11. The test of that had been dropped | Fixed in 81e1704, with the test |
| The documented permissions lacked `kms:GenerateDataKey` and `kms:Decrypt` for a bucket with SSE-KMS | Reported for the docs |

### Changed tests, against ebd833d

| Test | Finding |
|---|---|
| `JavaClientTest` | Weaker. Its count of appends passed without a throttle, and could fail on a stall. The lower bound on the time is restored, since a stall only adds to it |
| The rule for falling cut times | Stricter within the true and the wrong times, but it allowed any number of falls between them. It allows one again |
| `LoadShedderTest` | Weaker; see above |
| `WatermarkScenarioTest` | It expects the score that promise 5 demands, and still the refusal of the watermark |
| `HttpProtocolTest` | Two bodies exceed the documented limit by 2 MiB, as before |
| `create_feed_run`, `FeedChangeLoad` | The first waits as rule 2 demands, with the same bounds. The second only prints |
| `ScoringRulesTest`, `BatchDispatcherTest`, `ModelServingTest` | As strict: a wait for an event, a manual clock, and a renamed endpoint |
| `CalibrationTest` | Only the cases of deleted learners are gone. The product's tolerance is still 0.08 |
