# A disk that may have gone back fails closed

## Problem

Release 0.3.1 synced a position to the identity directory before each acknowledgement, in the log and in ZooKeeper. That second fsync cost about 0.5 ms a score, and with 950 ms for each fsync
it left 3 cuts of 11 ([core-105](../bugs/0.3.1/core-105-short-rollback-forks-the-metadata.md)). It also missed the common case: a snapshot of a machine takes the identity directory back too
([K2](../bugs/0.3.1/K2-forked-history.md), [K16](../bugs/0.3.1/K16-rollback-with-identity-directory.md)). Both files called that impossible to prevent, since the restored machine has the same bytes as one that only restarted.

The wrong step was "the same bytes". A restart of a process keeps the machine's memory, and the restore of a disk snapshot does not. Only a reboot looks like a restore.

## Options

| Option | Verdict |
|---|---|
| Sync the position to another disk | Two fsyncs, and K2 and K16 stay |
| Commit on three acknowledgements, or on two whose positions are synced on request | One fsync while all are healthy, but K2 and K16 stay. Not built |
| Rely on the positions that peers remember | The peer that knows is the one that is away |
| Wait for both peers after every start | Safe, but one dead zone and one crash stop watermarks until an operator acts |
| Store the kernel's boot id on the disk | Tells a reboot, but not a disk that is swapped under a running machine |
| **Write the position to tmpfs, and wait for both peers only if it is absent** | Chosen |

`RecoveryTracker` and `DiskVerifier` list the states. The price is one command if a machine reboots while another zone is away.

## Details that the first sketch lacked

- **Present is not verified.** A process that starts after a reboot also writes positions, so a second restart would have trusted it. The log stores the verified groups beside the position,
  and ZooKeeper stores no zxid until it has synchronized.
- **Appends before the scan of the log has ended** had no position, since it would have replaced the evidence. The value is now a list: the positions that are not checked yet, and the newest.
- **A damaged ZooKeeper database waits for a quorum,** which after a reboot of every machine waited for its answer. It now answers that it has lost its data.
- **A confirmation overrides no evidence.** A position that exposes the disk still blocks it.
- **A server that is known to be current needs no gate.** That removes its wait of 3 to 10 s beside an absent coordinator, and closes [log-112](../bugs/0.3.1/log-112-one-way-coordinator-blocks-the-gate.md) for restarts of a process.
  At first a first start counted as current too. By reading, three copied first-start markers would then have formed an empty quorum beside scorers with newer data, so it keeps the gate.
- **A replica without a commit has no position,** so it stored no verified groups, and a restart in its first moments looked like a reboot (log-start-1, seed 6000812). It has acknowledged nothing,
  so any disk is current, and a first start now stores the groups without a position.
- **A failed write to tmpfs deletes the value,** so scoring never depends on it. An identity directory that cannot be written no longer stops the log or ZooKeeper.
- **The directory is named by the identity's path,** and cleared for another cluster id. Copies of one cluster on one machine then share nothing, and a start can delete what belongs to no identity.

## Checks

300 simulator seeds passed, and 600 of the log's own fault test, both with snapshots of whole machines. On six processes, a scorer and a coordinator without their values on tmpfs waited beside an absent zone,
scored meanwhile, and went on after `nodes confirm`; a reboot of all six needed no command. Under `strace`, a node synced its log 51 times and `log-position` 13 times in 6 s, the latter in the background.
An independent tester's scripts for K2 and K16 pass. Its scripts for K3b, K25, K40 and operator-9 delete `metadata-position`, which nodes refuse since 0.3.1; `RollbackTest`, `RecoveredCopyTest`,
`CopyRecoveryTest` and `BackupRestoreTest.aCopyOfTheDataDirectoriesIsRecoveredThroughABackup` replace them. That tester is a model.

## Left

- A snapshot that includes the memory cannot be detected. Nor can a rollback to between two runs that used different values of `RUNTIME_DIRECTORY`, unless the identity directory or a peer exposes it.
- The archive follows the same rule since the [independent check](../runs/check-0.4-disks.md), but still syncs `archive-position` for each file.
- The simulator's metadata store only models the coordinators' rule. `ZooKeeperServiceTest` and `ForkedHistoryTest` run the real one.
- The gain in latency was not measured again, and the systemd unit was not run under systemd.
