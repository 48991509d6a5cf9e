# clients-25b: a backlog dilutes a run with under three rejections a partition

- **Found by:** an independent tester, which is a model.
- **How it showed:** It is what remains of clients-25.
- **Cause:** Kafka keeps no order between partitions, so the offsets do not show that the rejections were consecutive.
- **Fix:** The first rejected message holds its partition: see [source-facts.md](../../decisions/source-facts.md).
- **Test:** `RejectedMessagesTest.aRunOfRejectionsHoldsItsSourceWithTwoInEachPartition`.
