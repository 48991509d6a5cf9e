# volume-1: `aggregates add` filled the disks to 0 bytes

- **Found by** a model tester, on running clusters.
- **Symptom.** Seven added aggregates did not fit into 380 MiB. The existing one went missing, and the join, ZooKeeper and then scoring stopped.
- **Cause.** Nothing in the aggregates looked at the free space. A failed write stopped the role with its serving copies, and each restart resumed the build. Retirements, drains and ordinary merges could do the same.
- **Fix.** The copies observe the [`DiskBudget`](../../decisions/disk-space.md#one-budget).

  | Without space | What happens |
  |---|---|
  | A merge | It takes fewer runs, waits, or is abandoned |
  | New copies | They are deleted at once. The move waits, and returns to its first step if requests already go to both layouts |
  | Serving copies | They apply no cuts, and are deleted after 5 s, so that the log need not stop |

  `CopyEviction` builds deleted copies again once twice their size is free, or else after a delay that doubles from 1 to 64 minutes.
- **What further seeds showed.** The first version compared only the measured free space, every 100 ms. A rebuild outran that and filled the disk, as the flush of a large memtable would. Memtables now count as written.
  A rebuild's spill files also took the serving copies' space, so they stop with the new copies. And after a retirement the new copies waited for 128 MiB more than the deleted ones had needed.
- **Options,** none of them built:

  | Option | Weakness |
  |---|---|
  | Refuse the command by an estimate | The size depends on which payments have the key, and on the windows. A drain has no command to refuse |
  | Pause the build | It keeps its space, which the join then takes from the log |
  | Never delete a serving copy | Copies can be most of the disk. A retirement builds new ones first, so that disk would have no exit |

- **Tests.** `FullDiskTest.aBuildThatDoesNotFitWaitsAndTheServingCopiesStay` and `servingCopiesYieldToScoringAndARetirementBringsValuesBack`; `CopyEvictionTest`; `HashStoreTest.aMergeUsesOnlySpareDiskSpaceAndIsRepeatedOnceItFits`.
- **Cost.** A disk that is full for 5 s, for whatever reason, loses its copies, and rebuilds them from the join. While a shard's runs do not fit once more, its expired and erased rows stayed on the disk, which is [disk-2](disk-2-no-space-for-a-merge.md).
  The wait reason `aggregates_disk_full` is sent from protocol version 6 on.
