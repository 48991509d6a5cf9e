# clients-25: a backlog of many partitions diluted a run of rejections

- **Found by:** an independent tester, which is a model.
- **How it showed:** 100 consecutive malformed labels, written round-robin to 12 partitions, held nothing.
- **Cause:** The rule for bursts needed ten in one partition, and Kafka keeps no order between partitions.
- **Fix:** Runs of three or more among each partition's last rejections are summed. Pairs do not count: at a tolerated rate of 1%, about one partition in twelve has one by chance. So a burst with under three messages a partition is still judged by its share of the backlog.
- **Test:** `SourceWatermarkTest.aRunOfRejectionsHoldsItsSourceAcrossPartitions`.
- **Cost:** Separate short runs add up until `sources resume`, so they can hold a source too.
