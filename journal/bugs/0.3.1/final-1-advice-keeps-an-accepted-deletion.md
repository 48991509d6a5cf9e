# final-1: an earlier `--accept-deleted-before` applied to a replaced topic after a restore

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a restore and the advised resume, 50 frauds got label 0.
- **Cause:** The error for a replaced topic, which clients-82 added, precedes the one for deleted messages. After the resume, nothing marked the option as outdated.
- **Fix:** The connector names a topic's deleted messages only once the cluster has its new id. So it stops, and changes nothing, if the option would skip messages while the cluster still has the earlier id.
  The first attempt only added "remove that option" to the error, which prevented nothing. Refusing every such option was rejected, since the documents say that it can stay.
- **Test:** `KafkaConnectorTest.aDeletionThatWasAcceptedBeforeTheTopicIdStopsTheConnector`.
- **Cost:** An operator who knows the offsets cannot add both options at once. With both, the first start waits for the leaders of those partitions.
