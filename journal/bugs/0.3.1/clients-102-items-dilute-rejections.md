# clients-102: the items of valid messages diluted the rejections

- **Found by:** an independent tester, which is a model.
- **How it showed:** With 100 items a message and 12 partitions, 48 of 240 messages were rejected, nothing was held, and 4,700 frauds got label 0.
- **Cause:** The sample counted a valid message's labels, but a rejected message once.
- **Fix:** A batch counts with its labels or its valid messages, whichever are fewer. As documented, under 10 rejected messages hold nothing, whatever their items.
- **Test:** `SourceWatermarkTest.theItemsOfValidMessagesDoNotDiluteTheRejections`.
- **Cost:** None.
