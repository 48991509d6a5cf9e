# leads-3: the Kafka connector kept reading a topic that became compacted

- **Found by** a model that read the connector. Compaction can remove unread labels, which the watermark then passes.
- **Cause.** `cleanup.policy` was checked only at the start.
- **Fix.** It is also checked before each periodic commit.
- **Test.** `TopicReaderTest.stopsOnceItsTopicIsCompacted`.
- **Cost.** One request for each such commit.
