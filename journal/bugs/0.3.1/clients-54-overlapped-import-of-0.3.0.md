# clients-54: clients-44 remains for history that 0.3.0 imported

- **Found by:** an independent tester, which is a model.
- **How it showed:** 60 of 120 frauds got label 0 after the upgrade, with a stated completeness of 0.983.
- **Cause:** That release reported no import, so its end is inferred.
- **Fix:** An imported label counts for every partition, and so does the history of earlier releases: see [source-facts.md](../../decisions/source-facts.md#labels-without-a-partition).
- **Test:** `DeliveryPlannerTest.waitsForAnyPartitionAfterAnUnreportedImportThatOverlapsTheFeeds`.
