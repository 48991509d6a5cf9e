# clients-35: retiring a source's only topic left its partitions

- **Found by:** an independent tester, which is a model.
- **How it showed:** The watermark stood still once a narrower topic followed.
- **Cause:** The fix of clients-29 did nothing without another topic.
- **Fix:** The source shrinks to its configured count.
- **Test:** `SourceWatermarkTest.theOnlyTopicLeavesNoPartitionBehind`.
- **Cost:** None.
