# cold-1: a restarted joiner got its partitions back before it could read the bucket

- **Found by** an independent tester, which is a model, as a lead: a final `flush` of its recorder timed out on saturated cores.
- **Symptom.** A rerun at a load average of over 100 on 32 cores completed its final flush, but the join stood for 20 s and more after restarts. In the simulator, a joiner without the bucket took partitions from one that had it.
- **Cause.** A planned handover needed only 5 s of reports. The first requests of the S3 client load its classes on threads of low priority, which is the likely cause of its slow start; that was not profiled.
- **Fix.** While another joiner's probes succeed, a planned handover waits for four successful probes of its receiver.
- **Test.** `ColdStorageTest.aRestartedJoinerGetsNoPartitionBackBeforeItHasReachedTheBucket`, which failed before the fix.
- **Cost.** With cold storage, partitions return at least 15 s after a restart. If every joiner restarts on saturated cores, `flush` can still get its 503.
