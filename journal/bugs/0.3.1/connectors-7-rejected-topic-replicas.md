# connectors-7: the rejected topic had one replica

- **Found by:** an independent tester, which is a model.
- **How it showed:** With that broker down, one malformed message blocked the connector.
- **Cause:** The topic got the brokers' default replication factor.
- **Fix:** It gets that of the topic that is read. While it is unavailable, up to 32 MiB of rejected messages wait in memory and no offset is committed, so a restart reads them again. Valid labels go on.
- **Test:** `KafkaConnectorTest.validLabelsContinueWhileTheRejectedTopicIsUnavailable`.
- **Cost:** One thread. An existing topic keeps its replication factor.
