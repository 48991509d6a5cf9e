# Check of 0.4: scenarios, earlier scripts, the upgrade and the runbooks

The testers are two models that wrote none of the code. Of the 76 scenarios of `checks`, 69 passed, two [fail](#open), four are left to CI, and **`latency` has no complete run**. Of the earlier testers' 150 scripts, 138 ran and 133 passed as written.

The first tester's runs had 6, then 10, then 16 cores of a shared machine for an hour. To save CPU, the nodes ran with `-XX:TieredStopAtLevel=1`, a class data archive and no warm-up, so nothing here measures speed.
The builds: A is 95b3c0b2. B is f8ab4665 with the change of b05f47ee. C is b05f47ee with the fix of schedule-1.

The second tester ran D, which is b7083559, up to six clusters at once on 16 cores that a CI run also used. Its scenarios, except `latency`, ran with `-XX:TieredStopAtLevel=1`. What passed on A to C was not repeated on D.

## Finds

| Symptom | Cause | Fix and test |
|---|---|---|
| `disk-faults-3`: two old requests got an earlier version | [schedule-1](../bugs/0.4.0/schedule-1-older-disk-confirms-a-schedule.md) | There |
| `upgrade-mixed-3`: a node that was started beside 0.3.1 marked its directory, which 0.3.1 then refused. It exited with the remedy for a changed `identity.json` | The greeting timed out after 1 s on loaded cores, and a silent coordinator counts as down | The first start on an earlier release's directory waits until the connection's silence limit, about 5 s. A later refusal names the upgrade steps (`IdentityGuardTest`, `DataDirectoryTest`). Only the scenario tests the wait itself. A node that starts while 0.3.1's coordinators are down still marks its directory |
| The Kafka connector logged a `RejectedExecutionException` while it retried its first connection | The client stopped its event loop 100 ms after `shutdownNow`, which is asynchronous | The loop stops after its channels have terminated (`ChannelFactoryTest`). With a connection attempt delayed by 1.5 s, the old sequence logged that exception and the new one did not |
| `upgrade-mixed-3`: no cut after two zones were upgraded | The first start of 0.4 counts as a reboot, so promise 1 makes cuts wait for the third zone | The scenario now calls `nodes confirm`, and keeps every assertion. The changelog says so. [Two other models have read it](#changed-tests) |

## Open

Both failed on C, and neither is fixed.

| Scenario | Result | Verdict |
|---|---|---|
| `feed-declined` | A feed says `declined` for 60% of the payments, which were approved. Scores were up to 3.7 times the fraud rate on day 6, and 2.2 to 2.4 from day 10 to day 40. The limit is 1.6. The status reported `feed_changed` and `level_held` on day 2 | A product bug, since training was never behind. The ratio is near 1 / (1 - 0.6), as if the legitimate payments were excluded and their frauds kept; that cause is not confirmed. It is the known issue feed-1 |
| `planted-no-fsync` | The coordinators refused to elect a leader with an older zxid, so the checker could read nothing | The product fails closed, and the scenario no longer shows that the checker detects a lost write. The emulated power loss keeps the positions on tmpfs. `power-loss` uses the same emulation, so it does not test a reboot |

`feed-declined` is a regression of 0.4 that precedes f3bd67ba. It was not bisected. Each build ran once, with seed 41 and its own `checks`.

| Build | Ratio from day 10 to day 40 | Result |
|---|---|---|
| 0.3.1 | 0.96 to 1.07 | Passed |
| f3bd67ba | 2.14 to 2.52 | Failed |
| D | 2.11 to 2.42 | Failed |

To confirm the cause for `planted-no-fsync`, D ran with `RUNTIME_DIRECTORY` on a disk, which makes each restart count as a reboot.

| Run | Result |
|---|---|
| `planted-no-fsync` | Passed: `records-durable` detected the lost writes |
| `power-loss` | It recovered from each power loss of all nodes, and timed out in its last step, before the record was verified. Two zones had rebooted while the third was away, so `flush` waited (promise 1) and old requests got 503 (the known issue schedule-2) |
| A copy of `power-loss` that calls `nodes confirm` for those two zones | Passed, with 7,589 score calls verified |

The harness should empty a node's runtime directory in `cut_power`, and that step should confirm the nodes. Neither change was made, since the code was frozen.

## Scenarios

Seed 41, one passing run each.

| Result | Scenarios |
|---|---|
| Passed on A | operations |
| Passed on B | expiry, process-faults-3, power-loss |
| Passed on C | semantics-speed-1, semantics-speed-720, semantics-speed-86400, late-attempts, grpc, paused-feed-live, paused-feed-backfill, calibration-live, calibration-backfill, cold-start, slow-reversals, blocked-attack, feed-honest, feed-backdated, feed-repeated, feed-batched, feed-inverted, feed-disputes, feed-cleared, feed-retracted, feed-segment-lost, disk-faults-3, disk-faults-9, damage-3, crashes-4, cold-storage, backup, aggregates, aggregate-faults, aliases-3, overload, change-shards, idle-faults, only-scorers, non-member, clock-steps, clock-jumps, clock-skew, clock-crash-seconds, clock-crash-years, clock-all-ahead, clock-all-behind, full-disks-3, hung-disks-3, disk-errors, rolling-upgrade, membership, bulk, upgrade-bulk, upgrade-stopped, upgrade-crashed, upgrade-mixed-3 |
| Passed on D | failover, one-way, process-faults-9, process-faults-24, damage-12, crashes-9, aliases-9, full-disks-9, stalled-disks, hung-disks-9, slow-disks, upgrade-mixed-9, planted-fast-clocks |
| Failed | feed-declined, planted-no-fsync |
| Not run here, since `.ci/run` runs them | inputs, steady, short-faults, own-training |
| Incomplete on D | latency. With the default JVM options and under one idle core, its nine phases had a p99 of 7.9 to 9.4 ms, and the planted pauses were detected. The timeout of the tester, 185 s, ended it before the record was verified |

The first attempt ran nine clusters on six shared cores, which gave each about 0.65 cores. That was a mistake: it cost 15 minutes, and a scenario needs about two.

| Failed run | Evidence | Next run |
|---|---|---|
| `upgrade-stopped`, `upgrade-crashed` | Release 0.3.1 did not publish 25 versions in 120 s, before any node of 0.4 had started | Passed |
| `cold-storage` | No model for 120 s, in the same minutes | Passed |
| `rolling-upgrade`, `backup` | Interrupted after 10 minutes, with models taking 25 to 54 s. The first had one score that exceeded its deadline | Passed |
| `aggregates` | Values were missing in 6 calls. The three that were printed overlapped, and each took about 1 s. None was wrong | Passed |
| `damage-3` | One probe took 2.26 s just after a restart, on about one core | Passed |
| `full-disks-3` | The harness left two volumes shut down and mounted. Its failure to stop the cluster hid the first error, which it now reports. The cause is not known | Passed |

## Scripts

| Result | Scripts |
|---|---|
| Passed on A | api-7, connectors-2, K1, K14, K15, K16, K17, K2, K21, K27, K29, operator-1, operator-10, operator-11, operator-12, operator-2, operator-3, operator-5, operator-6, operator-7, operator-8, review-3 |
| Passed on B | api-6, connectors-9, history-9, join-6, K28, K39b, X19, X25, log-7, outside-15, outside-9 |
| Passed on C | api-1, api-10, api-11, api-13, api-14, api-15, api-16, api-2, api-3, api-4, api-5, api-8, api-9, connectors-1, connectors-10, connectors-11, connectors-12, connectors-13, connectors-14, connectors-15, connectors-16, connectors-3, connectors-4, connectors-5, connectors-6, connectors-7, connectors-8, history-1, history-10, history-11, history-12, history-2, history-3, history-4, history-5, history-6, history-7, join-1, join-3, join-4, join-5, K3, K34, K35, K39a, K4, K53, K67, X11, X28, known-1, load-4, load-5, log-1, log-10, log-2, log-3, log-4, log-6, log-8, log-9, outside-1, outside-11, outside-12, outside-13, outside-16, outside-17, outside-18, outside-19, outside-2, outside-3, outside-7, outside-8, review-1, review-2, review-4, review-5, stress-1, training-1, training-10, training-11, training-12, training-13, training-14, training-15, training-16, training-2, training-3, training-4, training-5, training-6, training-7, user-1, user-2, user-3, user-4, user-5, user-6, user-7, user-8 |
| Not run | api-12, history-8, join-2, K31, K3b, K40, load-1, load-2, load-3, outside-5, training-8, training-9 |

Those that had not passed before and were not run keep their [earlier verdicts](regression-scripts-0.4.md).

| Script | Result | Verdict |
|---|---|---|
| K19 | Shows its bug with a faked outage | A changed rule: the clock does not follow that step. K19 and join-2 both pass with `--real-outage`, on A |
| K25, operator-9 | Set-up error | A changed rule, as on 0.3.1: `CopyRecoveryTest`, `RecoveredCopyTest` |
| K28 | Showed its bug on A, and passed on B | Probably its set-up, at 0.65 cores. When it ran its only `declare-data-lost`, each joiner reported a timeout of the bucket and none a lost object, and the bucket logged abandoned uploads |
| log-5 | Set-up error | Its load does not fill 160 MB of log in 240 s. A copy with 40 labels a batch instead of 2 passes |
| operator-4 | Set-up error, twice | It waits for under 1 MiB of join files. They fell from 81 MB to 1.3 MB within 20 s of the expiry, and the largest on one node was a manifest of 44 kB. A copy with a limit of 2 MiB passes |
| log-2 | Set-up error | In 12 restarts the controller was never ZooKeeper's leader, which the script needs. The next run reached that state, and passed |

## The README's commands

One run each on D, in a fresh clone and from the archive of `bin/release`. They had a limited heap; the demo also had `--base-port`, and the example another data directory.

| Command | Result |
|---|---|
| `bin/labeljoin demo` | The audit passed in both, after 169 and 168 s |
| The first example | In both, the second reply had `"card_count_1h":1`, and the export had a2 as fraud and a1 as legitimate |
| `bin/test` | Not run. The archive holds no sources and no `bin/test`, by design, although its README names that command |

## Changed tests

The second tester read these diffs, and ran only `leave_old_node_behind`. Its verdicts agree with [another reading](independent-check-0.4.0.md#changed-tests).

| Test | As strict? |
|---|---|
| `leave_old_node_behind` | Yes, for promise 1: every assertion stays. It does not assert that cuts wait before `nodes confirm` |
| `PeerNetworkTest.detectsAnEarlierReleaseByItsRefusal` | Stricter: it also requires the report to the policy |
| `ScoringRulesTest.refreshesAStaleScheduleBeforeScoring` | Stricter: the 503 must name its cause |
| `ConfigChanges` | Yes. Only a retry's timeout grew; the deadline and the invariants are the same |
| `Simulation`'s audits | Stricter: the earlier audit stays, and a second one adds checks |
| `SimulatedErasures` | **Weaker**, in seeds with a retention of 20 s. An exempt id skips the final check altogether, and the exemption depends on the job's own list of matches. So a scan that misses a record near its expiry exempts itself |
| `ClockScenarioTest.anExpiredPaymentIsInvalidLongAfterTheNewestCut` | Yes, for the changed rule: four cases, each with its code and message. The product promises less, since two cases get 503 instead of 400. `docs/api.md` did not say so, and does now |
| `WatermarkScenarioTest.scorersConfirmEachOthersClocksWithoutAController`, changed after D | That change was reverted, and [the product was fixed](../bugs/README.md) instead (schedule-1) |

## The upgrade and the runbooks

One run each, on three nodes with TLS, from the documents alone.

| Procedure | Result |
|---|---|
| From 0.3.1 to A under load, with 30,000 imported payments | A cut's 84,009 examples and its change feed were byte-identical, and so was the cut. The manifests were equal. All 1,172 acknowledged scores and 104 labels were present, and 137 retries kept their replies |
| A rolling restart under load | None of 462 scores failed, with a retry on another scorer |
| A forked history, keeping either branch | The status named the node. Each procedure kept all 40 records of its branch and none of the other's 20 |
| The held clock, after 10.5 minutes and a reboot emulated by a time namespace | Scoring went on, and watermarks were clamped. After `clock confirm --yes`, the next watermark moved the frontiers |
| One damaged ZooKeeper database | It was moved aside and copied again; the cluster then worked without another coordinator. Reusing it, and a digest mismatch, were not tried |
| Replacing the authority, with RSA keys from OpenSSL | It worked, and so did `nodes replace` afterwards. The page did not say that `cluster/` must keep its old authority; it does now |

`docs/semantics.md` lacked three statements of the contract: a scorer in no group, the 404 of a named version, and the aliases' watermark. It rightly omits that a large key may count a late retry twice, which [has been fixed](../decisions/aggregates-storage.md).
