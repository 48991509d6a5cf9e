# clients-105, clients-106: a topic's fastest partition outlived it

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `--retire-topic`, also of a held source, or after a topic was created again with more partitions, the watermark rose by 10 days, and 50 frauds got label 0.
- **Cause:** A partition that shares a feed kept a watermark that no cut had, although the topic that had declared it was gone.
- **Fix:** When a topic is added, retired or replaced, its source's partitions drop what the topics had raised them to. The next report of each partition restores the lowest watermark of its current topics. No logged watermark falls.
  Capping every partition by its topics was rejected: it would stop one whose watermarks come over HTTP.
- **Test:** `SourceWatermarkTest.aRetiredTopicLeavesNoWatermarkOfItsFastestPartition`, `aTopicThatIsCreatedAgainInheritsNoWatermarkOfAPartition` and `anAddedTopicHoldsAPartitionThatWasAheadOfItsFeed`.
- **Cost:** After such a change, a feed waits for the next report or watermark of each of its partitions: up to 2 s with running connectors.
