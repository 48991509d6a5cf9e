# ingest-5: a stale broker hid an added partition from the watermark

- **Found by** a model that tested 0.4.0. One broker was cut off from Kafka's controller, and the topic gained a partition. The watermark passed 20 of its labels, or the connector exited.
- **Cause.** The partition count came from whichever broker the admin client used, and could fall again.
- **Fix.** Before it sends a poll's watermark messages, the connector asks every in-sync replica, and waits until one answers. The count never falls, and includes each partition that the consumer was assigned.
- **Tests.** `TopicWatcherTest`, `TopicReaderTest.aWatermarkWaitsForAPartitionThatOnlyAReplicaKnows` and `aWatermarkWaitsUntilAReplicaAnswers`.
- **Cost.** One request to each such broker for a poll with a watermark, and 3 s for one that is silent. A consumer that has its metadata from the stale broker does not read the new partition, so the watermark waits. [tools-1](tools-1-only-replica-hides-a-partition.md) extended it to every broker.
