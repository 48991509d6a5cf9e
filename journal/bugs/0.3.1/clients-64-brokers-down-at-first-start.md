# clients-64: a topic did not count while its brokers were down at its first start

- **Found by:** an independent tester, which is a model.
- **How it showed:** Another topic's watermark passed its labels, and 50 frauds got label 0.
- **Cause:** The first report needed the topic's id and a position, both from the brokers.
- **Fix:** The connector first announces the topic by name. If the topic does not exist and has never been read, it withdraws it, so that a mistyped name holds nothing.
- **Test:** `KafkaConnectorTest.aTopicWhoseBrokersAreDownAtTheFirstStartHoldsItsSource`.
- **Cost:** A connector that ends for another reason before its first read leaves its topic, until `--retire-topic`. The connector needs a cluster of this release.
