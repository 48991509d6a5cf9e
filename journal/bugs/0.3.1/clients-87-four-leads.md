# clients-87: four leads on the connectors and the tools

Independent testers, which are models, listed them. Each test fails without its fix.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| The connectors of two Kafka clusters, each with its `--accept-topic-id`, replaced each other's position, so one's watermark passed the other's backlog | They have one group name | One accepted id at a time is admitted, as one group is. So a second replacement waits 10 s after the first one's connector has stopped | `SourceWatermarkTest.twoAcceptedIdsOfATopicDoNotReplaceEachOther` |
| A ninth topic's connector retried without end | Every failure after an append became `UNAVAILABLE` | An announcement appends nothing, so its refusal is passed on | `SourceWatermarkTest.aNinthTopicIsRefusedWithoutARetry` |
| `--print-config` exited with 0 after a failed write | `PrintStream` hides it | `replay`, `bench` and `chaos` check the stream | `LoadCommandsTest.printConfigFailsIfItsOutputIsNotWritten` |
| `examples export --shard-count 0` was accepted | In gRPC, 0 means unset | The command refuses it | `FileCommandsTest.leavesNoFileWhenAnExportFails` |
