# Independent checks for 0.4.1

Every tester is a model that wrote none of the code. The machine's load average was 100 to 210 on 32 cores, so no run says anything about latency. Each find has a report in [`bugs/0.4.1`](../bugs/README.md).

| Subject | Finds |
|---|---|
| 0.4.0: the log, coordinators and aggregates under faults | core2-1 to core2-7 |
| 0.4.0: clients, connectors and imports | feeds-1 to feeds-9 |
| 0.4.0: operators' procedures | ops-1 to ops-5 |
| The fixes of commands, deletion and hedges | check1-1 to check1-3 |
| The fixes of durability and full disks | check2-1 to check2-6 |
| The fixes of aggregates and of `recover-copy` | check3-1, check3-2 |
| The fixes of learning | check4-1 to check4-5 |
| The fixes of imports and restores | check5-1 to check5-4 |

The fixes of the check2 to check5 finds have had no independent check.

## Tests that became weaker

The testers read every changed test. The others were as strict or stricter. This table is the state at that check; [the last one](#changed-tests-1) is current.

| Test | Change |
|---|---|
| `StaleStateTest`, `WatermarkScenarioTest`, `ModelServingTest` | Their reboots are followed by `nodes confirm`, which makes check2-1 the expected behaviour. Three cases of the last killed a process where they had lost power; it has cases with a reboot again |
| `AggregateQueueTest` | One large call gets the values of 198 ms of work, not of 1 s. The bulk load is halved, so the other calls' wait is not checked while bulk rows expire. It has that load again |
| `SeriesIndexPropertyTest` | No request sees the interval before the join's row of an attempt with a new time and value |
| `PartitionStorePropertyTest` | It accepts a false 410 for any read from before the last overdue cut. Its oracle copies the product's handling of `declined`. Its check of a 410 is narrower now |
| `RepeatedCommandTest` | Its races no longer use the messages that precede `upgrade finalize`. It has those cases again |
| `CalendarLoad` | It refuses seeds with three new effects, which therefore never run on a cluster |

Not checked by a tester: `NaiveLabels` and `NaiveJoin` after check4-1.

## Leads

These come from reading unless they say otherwise, and are not confirmed.

### Log and coordinators

- A row of a request that got 503 and was never logged stays in the copies. Only a rebuild removes it, so since the fix of record-7, `erase` may leave it in a card's values.
- A scorer whose clock is unconfirmed logs an attempt with the next cut's time. After a long outage of the coordinators, that attempt may count as late, as in core2-4.
- With five coordinators and one of them dead, a power loss of all others should need `nodes confirm`, although every zone is up.
- `computeReferenceSyncMillis` has no reference while any joiner or coordinator of another zone is down. In a large cluster, one dead node may then disable the takeover of slow disks.
- A snapshot of a data directory from before its log was moved makes a node with `--log-dir` refuse to start, and the message advises moving that older log over the current one.
- Not run: the record test's leads on a live version's 410 and on `SchemaRecovery` with several groups; `CONFIRM_DISK` without a deadline; `ArchiveLossTracker.lastKey`; splits of join partitions under faults; a full load under a held clock.

### Clients and connectors

- Seen once: `payments import` logs values for an aggregate that is already retired. Rows after the retirement had none in a second trial, and earlier ones would have had them live.
- Not run: `--window newest` takes the scorer's single slot for quality reports, and `ParquetExport` retries three times without a delay. Many parallel shards may fail.
- Not run: a connector without `--max-lateness` on a deposed leader; transactions with `--max-lateness`, several brokers or an unclean election.
- By reading: a mapping reads a date as UTC and has no time zone option, so east of UTC today's date can be ahead of the clock, and is rejected.
- By reading: `examples export --after-cut` has no option for deletions, so a Parquet consumer never learns of an erasure.

### Erasure, cold storage, commands and expiry

A model went through these leads again.

| Lead | Result |
|---|---|
| `declare-data-lost` empties a partition whose only holder has not reported | Shown on real processes, and [fixed](../bugs/0.4.1/lead-1-declaration-empties-a-starting-joiner.md) |
| Aggregates count the payments of `restore --erasures` | Shown on real processes, and [fixed](../bugs/0.4.1/lead-2-restored-aggregates-count-erased-payments.md) |
| A longer retention postpones an earlier purge | Shown on real processes, and [fixed](../bugs/0.4.1/operator2-4-longer-retention-postpones-a-purge.md) |
| `ColdCollector` keeps its timer after a shorter retention | Shown in the simulator, and fixed with the last |
| A checkpoint of 0.4.0 lacks `lastOverdueCut` | Shown on a store, and [fixed](../bugs/0.4.1/lead-3-checkpoint-of-0.4.0-loses-the-410.md) |
| A rehearsed restore's cold objects are reached by no erasure | True by reading. They belong to another cluster, and docs/backup.md now says to delete them |
| After `declare-data-lost`, an intact partition that replays earlier cuts loses the labels that came by a lost partition's aliases | True by reading, and not run. The replay needs the aliases that were declared lost, so those labels are part of the loss. docs/faults.md now says so |
| A controller that dies between the write of a pause or pin and that of its version leaves the pin alone | By reading, one task's writes are one commit, unless the pending batch fills between them. The command then repeats its commit on the next controller, and the status shows the pin. Not run |

These lose no data and give no wrong answer, and were not run:

- After a split, every purge downloads and rewrites all inherited cold files (`ErasurePurge.mayHaveErasedRows`), and each half then stores its own copy.
- Rule 14's "one lost zone makes no value missing" has less margin, since the backlog's wait and a hedge now share 200 ms. It needs a calm machine to compare.
- After a longer retention, kept predictions are older than `getRetainedTime`. One's explanation got 410 ("version 3 has expired") under a retention of 30 days. By reading, `labels import` and retries refuse them too, until they expire.
- A pin of the serving model, or any rollback, gets 409 once a feature that it reads is merely *retiring*. The journal mentions only retired ones.
- Expiry now waits for the log's barrier. With two scorers of a group down, it may stop without `expiry_postponed`.

### Disks

- A source that returns with any label gets 503 once other sources, the join or another program have used the labels' 64 MiB. It then cannot send an honest watermark. The journal names only its own backlog.
- check2-6 without another program, by labels alone; and with one replica's outage as the source of the gap.
- `DatabaseDirectory.truncateLog` writes two copies of a log of up to 20 MB, while the start requires only 4 MiB. A torn log on a nearly full disk may not recover.
- Erased and expired rows stay in a shard of the aggregates that does not fit twice, beyond rule 13's deadline. Only the journal says so.
- After a rollback, `checkpoint-reserve` keeps up to 128 MiB that 0.4.0 never releases.
- A tmpfs value from 0.4.0 vouches for any disk with a state file, so an older disk at the upgrade's restart may repeat replica-4.
- While a coordinator is down, a group with an absent member stays `SEALING`, so the loss of one more member stops watermarks.
- `--certificate-name` is not checked with `checkTlsHost`.
- A change of the bucket's location: a former endpoint that hangs, a change back to the first location, and a change under a controller of 0.4.0.

### Aggregates and hedges

- Finalize needs the copies' space twice. If that never fits, every later move, such as a dead scorer's substitution, includes the outdated slots and should wait too.
- A lagging copy's scorer row of an erased payment counts once its peer is rebuilt.
- Two calls share a `call_tag` once in 4,095 times, and check1-1 then hits a whole batch. Rule 3 has no such exception.
- While finalize propagates, an untagged first send that is logged first beats the tagged hedge whose reply the client returns.
- A copy whose log directory was taken moments after its data directory counts as newer, and loses its log.
- The election call-back now resolves its host synchronously. A resolver that times out may delay elections.
- Before finalize, the legacy pages' bound (count times maximum) may make a large key's ratio missing after one large refunded amount.

### Learning

- In both releases, after the correction of check4-4 the gate scales a right model to about 0.4 to 0.55 of the rate, with no warning about the level (no control).
- With false declines and their frauds in imported history, this build's gate scaled a right model by 0.79 (check4-2 on a fast clock, two runs).
- A fault in the first week with `--fault --since`: `support` is null, so nothing should hold the level.
- Rule 15 promises the training export, but without a policy an overridden `declined` keeps weight 1.

### Imports and restores

- Not run: streamed reads with a paused scorer; restores with the alias watermark or an added source; `declare-data-lost`; the cut's protocol version under a held clock; TLS.
- `payments import` with labels now always scans the cluster's ids through a stream that is not retried, and `FindErasedIds` has a deadline. A failover may end a command that docs/history.md says waits.
- Whether the status explains the postponed expiry of a restored cluster that is never resumed, and whether erased data leaves its disks by D12.
- After check5-1's restore, `minRetainedTime` probably refuses step 9's import of lost payments that are older than the earlier retention.
- `replay` labels name their row's shifted time. A second replay whose shift differs by one day makes attempts of the first (`dedupe_window` is inclusive), whose labels would stay held.
- A compacted dead-letter topic logs "is unavailable" while records with and without a key share a batch. It recovered here; a steady stream of rejections might prevent that.

## The fixes of delivery, expiry, erasure and thresholds, and the speed work

Two model testers, who wrote none of it, each had about 30 minutes on real processes, at b59e3a1a and 622f657b.

| Found | State |
|---|---|
| check6-1, check6-2 (the failover), v7-1, v7-2, v7-3 | Fixed. These fixes had no further check. v7-2 got its test later, in `DeclineRateTest` |
| check6-2 (a longer retention while the join is down) | [Fixed](../bugs/0.4.1/check6-2-backfill-expires-while-the-join-is-down.md#a-longer-retention) later, from `upgrade finalize` on |

**Held:** an upgrade, a rollback and another upgrade with kills, policy changes and erasures; suspended expiry through a second restore and a crash; 29 imported models against their libraries; and counts, sums, maxima and distinct counts of up to 1.9 million rows, through kills,
erasures, a full disk, damaged stores, nine scorers and a switch to 0.4.0 and back, on heaps of 512 MiB.

**Not tried:** partitions during an announcement; XGBoost 3; slow disks and failed syncs with `BulkIoScheduler`; `fraud_count`, `mean` and `ratio_to_mean` after the shards' changes. The changes to the gate, Kafka, imports, exports and pages were only partly read.

### Changed tests

| Test | Verdict |
|---|---|
| `RetryScenarioTest`, `ExpiryPlannerTest`, `ErasedPredictionsTest`, `ServingForestTest`, `TreeCacheTest`, `HashStoreTest`, `DistinctViewsTest` | As strict or stricter, by reading. The later changes to `ExpiryPlannerTest` are [below](#changed-tests-1) |
| `RepeatedCommandTest`, `StoreFixture`, `HistoryAggregatesPropertyTest` | They had been weakened, and have their cases again. Before the upgrade is finalized, the first accepts a cancelled pin that stays, and `PartitionStorePropertyTest` omitted changes of weights. The last exposed a bug, which is fixed |
| `ImportedCategoriesTest` | It expects a refusal where its predecessor, which failed, expected an import. The file is ambiguous |
| `TrainerLimitsTest` | **Slightly weaker.** It reproduced the newest version, which on its fast clock was once 105 minutes past its cut, against the 90 that checkpoints are kept for. It now waits for the next version in that case, and docs/learning.md counts that time from the cut |
| `StaleStateTest`, `WatermarkScenarioTest`, `ModelServingTest` | **Still weaker** than in 0.4.0, through check2-1 |
| `AggregateQueueTest`, `PartitionStorePropertyTest` | **Weaker then:** the first had no minimum of answered bulk requests, and the second accepted a 410 that was not needed. See [below](#changed-tests-1) |
| `MissingValuesTest`, `BackupFilesTest`, `HeaderBlocks`, `StatusPageTest` | Checked [later](#changed-tests-1) |

### Leads

- Heaps of 512 MiB logged "over 94% full" seven times, without a failure. That build had `G1MixedGCCountTarget=32`, which is reverted.
- Up to 37% of the values were missing just after a restart of every node, on an overloaded machine.
- By its author's reading, a partition during the metadata write of `policy set` can still give an old request the earlier policy.
- Nothing expires while the join is down, which may matter on nearly full disks.

## The third check

Model testers who wrote none of the code had 45 to 55 minutes each. A restart of the machine stopped the first three and destroyed their scripts, so their finds were reproduced again from one line each.

| Build | Subject | Finds |
|---|---|---|
| 9513321e | The core | core3-1 to core3-6 |
| 9513321e | Clients and thresholds | clients-1 to clients-5 |
| 9513321e | Operators' procedures | operator2-1 to operator2-5 |
| ad50a405 | The core, and the clients' record against the promises | core4-1 to core4-4 |
| ad50a405 | Clients, connectors, backups and upgrades | tools-1 to tools-5 |
| ad50a405 | [The network workload at full size](#the-network-workload-at-full-size) | full-1 |
| bc067ac1 | The fixes of durability, delivery and expired copies, for 25 minutes | check7-1 to check7-3 |
| 215ab492 | The fixes of held labels, retention, aliases and lost payments, for 35 minutes | check8-1 to check8-4 |
| b36d4b40 | The fixes of restores, congested links, Kafka and counts, for 20 minutes | check9-1 to check9-5 |
| a68c9598 | Later fixes of the log, of polls, of expired copies and of erasures, for 20 minutes | check10-1 |

The fixes of the check8 to check10 finds, and the gate's and the quality intervals' changes, have had no independent check. The decline rate's changes were only read.

**The record held** in five runs with about 90,000 acknowledged scores, on five coordinators and six scorers, with `--log-dir`, wiped and older directories, and splits under faults. It covered the promises of durability, versions, labels, watermarks, aliases, aggregates, policies, erasure and
configuration changes, but not latency, learning, connectors, backups or cold storage. The tester corrected its checker twice, for `date_only` and for gaps of the change feed.

**Also held,** in one run each: nine kinds of power loss with TLS; 20 partial partitions of five coordinators; an upgrade, a rollback and a finalization under load, with cold storage, configuration changes and erasures; both releases' Java clients; restores across releases; and Kafka transactions on three brokers, with 615 labels.

### Changed tests

Models that wrote none of these changes judged them by reading. Four testers gave these verdicts:

| Test | Verdict |
|---|---|
| `DeliveryScenarioTest`, `FullLogDiskTest`, `ControlCluster`, `PolicyScenarioTest`, `LostSealTest`, `LogCluster`, `StaleStateTest`, `RefundTest`, `TwoCopiesTest`, `CertificateClockTest`, `AnswerSizeTest`, `AggregateHistoryLossTest`, `AliasOrderTest` | As strict or stricter. `StaleStateTest` still confirms disks after a reboot, through check2-1 |
| `RebootScenarioTest`, `RoleFailureTest`, `PostponedExpiryTest`, `RetentionChangeTest`, `RestoredRetentionTest`, `BackupRestoreTest`, `ErasureTest`, `AggregateErasureTest`, `HeldClockAttemptTest`, `BatchEntryTest`, `EntrySplitterTest`, `SegmentFetcherTest` | As strict or stricter |
| `CommandRulesTest` | **Slightly narrower:** it fixes the controller at n1 |
| `MerchantStatisticsTest`, `EraseCommandTest`, `CongestedLinkTest`, `ZooKeeperServiceTest`, `AggregateFaultTest`, `AggregateQuorumTest`, `TopicReaderTest`, `TopicWatcherTest`, `FullDiskTest` | As strict or stricter |
| `SimulatedErasures` | Stricter, but it exempts an id that expires between the job's end and the later flush |
| `ThresholdFitTest` | **Weaker** at ae4e2b30: with five payments it asserted only that the feature is named, and `--force` and `policy set` skip that refusal |

A third model compared the following with bb647977, or with the parent of the commit named, up to 0ec1f0a2:

| Test | Verdict |
|---|---|
| `NetworkAudit`, `NetworkAuditTest` | Stricter. The carried record must have the reply's score, where any stored attempt sufficed and over 200,000 look-ups were skipped. The removed case tested that tolerance |
| `KeyAudit` | Stricter. It adds the keys near 256 rows, with the same bounds |
| `CalendarStream` | As strict. It has 13 more effects, and the earlier ones draw the same payments and labels |
| `Deployment`, `MembershipChanges` | As strict. They gained an argument and an overload. `DeploymentTest`'s repeated `nodes replace` now expects a refusal without `--generation`, and the same files with it |
| checks/scenarios/rolling.py | Stricter. It also requires progress after the last node, and rolls from a real earlier build |
| checks/README.md | Stricter: a power loss reboots, and `feed-declined` must pass. Only releases before 0.4 are refused, since 0.4.0 is upgraded node by node |
| `DeclineRateTest`, `StaleScheduleTest`, `MissingValuesTest`, `BackupFilesTest`, `StatusPageTest` | As strict or stricter. The earlier cases keep their bounds, and the others are new |
| `HeaderBlocks` | As strict. The reference decoder still validates, with the product's limit of 64 KiB |
| `HistoryAggregatesPropertyTest` | Stricter. It has about 200 stored predictions instead of 100, and a row two windows after one must become another prediction. Those 200 have distinct ids |
| `TransactionLogCheckTest` | As strict for this release's logs, and now through `verifyDatabase`. **Weaker for those of 0.4.0:** a gap before the newest is truncated, not refused, which is the stated cost of [replica-2](../bugs/0.4.1/replica-2-torn-group-commit-counts-as-damage.md) |
| `ExpiryPlannerTest` | Stricter, but **one case is narrower:** a new controller expires at once only after it has learnt of the joined cut, which is the stated cost of check6-2 |
| `ColdStartTest`, `FeatureProfileTest` (798e511c) | Stricter. The large merchant's count is now a declared aggregate, and the read limit grew with that feature, from 35 to 36 values a row |
| `DelayInteractionTest`, `DelayMisfitTest`, `QualityReaderTest`, `QualityEstimatorTest`, `ModelReviewTest`, `CoverageRun`, `SimulatedCohort` (45cb3eb3) | Stricter. Four expected failures pass with the same bounds. The new test of coverage sets no minimum of figures for changed traffic, so null figures pass there |
| `DeclinedOutcomesTest` (15017e49) | Three more tests. **One case is slightly narrower:** the one that is expected to fail scores one payment, not the mean of 2,000 |
| `CalendarTrafficTest`, `GateDriver` (d23ea107); `GateLimitsTest` (1c5b5dfc) | Stricter. Two expected failures pass with the same bounds, and the erasure has three more cases |
| The benchmark's `ScoreDispatcher` | **It hides failures that a caller of 0.4.0's documents would see,** but none of a documented caller now. With one hedge, 13 to 188 requests failed when a zone of several scorers fell silent ([zone-1](../bugs/0.4.1/zone-1-silent-zone-fails-requests.md)). docs/latency.md gained "Hedge again" with this change, and the Java client already did. So the two releases' counts of failed requests are not comparable. A 4xx to a superseded transmission no longer fails the request. The timeout and the hedges' budget are unchanged, and only the newest reply counts, which is stricter |

It also changed these, which had become weaker, and ran them. No other model has checked these changes.

| Test | Now |
|---|---|
| `WireFormatFuzzTest` | Strict again. It fuzzes the split before and after `upgrade finalize`, and reads each batch without the splitter's `catch` |
| `PartitionStorePropertyTest` | It omits `completeTime` until the upgrade is finalized, and has 30 more runs that never finalize. A 410 needs a frontier of the cuts read to have passed an expired time. **Still weaker:** 10 of 763 such errors missed no example ([review-2](../bugs/0.4.1/review-2-change-feed-gives-a-needless-410.md)) |
| `NaiveJoin` | Strict again. It computes the expiry's stop time itself, instead of calling `getExpiryStopTime` |
| `AggregateQueueTest` | It requires 13,300 of the 30,000 bulk requests to be answered: those that wait under 200 ms. **Still weaker:** 0.4.0 had no such deadline and answered all, and the copies have capacity for about 17,500 ([review-1](../bugs/0.4.1/review-1-bulk-requests-expire-in-progress.md)) |

### Leads

- Two runs on overloaded cores missed a repair limit of 120 s. One join was advancing slowly, and the other was not traced.
- Nodes of 0.4.0 on a restore of a finalized backup answer 503 instead of exiting. Seen once.
- Seen once: `erase --feature` without `--output` acknowledges ids that it never saved, so after the purge a run with `--output` lists none.
- By reading: a cut during a slow second commit of a policy drops its notice before the change gets its later time.
- By reading: `addUnsavedIds` ignores the limit of 200,000 ids. A returning trainer applies lost ranges to payments that were sampled since. `nodes replace` takes a congested node for a dead one, and so skips its check of `under_replicated_count`.
- Not run: backups during splits, the Java client across a restore, Kafka connectors during the rolling upgrade, and mixed releases on nine nodes.

### The network workload at full size

Each row is one run of `bench --workload network` at ad50a405, with three nodes and the caller on an otherwise idle VM of 32 vCPUs. **All nine passed their audits, and no request failed.** "Missing" counts the measured replies that lacked an aggregate.
Runs 4 to 9 used `--audit-examples 3000000`, with which the audit still reads every live record. It cannot check a missing value, so runs 2 to 5 checked fewer aggregates.

| # | Variant | Cards × past payments | Rate; seconds | Seed | Audit (aggregates checked) | Failed | Missing | On time, % | p99, ms |
|---|---|---|---|---|---|---|---|---|---|
| 1 | n2 killed and wiped | 20M × 4 | 80,000; 150 | 9101 | passed (15.7M) | 0 | 0 | 90.1 | 74 |
| 2 | Twice the rate, n2 paused | 20M × 4 | 160,000; 45 | 9102 | passed (2.9M) | 0 | 5,740,038 (79.7%) | 0.28 | 227 |
| 3 | Cards cross 256 rows, n1 killed | 150,000 × 230 | 80,000; 60 | 9103 | passed (8.1M) | 0 | 3,615,839 (75.3%) | 0.11 | 268 |
| 4 | All cards large, no fault | 60,000 × 300 | 80,000; 30 | 9104 | passed (4.4M) | 0 | 1,818,655 (75.8%) | 0.12 | 250 |
| 5 | 8 to 11 GB of available memory for 24 GB of copies, n2 killed | 20M × 4 | 80,000; 60 | 9105 | passed (1.9M) | 0 | 4,214,008 (87.8%) | 0.04 | 193 |
| 6 | n2 killed and wiped | 20M × 4 | 20,000; 330 | 9106 | passed (13.3M) | 0 | 0 | 94.1 | 30 |
| 7 | Control of run 4 | 60,000 × 20 | 80,000; 30 | 9104 | passed (17.2M) | 0 | 94,229 (3.9%), all in the last 10 s | 82.8 | 212 |
| 8 | Few hot keys, n2 paused | 1,000 × 100 | 80,000; 45 | 9107 | passed (9.5M) | 0 | 6,598 (0.18%), all in seconds 20 to 29 | 97.1 | 39 |
| 9 | Run 4 at half the rate | 60,000 × 300 | 40,000; 30 | 9108 | passed (18.3M) | 0 | 19,038 (1.6%) | 70.7 | 135 |

Runs 3 and 4 show [full-1](../bugs/0.4.1/full-1-many-large-keys-lack-values.md), which is open. Run 3 lacked 40 to 60% before its kill. The other runs leave these leads:

- **A rebuild at the full rate was not seen to end.** The wiped copy of run 1 was still unsynced when the run ended, 190 s later. At 20,000/s it was in sync after 107 to 137 s.
- **At twice the rate** (aggregates-5), the join's lag grew from 6 to 12 s, and one copy was still 78 cuts behind 42 s after the load.
- **State beyond the page cache** (aggregates-8) lacked values before the kill too.
- **One zone's failure should make no value missing.** Run 8's pause began at second 15, and a rolling restart on three shared cores lacked 3.8%. Both resemble aggregates-7, and neither was repeated.
- **Values are missing when traffic starts.** Run 1 had 179,000 unanswered reads in the first 9 s of its warm-up, which `bench` does not report. Runs 7 to 9 had 94,000 to 238,000.
- **Run 7's last 10 s** are unexplained. Its devices were probably nearing 256 rows.

Ten smaller runs on three shared cores passed their audits too: a kill, a pause, a wipe, a rolling restart, HTTP, unary gRPC, 20 hot cards, and keys that cross 256 rows. Requests failed only in the two that overloaded those cores: 39,071 at 12,000/s, and 13,327 at 8,000/s.
Release 0.4.0 failed one audit of three there, with 23 wrong aggregates of large keys (`--cards 12000 --past-payments 280 --rate 1500 --seed 2`), and ad50a405 passed with the same options. The cause was not diagnosed, and may be the fixed network-1.

### Latency and failover on idle cores

A model ran `python3 -m checks local latency` and then `failover`, once each, at 1c5b5dfc on an otherwise idle VM of 32 vCPUs. **Both ran to their end and passed,** with their records and planted faults.

| Phase of `latency` | p99, ms; the limit is 25 |
|---|---|
| The warm-up, which is not judged | 7.7 |
| No fault | 6.8 |
| A label replay | 8.9 |
| A scorer is paused; it resumes | 9.3; 6.5 |
| Every other role is paused; they resume | 4.0; 6.4 |
| Every other role is killed; a scorer is killed too | 3.8; 3.9 |
| That scorer has restarted | 4.8 |
| Planted pauses, which must exceed the limit | 90.9 |

After a kill, a pause and another kill, a joiner's failover took 1.4, 1.7 and 1.7 s against a limit of 5, and a trainer's 1.2, 3.7 and 3.1 s against 10.

## Other spellings of import files

A model ran 77 variants of a payments CSV, 52 of a labels CSV and 42 of a labels NDJSON file through the import commands, and compared what the cluster stored. None was misread, and 67 were refused with their cause.
