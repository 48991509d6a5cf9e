# clients-29: a retired topic's partitions stopped the watermark

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `--retire-topic` for the wider of two topics, the watermark stood still until `sources resize`.
- **Cause:** The partitions that the topic had added stayed, with no connector.
- **Fix:** The same commit shrinks the source to its widest other topic.
- **Test:** `SourceWatermarkTest.aRetiredTopicLeavesNoPartitionBehind`.
- **Cost:** None.
