# connectors-14: an accepted deletion applies to a recreated topic

- **Found by:** an independent tester, which is a model.
- **How it showed:** 20 of 60 labels were stored, without an error.
- **Cause:** `--accept-deleted-before` names no topic id.
- **Fix:** The cluster records that a stream has replaced an earlier id. For such a topic the option must equal the first retained offset. A topic's start never falls, so a higher offset was not copied from its own error.
  Equality for every topic was the first idea, but a higher offset is released behaviour. A deletion that ends at the very same offset in both topics is still accepted; the error for a recreated topic says to remove the option.
- **Test:** `KafkaConnectorTest.anAcceptedDeletionDoesNotOutliveItsTopic`.
- **Cost:** One more field in `LabelReceipt`.
