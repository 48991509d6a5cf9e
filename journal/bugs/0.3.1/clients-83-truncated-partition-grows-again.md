# clients-83: a truncated partition was missed if it had grown again

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a reset to the latest offsets, 20 of 50 labels that Kafka had kept were skipped.
- **Cause:** Only the group's offsets had the leader epoch that exposes a truncation, and a reset erases it.
- **Fix:** The cluster keeps the epoch with its offset. It refuses a range whose start has no epoch or a later one, and the connector seeks there with the cluster's epoch, so that Kafka's consumer validates it.
  A reader that starts before the truncation passes that check, so it also looks for a message of a later epoch below the cluster's offset.
  The first fix read every partition again at a truncation. That missed a reset which came first, and caused final-3; it remains for offsets without an epoch.
  Asking the leader at each assignment was rejected: it misses a restore under a running connector, and needs its own retries.
- **Test:** `KafkaConnectorTest.detectsATruncationByTheLeaderEpochThatTheClusterHas`. With three brokers, an unclean election and resets to four offsets, 10, 10, 20 and 29 of 29 labels were stored before the fix, and no rejection was counted. With it, all were.
- **clients-83b:** An offset of 0.3.0 has no epoch, so a truncated partition looks like an intact one. Such a partition is read again from its first retained offset (`TopicReaderTest.countsTheRejectionsOfEveryTruncatedPartition`).
- **Cost:** Three optional gRPC fields, one more component in a stored position, and one repeated fetch after a reset. By reading, a connector waits without an error if it is sent back with an epoch above the leader's, as after a rollback of all of Kafka together with a reset; `--retire-topic` ends that.
