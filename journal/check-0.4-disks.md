# Independent check of older disks and lineage in 0.4

The tester is a model, and wrote none of the code that it checked. It read the code, and then used three-node local clusters as a client and an operator do.

## Promises, and what was tried

Three clients sent payments and fraud labels throughout, and a fourth sent watermarks and flushes. At the end, the change feed had to show each acknowledged payment and label no later than the cut of
any flush that began after its acknowledgement. Nodes were restarted by their `command`, from `/` and with an empty environment. A reboot is the deletion of the node's directory on tmpfs.

| Promise | Trial | Result |
|---|---|---|
| Only a reboot needs an operator | Every node killed, and two started. `cluster stop`, then a start of all, with one killed at once; the same after an upgrade from 0.3.1 | Held |
| | `cluster stop`, then a start of two nodes | Find 1 |
| An emptied `data_dir` is refilled | After a kill, and after `cluster stop` | Held |
| An older disk hides nothing | Two zones commit alone. One goes back, and starts beside the third while the other is down: its `data_dir` alone; with its identity and a reboot; with its identity after `cluster stop` | Held. No flush succeeded until the other zone returned |
| A reboot beside an absent zone waits for `nodes confirm` | Without and with the command, then another restart. A reboot of all three needed no command | Held |
| Clusters share nothing on tmpfs | Two clusters with the same node ids at once; a copy of a stopped cluster at another path; a copy restored to the same path | Held |
| `RUNTIME_DIRECTORY` | Set to a missing directory; set to tmpfs, with a restart while a zone is down | Held |
| Each cluster has its own backups | Two clusters in one directory: `restore --verify-only` without and with `--cluster`, and `backup prune` of one | Held |
| A backup omits no archive file | By reading, and in the simulator | Find 2 |

The three runs with faults had 18,041 payments, 14,175 labels and 173 flushes after the fixes. No flush passed an acknowledged write.

Not tried on a cluster: a full tmpfs, pauses, more than three nodes, and `recover-copy --newest`. `recover-copy` and a full restore ran only in the existing tests.

## Finds

| | Find | Fix | Test, which failed before |
|---|---|---|---|
| 1 | `cluster stop` deleted the positions on tmpfs. Two zones then waited for `nodes confirm`, though no machine had rebooted | It keeps them, and writes a random id to tmpfs and to the identity directory. A start with another id counts as a reboot | `ClusterCommandTest.twoZonesRunAfterAStopWithoutConfirmation` |
| 2 | The archive believed a coordinator whose identity directory had gone back too. With the other holder down, a backup's listing omitted an acknowledged file | The archive follows the log's rule: its position is on tmpfs too, and without it the coordinator counts only after a comparison with both peers, or `nodes confirm` | `ArchiveNodeTest.aListingDoesNotRelyOnACoordinatorThatLostFiles`, two new cases |
| 3 | K3b and K28b still happen, but had lost their expected-to-fail tests | Both tests are back, and fail for their stated reasons | `ColdBlocksTest` |

For find 1, merely keeping the positions was rejected: every node of a cluster directory that is restored whole after `cluster stop` would have waited for the lost data. A new id at each start of a node was rejected too,
since the positions would no longer expose an older identity directory after a kill.

For find 2, `twoIntactCoordinatorsListTheFilesAfterAPowerLossAndARepair` now asserts the wait and then confirms, and the set-up of a copy confirms as a copy's agent does. No second model has checked those two changes.

K3b and K28b have no fix by design: an immutable object cannot be both erased and kept, and only the lost row could identify its repetition.

## Limits that remain

- A local cluster's whole directory that goes back after a kill, with no `cluster stop` since the copy, is exposed on every node and needs `recover-copy`. Found by reading.
- A node that alternates between two values of `RUNTIME_DIRECTORY` can believe an outdated position. Found by reading.

## Changed tests

Each was compared with its version before the change, except the set-up of the log's `FaultRun` and the new tests of state-113.

| Tests | Verdict |
|---|---|
| `DiskLossTest`, and the tests of `ZooKeeperServiceTest` for K2, log-112 and older disks | As strict or stricter: they assert the wait, the recovery, and that a confirmation overrides no evidence |
| Tests that gained a confirmation | Right: each reboots a machine beside an absent zone, and keeps its assertions |
| PROGRESS_UNDER_FAULT | Right under promise 1. It confirms only machines that have rebooted, outside the failed zone, so a restart that needs an operator still fails it, as does any wait once all zones are up. It also confirms those that were verified since, so only `DiskLossTest` and `ZooKeeperServiceTest` show that a verification outlasts a restart |
| Tests deleted with the synced position | Right. No test now runs a real coordinator with an unwritable `metadata-position`; `formsNoQuorumFromADiskThatLacksOnlyWhatItHasJustAcknowledged` shows that safety does not need that file |
| `BackupWriterTest`, `CopyRecoveryTest`, `AgentStorageTest`, log-71b | As strict, for the new rules |
| The replacements for K3b and K28b | Weaker: find 3 |
| The audit's deadlines with other clients ([find 5 of the inputs](check-0.4-inputs.md)) | Right: another client's watermark says nothing of this client's labels. Only `bench` and `replay` on a cluster with data lose those deadlines. They keep those of flushes, and the simulator keeps all |

`RollbackTest` is now three classes of two unchanged cases each: itself, `ForkedHistoryTest` and `RecoveredCopyTest`. On a loaded machine they passed in 173, 146 and 217 s.

## Bug scripts whose rule changed

The scripts of K2, K16 and K67 pass after the fixes. K3b, K25, K40 and operator-9 delete `metadata-position`, which a node refuses; the command for that is `recover-copy`. They were not run again.

| Scripts | Replacements |
|---|---|
| K3b | `ColdStorageTest.aMarkedCopyReadsTheBucketAndChangesNoObject`, and the two tests of rewritten objects in `ColdBlocksTest` |
| K25, K40, operator-9 | `RollbackTest`, `RecoveredCopyTest`, `CopyRecoveryTest`, `BackupRestoreTest.aCopyOfTheDataDirectoriesIsRecoveredThroughABackup` |
