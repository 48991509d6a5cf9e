# clients-10: one topic's watermark passed a partition that was added to another

- **Found by:** an independent tester, which is a model.
- **How it showed:** 50 fraud payments got label 0.
- **Cause:** The fix of connectors-8 took the lowest of the topics that had reported that partition.
- **Fix:** Every topic of partition 0 counts for every partition: with its watermark there while it has fewer partitions, and with none once it has grown. Scanning all partitions would make each report linear in their count.
- **Test:** `SourceWatermarkTest.aTopicCountsForAPartitionThatItHasNotReported`.
- **Cost:** None.
