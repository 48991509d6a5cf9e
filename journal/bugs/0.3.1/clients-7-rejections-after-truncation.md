# clients-7: rejections at offsets that a truncation freed were not counted

- **Found by:** an independent tester, which is a model.
- **How it showed:** After the reset that the connector asks for, 100 malformed labels held nothing.
- **Cause:** The cluster's offset stayed above the topic's end, so the new messages looked redelivered.
- **Fix:** A connector that finds a truncation lowers the cluster's offset to the first retained message before it stops.
- **Test:** `KafkaConnectorTest.countsTheRejectionsAtOffsetsThatATruncationFreed`.
- **Cost:** The retained messages are read again, and their rejections count twice. One more field in `StreamRange`.
