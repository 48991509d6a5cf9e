# clients-56: 0.3.0's import command brings training-2 back in a new cluster

- **Found by:** an independent tester, which is a model.
- **How it showed:** 60 of 120 frauds got label 0, with a stated completeness of 0.999.
- **Cause:** That command does not report its import, and since clients-48 a new cluster infers none.
- **Fix:** None is possible in the cluster. That command's batch equals, byte for byte, a live one of partition 0, for which rule 9 must hold. The command is not supported with a later cluster; those from 0.3.1 on set `covers_other_partitions`. See [source-facts.md](../../decisions/source-facts.md#labels-without-a-partition).
- **Refusing the program** was examined. It uses the Java client, with gRPC's default user agent, and calls only `Discover` and `SendLabels`, as a user's program does. Holding for every partition without labels
  would be safe, but is [clients-48](clients-48-paused-partition-without-labels.md).
- **Test:** `GrpcApiTest.storesOrRefusesLabelsWhole` has such a batch, and `ImportedSharesTest` today's commands.
