# clients-67: a topic that was created again with fewer partitions stalled its source

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `--accept-topic-id`, labels were stored, but the watermark stood still.
- **Cause:** The source kept the partitions and positions of the earlier topic.
- **Fix:** The first report of the new id to partition 0 removes them, as retiring a topic does.
- **Test:** `SourceWatermarkTest.aTopicThatIsCreatedAgainWithFewerPartitionsAdvances`.
- **Cost:** None.
