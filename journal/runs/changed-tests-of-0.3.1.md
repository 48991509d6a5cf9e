# Independent check of changed tests

A model that wrote none of them compared the tests of be8a5b1 and 12c7e18, by reading.

| Test | Change | Verdict |
|---|---|---|
| `LongLifeTest` | It samples ten times as often. A short-lived page of rounds had appeared in only the later samples, which threw a `NullPointerException` | As strict |
| `HttpReadTest` | It queries unexpired times | As strict |
| `CalendarRun` | It measures payments outside a pilot too | As strict |
| `NaiveJoin` | It has the new wait for a frontier | As strict, but few rows are now expired and still mutable |
| `RollbackTest` | It deletes a replica group, and checks 42 records | Stricter. Unlike the script of operator-9, it has no drain and no separate roles |
| `FeedMonitorTest` | One case covers only sources that neither decline nor override, after learning-3 | Narrower: no test has the first quiet weekend of the others |
| `ExpiryBoundaryTest` | Two cases use 60 days instead of 7 | Narrower: none asserted that the default wait for a frontier lasts 8 days. `withTheDefaultsAnExpiredRecordWaitsEightDaysForItsExample` now does |

Another such model compared 71227c6 with be8a5b1, and 12c7e18 with 3e57350, by reading and by running the old tests where it had doubts. Six were weaker.

| Test | What it had lost | Now |
|---|---|---|
| `RoleFailureTest` | An old payment that was never logged. Its timeout rose from 500 to 3,000 ms | It sends one again. Its timeout is 500 ms again, except [where the controller fails too](../bugs/0.3.1/K15-old-retry-scored-again.md#a-restarting-client) |
| `LargeStateTest` | Two deadlines were later | One is back. The other cannot be, since attempts are kept longer, so a new case checks each hour from the old deadline |
| `MembershipTest` | That a confirmed retirement is in effect | It asserts that |
| The auditor | It allowed for late attempts, untested | `AuditorTest` plants a fault on each side of the limit |
| `TestBroker` | It gave the connector the setting of ci-1's fix | It does not |
| `NaiveJoin` of the store | It follows five changed rules, and the old model fails against them | See the store's tests |

The testers of the later fixes, which are models too, checked the changes from 3e57350 to 3fce765 by reading.

| Test | Change | Verdict |
|---|---|---|
| `HungDiskTest` | It waits for a term, instead of throwing if none runs at that instant | It was wrong, and is as strict |
| `RetryScenarioTest` | K15b's case stops nodes as SIGTERM does, instead of killing them | As strict for a rolling restart |
| `RollbackTest` | It committed and read only after a new restart | Weaker; it now does so before it too |
| `PublicationGateTest` | learning-5's case got another workload | Weaker. The former case still fails, and is back as an expected failure |
| `DeliveryPlannerTest` | Five cases cover only a history of 0.3.0 | Narrower; the gap was clients-55 and clients-56 |

## From 71227c6 to d3446f72

One more model, which wrote none of the tests, read every hunk that removes or changes a line of a test, a fixture class, the test kit, the simulator or `checks`, and the lines added within existing test methods.
It also read each commit's changes to tests since 3fce765. It ran tests only where a row says so. `ColdRetryTest` and `RoleFailureTest` are not part of this check. The earlier rows stand, and it found no further weaker test.

| Test | Change | Verdict |
|---|---|---|
| `GateDriver` | Its cuts have frontiers that follow the watermarks, where they were 0. Its new options leave the default draws unchanged | As strict. In a run with frontiers of 0, `PublicationGateTest` failed only in two new cases about a first watermark |
| `Fault`, `PermanentFault` | Four more kinds of fault, so each seed of `SimulationTest` draws other faults than in 0.3.0 | As strict. In a run with the former kinds alone, `SimulationTest` passed too |
| `FaultInjector` | No permanent fault begins after the healing | It was wrong ([K61](../bugs/0.3.1/K61-permanent-fault-after-healing.md)), and is as strict |
| `LearnerTest` | It required that a model of inverted labels pass after 8 refusals. It now requires 16 refusals, and a pass after the correction | It asserted [K22](../bugs/0.3.1/K22-worse-candidate-accepted.md). `replacesAnOutdatedModelThatIsBetterOnlyOnOlderRows` covers the replacement of an outdated model |
| `GateLimitsTest` | admin-26's expected failure has one source | As strict. The former workload passes in `AcceptedFeedsTest`, with the same bound on three days |
| `CalendarTrafficTest` | One case judges a further day, and forbids `feed_changed` | Stricter |
| `TrafficMixTest` | user-5b's case has ten timings of the first model, among them the former one | Stricter |
| `KafkaConnectorTest` | An offset of an earlier release is no longer trusted, so 8 labels arrive instead of 7. The test of a restore resumes its sources | They follow [K8](../bugs/0.3.1/K8-trusted-offset.md) and [admin-2](../bugs/0.3.1/admin-2-watermark-passes-restored-gap.md). The label must still precede its watermark |
| `TestCluster.restore` | It empties `metadata-position` instead of deleting it | It follows [operator-9](../bugs/0.3.1/operator-9-directories-put-back.md), since which a node refuses the former step |
| `FirstStartCheckTest` | A restart with the same data directory, before the node has any state, still counts as a first start | It follows [log-10](../bugs/0.3.1/log-10-interrupted-first-start.md). The former answer is asserted once the node has state, or has lost that directory |
| `CompatibilityTest`, `StoredCluster` | A fixture of 0.3.0, with aliases and a backup. The refusal to reproduce is required only for another learner version, which all three fixtures have | Stricter |
| `LargeWriteTest` | The metadata must have exactly the two keys of its history, instead of none | As strict |
| `AliasTest` | It requires all 20,000 conflicts, and the same first 64 | Stricter |
| `DamageTest`, `MemoryBudgetTest` | They cover two more kinds of file, and two more budgets | Stricter |
| `PartitionStorePropertyTest` | A further property at the minimum retention. Seeds and tries are unchanged | Stricter |
| `ImportPaymentsTest`, `FileCommandsTest`, `AccessTest`, `TableReaderTest` | More refused inputs, and one longer message | Stricter |
| `DeliveryPlannerTest` | clients-52's case gives its import a count, and is no longer expected to fail | Stricter |
| `checks/cluster.py`, `history.py`, `session.py`, `scenarios/disk_calls.py` | The allowance for an earlier version after a coordinator's failure is gone | Stricter |
| `.ci/run` | It runs `short-faults` too | Stricter |
| `ColdBlocksTest`, `ZooKeeperServiceTest`, `PeerNetworkTest`, `BatchDispatcherTest`, `DataDirectoryTest`, `Scenario`, `GatedRun` | Extracted methods and further parameters, with the former values | As strict |
| `ArchiveIndexTest`, `WalFormatTest`, `WatermarkWaitsTest`, `DeliveryEstimatorTest`, `MaturityModelPropertyTest`, `BrokenFeedTest`, `SourceWatermarkTest`, `ExpiryBoundaryTest`, `StoreFixture`, `ControlCluster` | Changed signatures, fields and wiring | As strict |
| `TestEnsemble`, `FakeCluster`, `FakeComponents`, `FakeController`, `FakeControlPlane`, `FakeLog`, `FakeScorer`, and the test kit's `Simulated` classes | New faults and hooks, which are off by default, and new methods of their interfaces | As strict |

## After d3446f72

Models that wrote none of these changes checked them, and ran each test against a deliberately broken build. Three more checks, by reading, found no weaker test in the fixes of the connectors, the learner and ZooKeeper.

| Test | Change | Verdict |
|---|---|---|
| `WriterTest` | The release of the reserve is checked 12 s later, and by a new test within 2 s | The old limit was wrong: it failed on 17 of 30 seeds before any fix. The new tests pass on all 30 |
| `RoleFailureTest` | Three of four cases allow 500 ms again | Stricter. The fourth is looser than in 0.3.0, which met 500 ms by skipping the look-up |
| `ColdRetryTest` | The model changes during the outage | Stricter |
| `StalledJoinExpiryTest` | The payment that only makes a cut is current | As strict |
| `ZooKeeperServiceTest.formsNoQuorumFromAnOlderDiskAndAStaleServer` | `TestEnsemble` keeps each server's logged zxid | **Weaker at first:** it passed without the zxids of other nodes. It now forgets the logged ones, which a second check found as strict as before, by reading |
