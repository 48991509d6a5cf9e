# clients-84: a narrower topic's watermark passed a partition after a repeated resize

- **Found by:** an independent tester, which is a model.
- **How it showed:** 50 frauds got label 0.
- **Cause:** The fix of clients-71 covered only reports without a watermark.
- **Fix:** It covers every connector's report.
- **Test:** `SourceWatermarkTest.aResizeBelowATopicsPartitionCountReleasesNoWatermark`.
- **Cost:** None.
