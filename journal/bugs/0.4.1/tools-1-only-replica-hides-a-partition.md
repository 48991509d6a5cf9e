# tools-1: a topic's only replica hid an added partition

- **Found by** a model that tested the fix of [ingest-5](ingest-5-stale-broker-hides-a-partition.md). The topic's only in-sync replica was cut off from Kafka's controller, and the watermark passed 20 labels of a partition that was added on another broker.
- **Cause.** The connector asked only the in-sync replicas of the partitions that it knew, so the stale broker confirmed its own count. The probes of `--max-lateness` had the same mistake.
- **Fix.** Both ask every broker that any answer lists, take the highest count, and need answers from most of them (`BrokerSurvey`). A first fix lacked that majority, so a connector that reached only the stale broker was still misled.
- **Rejected, by reasoning.** Waiting for all brokers would stop at one that the connector cannot reach. A request that Kafka's controller answers needs a right on the cluster, which a consumer lacks.
- **Tests.** `TopicReaderTest.aWatermarkWaitsForAPartitionThatNoReplicaKnows`, and `TopicWatcherTest.aStaleReplicaDoesNotConfirmItsOwnCount` for 2 to 5 brokers. The tester's script passes.
- **Cost.** A poll with a watermark makes one request to each broker in turn, and waits 3 s for a silent one. With two brokers, the death of one delays such polls until Kafka fences it. If the connector reaches only stale brokers and those are the majority, it is still misled.
  A consumer that has the stale metadata reads nothing of the new partition, so the watermark waits until the link returns.
