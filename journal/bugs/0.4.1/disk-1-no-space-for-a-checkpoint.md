# disk-1: a disk without space for one checkpoint had no exit

- **Found by** a model, in the simulator. It was a known issue of 0.4.0.
- **Symptom.** With 5% of the joiner's minimum free, a shorter `retention` deleted nothing, since files are deleted only after a checkpoint.
- **Causes.** Only the log left space to checkpoints. The aggregates and the join's spill files did not, and the join's own merges write up to 2 GiB, against a reserve of 256 MiB. Nothing held the space against another program.
- **Fix.** The first two observe the [`DiskBudget`](../../decisions/disk-space.md#one-budget). A merge of the join takes at most a sixteenth of the free space; rewrites for expiry and erasure have no limit.
  A joiner also keeps the file `checkpoint-reserve`, of four times the join's size and at most 128 MiB, and deletes it when less than 128 MiB are free.
- **The size.** Without the file, the test's disk recovered with 0.4 and 0.55 of the joiner's minimum free, and not with 0.1 to 0.3. So it is half of that minimum. It follows the join's size so that small clusters do not pay for it.
- **Tests.** `RetentionChangeTest.aShorterRetentionFreesDisksWithoutSpaceForACheckpoint`, which was expected to fail, and `HashIndexTest.aMergeWaitsUntilItFitsIntoTheFreeSpace`.
  `JoinClusterTest.repairsADiskOnWhichEveryFileIsDamaged` leaves the new file undamaged, since nothing reads it.
- **Cost.** Up to 128 MiB on each joiner, and smaller merges below 32 GiB of free space. Release 0.4.0 ignores the file.
- **What remains.** A program that goes on writing takes the released space too, and must give some back. A coordinator without the joiner role has no such file.

## The test failed now and then

- **Symptom.** It failed on several commits that had nothing to do with disks, and for 5 of 24 seeds.
- **Cause.** The disks fill 6 s after the join has grown, when the file had half of its maximum size. The trainer's checkpoints then took the released space, and a node's join had none.
- **Fix.** The file grows in four steps instead of eight, and all 24 seeds pass. Doubling its target alone changed nothing. The test is unchanged.
- **Cost.** A step writes up to 32 MiB, and a join under 8 MiB has no such file. A disk that fills before the file has grown can still delay an erasure.
