# clients-44: a feed that overlapped an import let a frontier pass a paused partition

- **Found by:** an independent tester, which is a model.
- **How it showed:** One live label from before the end of the imported file was enough. 60 of 120 frauds got label 0, with a stated completeness of 0.993.
- **Cause:** The fix of training-2 inferred the end of an import from the start of the source's second partition.
- **Fix:** An import now says so: a batch with `covers_other_partitions` first has the controller commit its latest label time. Earlier cohorts do not show the partitions' shares. The inference stays for the clusters of earlier releases.
- **Rejected, without building it:** Treating late labels as imported, which would also catch every daily file.
- **Test:** `ImportedSharesTest`, and `DeliveryPlannerTest.waitsForAnyPartitionAfterAnImportThatOverlapsTheFeeds`.
- **Cost:** An import into a source of several partitions needs the controller. After each one, a paused partition holds a window as its whole source would, until there is enough later history. The gRPC batch and the stored source have one more field, and nodes have the message `source.import`.
