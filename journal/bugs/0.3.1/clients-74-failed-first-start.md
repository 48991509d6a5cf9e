# clients-74: a topic did not count if its connector's first start failed

- **Found by:** an independent tester, which is a model.
- **How it showed:** With a broker's name that did not resolve, or a compacted topic, another topic's watermark passed 50 frauds.
- **Cause:** The fix of clients-64 announced the topic after it had created a Kafka client, and withdrew it after any error.
- **Fix:** It announces first, and withdraws only a topic that does not exist.
- **Test:** `KafkaConnectorTest.aTopicWhoseBrokersAreDownAtTheFirstStartHoldsItsSource`.
- **Cost:** That of clients-64.
