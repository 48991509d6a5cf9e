# K3c: an upgraded copy deleted the cold objects of an original on 0.3.0

- **Found by** the model that fixed K3, as a limit of that fix. Another model showed it on a running cluster.
- **Symptom.** A copy of the directories ran this release beside the bucket of its original, as in a rehearsal of the upgrade. It deleted 12 of 12 objects that the original had since uploaded with 0.3.0, and 40 of 40 records got 503 there.
- **Cause.** A key of 0.3.0 names no origin, so `ColdReferences` took every such key for its own.
- **Fix.** The upgrade commits its newest cut. A key without an origin whose upload began after that cut is foreign, so the partition deletes nothing and the status names it.
- **Not covered.** An upload that was under way when a running cluster was copied, while the original has made no later one in that partition.
- **Test.** `ColdStorageTest.anUpgradedCopyDeletesNoLaterUploadOfAnEarlierRelease`, which failed before the fix. On the running cluster, 0 of 12 objects were deleted with the fix.
- **Cost.** One small metadata value.
