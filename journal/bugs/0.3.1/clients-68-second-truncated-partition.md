# clients-68: only the first truncated partition was reported

- **Found by:** an independent tester, which is a model.
- **How it showed:** 50 malformed messages in another one were neither counted nor held, and 50 frauds got label 0.
- **Cause:** The fix of clients-7 threw after its first report, so the controller took rejections at the freed offsets for repeated ones.
- **Fix:** The connector reports each partition that Kafka names. At an assignment it also reports one whose end is below the cluster's offset. That check cannot see a partition that has grown past that offset again, if the group's offsets were reset before any connector read it.
- **Test:** `KafkaConnectorTest.countsTheRejectionsOfEveryTruncatedPartition`.
- **Cost:** One call to the controller for each assigned partition.
