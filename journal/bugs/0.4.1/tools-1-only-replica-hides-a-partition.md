# tools-1: a topic's only replica hid an added partition

- **Found by** a model tester, with two Kafka brokers. It is the rest of [ingest-5](ingest-5-stale-broker-hides-a-partition.md), whose fix knew of this case and left it.
- **Symptom.** The only in-sync replica was cut off from Kafka's controller, and the topic gained a partition on the other broker. The watermark passed 20 labels of it, for 1 to 4 of 6 connectors.
- **Cause.** Only the replicas were asked for the partition count, so the stale one confirmed itself.
- **Fix.** The connector also asks every broker that any answer names. The probes of `--max-lateness` had the same mistake, by reading, and use the same method.
- **Test.** `TopicReaderTest.aWatermarkWaitsForAPartitionThatNoReplicaKnows`. The tester's script passed twice.
- **Cost.** One request to each broker for a poll with a watermark, and for a probe; 3 s for one that is silent.
- **Limit.** A partition stays hidden if the connector reaches no broker that knows it. A consumer that has the stale metadata reads nothing of it, so the watermark waits until the link returns.
