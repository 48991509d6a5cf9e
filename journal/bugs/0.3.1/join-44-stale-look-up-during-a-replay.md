# join-44: a look-up missed joined records during a failover's replay

- **Found by** a model that read `QueryServer`. The simulator reproduced it.
- **Symptom.** While a new owner replayed cuts with a working bucket, `join.find-local-records` answered without the records after the checkpoint. Scorers use that call while any joiner
  reports a failure of cold storage, so they would score such a retry again.
- **Cause.** The fix of core-36 dropped `minCut` for all of a joiner's partitions while one of them waited for any read from the bucket.
- **Fix.** It is dropped only for a partition that has applied nothing for 2 s, while it or another of that joiner has waited as long for the bucket. The join then waits, which rule 2 exempts.
- **Rejected.** Waiting for the read to fail. That takes 16 s if the bucket hangs, and after 10 s the scorers skip the join for every old request.
- **Test.** `ColdStorageTest.aLocalLookUpMissesNoJoinedRecordWhileAReplayReadsTheBucket`, which failed before the fix, and `aLocalLookUpIsAnsweredWhileAReplayIsBlockedByTheBucket`.
- **Cost.** After a failover during an outage of the bucket, old requests wait 2 s longer.
