# connectors-2: a partition under `min.insync.replicas` looked idle

- **Found by:** an independent tester, which is a model.
- **How it showed:** `--max-lateness` passed 50 acknowledged labels.
- **Cause:** Kafka freezes the high watermark in that state.
- **Fix:** Such a partition gets no watermark.
- **Test:** `KafkaConnectorTest.aPartitionUnderItsMinimumOfReplicasGetsNoWatermark`.
- **Cost:** One more request per probe. Without `DescribeConfigs` on the topic, every replica must be in sync.
