# replica-5: a reinstalled scorer acknowledged scores in a deleted group

- **Found by** a tester, which is a model, on six processes.
- **Symptom.** n6 was cut off, drained and removed while it ran. n4, of its former group, was reinstalled or restored from a snapshot, and reached only n6. It answered 200 to 20 scores, which all got 404 later.
- **Cause.** An empty disk starts with the initial groups, in which the deleted group accepts appends. n4 and n6 formed a quorum in it, and n4 discarded those chunks once it learned of the deletion.
- **Fix, options and cost** are those of [replica-4](replica-4-empty-disk-forgets-seal.md): a deletion follows a retirement. The same rule refuses a group that is newer than the replica's view, and a reinstalled node
  forms no quorum with a machine that `nodes replace` has retired.
- **Rejected.** Joining what turns up in a deleted group: its offsets are forgotten by then, so an older disk's erased and expired records would return too, and a flush would still have passed the new ones.
- **Tests.** `LostSealTest`, `LostSealScenarioTest`, and the seeds from 7,000,000 that remove the isolated scorer. Before the fix they failed with `NO_LOST_RECORD`, as seed 7000018 did.
