# tools-3, tools-5: a late report shrank a source, and the watermark passed an unread partition

- **Found by** a model tester. 0.4.0 has it.
- **Symptom.** A topic gained a partition, and the watermark rightly waited for it. Then a paused scorer relayed an older report (tools-5), or a connector restarted on a stale broker (tools-3). The source lost that partition, and the watermark passed its 20 labels.
- **Cause.** Each report replaced the stored partition count.
- **Fix.** The highest count of a topic id stays, since a topic never shrinks. Confirming the count when a connector starts would not cover tools-5.
- **Test.** `SourceWatermarksTest.aReportWithAnEarlierCountRemovesNoPartition`. Both of the tester's scripts passed once.
- **Cost.** None.
