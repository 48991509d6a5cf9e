# clients-71: a repeated `sources resize` logged a watermark that passed a partition

- **Found by:** an independent tester, which is a model.
- **How it showed:** After a resize below the topic's partition count, 50 frauds got label 0 with a completeness of 1.
- **Cause:** The fix of admin-61 logged the minimum of the remaining partitions at once, before the connector grew the source again.
- **Fix:** A report without a watermark releases none while a topic has more partitions than its source.
- **Test:** `SourceWatermarkTest.aResizeBelowATopicsPartitionCountReleasesNoWatermark`.
- **Cost:** None.
