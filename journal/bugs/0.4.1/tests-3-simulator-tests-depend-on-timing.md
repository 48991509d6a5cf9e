# tests-3: five simulator tests passed only with their seeds' timing

- **Found by** a model, when [a harmless change](../../decisions/bulk-writes-yield.md) shifted the simulator's scheduling. Another model then ran each test on other seeds.

| Test | Failed seeds | Cause | Fix | Then |
|---|---|---|---|---|
| `DiskLossTest.detectsOlderDiskThatWasSlowSinceItsStart` | 23 of 100 | The product. Labels shared a queue with repair data, and waited for up to five commits of it. With syncs of 600 ms and a zone down, they got 503 | `WriteAheadLog` alternates between the two. The test is unchanged | 0 of 100 |
| `StaleStateTest.anUnknownPartitionIsRefusedThroughAFailover` | 100 of 200 | The test. It waits for the end of a lease of 1.4 s, which a failover of 1.4 s may renew in time | The standbys are paused until the lease has ended | 0 of 200 |
| `CommandRulesTest`, for `nodes replace` | 4 of 24 | The test. If the replaced node is the controller, its reply is lost, and the command repeats the call after that 503 | Its cluster's controller is n1. `replacesTheControllersOwnNodeOnce` has the other case | 0 of 20 for that case |
| `DiskLossTest.releasesTheFilesOfAnInterruptedCall` | 8 of 60 | The test. A released file keeps its name until it is reused | It then writes enough to reuse every released file. It still fails without `AbandonedTails` | 0 of 60 |
| `FullLogDiskTest.theMembersOfAClosedGroupWriteLabelsAndWatermarksToAnother` | 1 of 60 | The test's set-up. A late truncation freed the disks again | It fills them up to three times, and still requires them to be full | 0 of 60 |

`WalDirectoryTest.labelsAndRepairDataDoNotWaitForEachOthersBacklog` has the first row's rule. A commit still takes about one chunk of bulk data, so predictions wait no longer.
