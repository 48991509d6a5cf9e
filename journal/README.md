# Journal

The journal records why labeljoin is built as it is: each problem, the options with their numbers, and what failed. [The docs](../README.md#documentation) describe the product as it is today.
A figure here is of the commit that its entry names, or of the time of that entry. An entry whose design was replaced says so in its first lines. The authors and testers are models.

| Directory | Holds |
|---|---|
| [`decisions/`](#decisions) | One file for each design decision |
| [`runs/`](#runs) | Measurements, reviews and independent checks |
| [`bugs/`](bugs/README.md) | One report for each bug, by the release that examined it, with an index by mechanism |

## Decisions

### Scoring and the API

- [old-requests](decisions/old-requests.md): a score is a function of its request, at any age.
- [model-schedule](decisions/model-schedule.md): how a scorer knows the current version without a coordinator.
- [scoring-by-column](decisions/scoring-by-column.md), [scoring-by-lane](decisions/scoring-by-lane.md): forests are evaluated as heaps or bit masks.
- [api-protocols](decisions/api-protocols.md): the cost of HTTP and gRPC, and their fast paths.
- [grpc-on-frames](decisions/grpc-on-frames.md): the gRPC server works directly on HTTP/2 frames.
- [client-threads](decisions/client-threads.md): connections move between as few threads as the load needs.
- [overload](decisions/overload.md), [request-limits](decisions/request-limits.md), [label-throttle](decisions/label-throttle.md): shedding, memory limits and back-pressure.
- [api-client-hedging](decisions/api-client-hedging.md), [hedge-delay](decisions/hedge-delay.md), [client-batch-interval](decisions/client-batch-interval.md): how clients batch, and avoid a slow scorer.
- [state-lease](decisions/state-lease.md): when a scorer may refuse an unknown name.
- [operator-commands](decisions/operator-commands.md): a command acts once, before its deadline, on the state that it checked.
- [outside-systems](decisions/outside-systems.md): behaving as proxies, probes and other libraries expect.

### Aggregates

- [aggregates-copies](decisions/aggregates-copies.md): three copies, and when one may answer.
- [aggregates-calls](decisions/aggregates-calls.md): one copy reads, and a witness confirms.
- [aggregates-rounds](decisions/aggregates-rounds.md): what a call costs in a large cluster.
- [aggregates-feed](decisions/aggregates-feed.md): a partition computes its changes once for all copies.
- [aggregates-storage](decisions/aggregates-storage.md): a hash-ordered store replaced RocksDB.
- [aggregates-shard-tasks](decisions/aggregates-shard-tasks.md): shorter tasks and fewer survivors on the shards.
- [aggregates-moves](decisions/aggregates-moves.md): slots are immutable, and a move builds new ones.
- [aggregates-skew](decisions/aggregates-skew.md): hot keys and floods of new keys.
- [aggregates-history](decisions/aggregates-history.md): point-in-time values for imports and replays.
- [aggregates-interfaces](decisions/aggregates-interfaces.md): aggregates in the API, and how they are audited.

### The log

- [log-protocol](decisions/log-protocol.md): the rules and constants.
- [log-group-commit](decisions/log-group-commit.md), [one-tick](decisions/one-tick.md), [commit-path](decisions/commit-path.md): three steps to one poll, batch and fsync for each tick.
- [log-entry-columns](decisions/log-entry-columns.md), [log-small-commits](decisions/log-small-commits.md): the formats of entries and commits.
- [log-state-and-watermarks](decisions/log-state-and-watermarks.md): bounded state, and a stream for watermarks.
- [log-guest-writes](decisions/log-guest-writes.md): scoring while both peers of a group are down.
- [log-suspect-replicas](decisions/log-suspect-replicas.md), [reboots-fail-closed](decisions/reboots-fail-closed.md): empty, older and damaged disks.

### Control and time

- [control-protocol](decisions/control-protocol.md): the rules and constants.
- [controller-failover](decisions/controller-failover.md), [controller-cost](decisions/controller-cost.md): the election, and the cost of each member.
- [zookeeper-disks](decisions/zookeeper-disks.md), [commit-size](decisions/commit-size.md): ZooKeeper with lost disks and large commits.
- [cut-time-and-storage](decisions/cut-time-and-storage.md), [time-by-zones](decisions/time-by-zones.md), [verified-clock-steps](decisions/verified-clock-steps.md): three steps to the cluster clock.
- [versioned-configuration](decisions/versioned-configuration.md): adding sources and windows, and setting the retention.

### Labels, watermarks and imports

- [label-identity](decisions/label-identity.md): a label names its dispute and its payment.
- [aliases](decisions/aliases.md): a cut ends with an exchange between partitions.
- [kafka-watermarks](decisions/kafka-watermarks.md), [source-positions](decisions/source-positions.md), [source-facts](decisions/source-facts.md): three steps to watermarks that are derived from stored facts.
- [delivery-estimator](decisions/delivery-estimator.md): how far a frontier may pass a lagging feed.
- [reading-files](decisions/reading-files.md): imports skip and change nothing on a guess.
- [import-rate](decisions/import-rate.md), [parquet-export](decisions/parquet-export.md), [example-columns](decisions/example-columns.md): the speed of imports and exports.

### The join

- [join-protocol](decisions/join-protocol.md), [join-store-layout](decisions/join-store-layout.md): the rules, files and constants.
- [join-shuffle](decisions/join-shuffle.md): owners pull from the replica in their own zone.
- [join-checkpoints-and-failover](decisions/join-checkpoints-and-failover.md): one report drives checkpoints, repair and placement.
- [join-row-ids](decisions/join-row-ids.md), [join-hot-ids](decisions/join-hot-ids.md): labels are filed by row, in any number.
- [join-id-index](decisions/join-id-index.md), [join-index-levels](decisions/join-index-levels.md): the index of request ids.
- [join-block-encoding](decisions/join-block-encoding.md), [join-file-count](decisions/join-file-count.md), [join-write-once](decisions/join-write-once.md): blocks and their files.
- [join-fixed-costs](decisions/join-fixed-costs.md): where the join's CPU time goes.
- [expiry](decisions/expiry.md), [erasure](decisions/erasure.md): how records leave the cluster.
- [cold-storage](decisions/cold-storage.md): old blocks in a bucket, read without blocking.

### Learning

- [model-family](decisions/model-family.md), [fraud-patterns](decisions/fraud-patterns.md), [blended-boosting](decisions/blended-boosting.md): three steps to the model.
- [delay-correction](decisions/delay-correction.md), [changing-labels](decisions/changing-labels.md): correcting for labels that have not arrived.
- [sample-at-volume](decisions/sample-at-volume.md): the training sample at 40,000 payments a second.
- [missing-values](decisions/missing-values.md), [feature-statistics](decisions/feature-statistics.md): features that become null or drift.
- [exploration](decisions/exploration.md): the policy, declines and the retirement of features.
- [imported-history-and-stale-models](decisions/imported-history-and-stale-models.md): the holdout's check, and merchant features of imported rows.
- [learner-corrections](decisions/learner-corrections.md): what each correction gains.
- [training-rounds](decisions/training-rounds.md), [training-protocol](decisions/training-protocol.md): exactly-once rounds, and publishing.

### The gate, and judging models

- [broken-feeds](decisions/broken-feeds.md): telling a broken partition from an attack.
- [publication-gate](decisions/publication-gate.md), [gate-segments](decisions/gate-segments.md): the gate of release 0.3, whose checks of segments remain.
- [gate-nowcast](decisions/gate-nowcast.md), [gate-exposure](decisions/gate-exposure.md), [gate-calibration](decisions/gate-calibration.md): the nowcast that bounds the mean score.
- [imported-models](decisions/imported-models.md), [candidates](decisions/candidates.md): imports, pins, refusals and explanations.
- [quality-report](decisions/quality-report.md): precision and recall under label delay and declines.

### Operations

- [identity-and-access](decisions/identity-and-access.md): constants, tokens and removed nodes.
- [node-replacement](decisions/node-replacement.md), [rolling-upgrades](decisions/rolling-upgrades.md): generations of a node, and the protocol version.
- [backup-and-restore](decisions/backup-and-restore.md), [explicit-lineage](decisions/explicit-lineage.md): backups, and copies of data directories.
- [disk-faults](decisions/disk-faults.md), [disk-space](decisions/disk-space.md), [disk-contention](decisions/disk-contention.md), [bulk-writes-yield](decisions/bulk-writes-yield.md): hung, full and shared disks.
- [role-isolation](decisions/role-isolation.md): a role fails without its process.

### The JVM, structure and testing

- [garbage-collector](decisions/garbage-collector.md), [jit-compilers](decisions/jit-compilers.md), [thread-priorities](decisions/thread-priorities.md): the JVM's options.
- [start-up](decisions/start-up.md), [api-warm-up](decisions/api-warm-up.md): the first seconds of a node.
- [modules](decisions/modules.md), [packages](decisions/packages.md): one module for each mechanism, and packages without cycles.
- [runtime-and-simulation](decisions/runtime-and-simulation.md), [test-stages](decisions/test-stages.md): the simulator, and the stages of the tests.
- [auditor](decisions/auditor.md), [load-driver](decisions/load-driver.md), [network-workload](decisions/network-workload.md), [late-seconds](decisions/late-seconds.md): what the benchmarks send, measure and audit.

## Runs

| Subject | Entries |
|---|---|
| Speed | [baseline](runs/baseline.md), [performance-runs](runs/performance-runs.md), [roofline](runs/roofline.md), [where-the-time-goes](runs/where-the-time-goes.md), [cost-of-0.3.1](runs/cost-of-0.3.1.md) |
| Latency | [latency-runs](runs/latency-runs.md), [tail-latency](runs/tail-latency.md) |
| Many nodes, and large state | [0.4.0 at scale](runs/scale-0.4.md), [scale-runs](runs/scale-runs.md), [state-runs](runs/state-runs.md), [capacity-runs](runs/capacity-runs.md) |
| Learning | [learning-runs](runs/learning-runs.md), [calendar-traffic](runs/calendar-traffic.md) |
| Simulator | [new seeds for 0.4.0](runs/simulator-seeds-0.4.md) |
| Reviews | [fuzzing](runs/fuzzing.md), [library-review](runs/library-review.md), [changed tests of 0.3.1](runs/changed-tests-of-0.3.1.md) and [of 0.4](runs/changed-tests-of-0.4.md), [earlier scripts on 0.4](runs/regression-scripts-0.4.md) |
| Independent checks of releases | [0.1.0 and 0.2.0](runs/independent-check.md), [0.3.0](runs/independent-check-0.3.0.md), [0.4.0](runs/independent-check-0.4.0.md), [0.4.1](runs/independent-check-0.4.1.md) |
| The documents against the contract | [0.4.1](runs/promises-0.4.1.md) |
| Losses of 0.4.1 | [each state against its lifecycle](runs/state-against-lifecycle-0.4.1.md), [the fixes on real processes](runs/fixes-on-real-processes-0.4.1.md) |
| Checks of 0.4: scoring and aggregates | [calls](runs/check-0.4-calls.md), [scores and labels](runs/check-0.4-scores-and-labels.md), [aggregates](runs/check-0.4-aggregates.md), [their store](runs/check-0.4-aggregate-store.md), [their moves](runs/check-0.4-aggregate-moves.md) |
| Checks of 0.4: inputs | [watermarks and files](runs/check-0.4-inputs.md), [imports](runs/check-0.4-import.md) |
| Checks of 0.4: models | [learning](runs/check-0.4-learning.md), [the gate](runs/check-0.4-gate.md), [plain traffic](runs/check-0.4-gate-plain-traffic.md), [deleted corrections](runs/check-0.4-learner.md), [reports](runs/check-of-reports.md) |
| Checks of 0.4: operations | [clocks](runs/check-0.4-clocks.md), [disks](runs/check-0.4-disks.md), [replacements](runs/check-0.4-operations.md), [configuration](runs/check-configuration-changes.md), [erasure](runs/erasure-check.md), [other features](runs/check-0.4-features.md), [scenarios and runbooks](runs/check-0.4-scenarios.md) |
