# clients-56: 0.3.0's import command brings training-2 back in a new cluster

- **Found by:** an independent tester, which is a model.
- **How it showed:** 60 of 120 frauds got label 0, with a stated completeness of 0.999.
- **Cause:** That command does not report its import, and since clients-48 a new cluster infers none.
- **Fix:** None is possible in the cluster. That command's batch equals, byte for byte, a live one of partition 0, for which rule 9 must hold. The command is not supported with a later cluster; those from 0.3.1 on set `covers_other_partitions`. See [source-facts.md](source-facts.md#labels-without-a-partition).
- **Test:** `GrpcApiTest.storesOrRefusesLabelsWhole` has such a batch, and `ImportedSharesTest` today's commands.
