# connectors-8: one topic's watermark passes another's backlog

- **Found by:** an independent tester, which is a model.
- **How it showed:** With two topics in one source and one connector down, the watermark passed 50 unread labels.
- **Cause:** `PartitionProgress` keeps the highest watermark of all streams.
- **Fix:** Each stream has a watermark, and the partition gets the lowest. A source that has moved to another topic would then stop, so the status names the topic and `sources resume --retire-topic` forgets it.
  Refusing a second topic was rejected, since a running cluster cannot add a source. A ninth topic is refused, where it used to evict the oldest.
- **Test:** `SourceWatermarkTest.aSourceWithTwoTopicsHasTheLowerWatermark`.
- **Cost:** `LJQP` is at version 2. A topic that is no longer used must be retired once.
