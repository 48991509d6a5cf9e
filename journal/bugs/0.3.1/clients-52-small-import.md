# clients-52: the import of one label let a paused partition hold a window

- **Found by:** an independent tester, which is a model.
- **How it showed:** The frontier stayed 9 days behind, for a partition with 0.2% of the fraud. On 0.3.0 it advanced.
- **Cause:** The fix of clients-44 discarded the shares of all earlier history, whatever the import's size.
- **Fix:** The controller counts imported labels by the day on which they end. A third estimate takes the cohorts that can afford to count them all as missing.
- **Rejected, without building it:** One count for all imports, since a cluster's first history would then make every later correction look large.
- **Test:** `ImportedSharesTest.aPausedPartitionWithoutLabelsHoldsNothingAfterTheImportOfOneLabel`, and `DeliveryPlannerTest.passesAPausedFeedWithASmallShareAfterTheImportOfOneLabel`.
- **Cost:** Each batch of an import into a source of several partitions is one commit. The stored source has up to 128 counts more. A repeated batch counts twice, which only holds a window longer.
