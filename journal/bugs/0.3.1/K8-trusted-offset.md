# K8: the connector trusts an unmarked offset

- **Found by:** a model that listed the documented limits.
- **How it showed:** A watermark can pass messages that were never read, or that compaction removed.
- **Cause:** An offset of release 0.2.0 looks like one that a tool has moved.
- **Fix:** No offset is trusted: the connector reads again from the cluster's position, or stops if Kafka has deleted those messages. It refuses a topic whose `cleanup.policy` compacts, where it may read that setting.
- **Test:** `KafkaConnectorTest.noWatermarkPassesTheUnreadMessagesBeforeAnUnmarkedOffset` and `refusesACompactedTopic`. `continuesFromTheOffsetsOfAnEarlierRelease` asserted the trust, and now asserts the stop and the second reading.
- **Cost:** An upgrade straight from 0.2.0 reads the topic again.
