# connectors-4: a backlog diluted rejections

- **Found by:** an independent tester, which is a model.
- **How it showed:** 100 consecutive malformed messages after 8,000 valid ones held nothing.
- **Cause:** A whole batch went into one sample.
- **Fix:** The rule is also applied to each run of up to 1,000 offsets within a batch. Samples across batches still do not overlap.
- **Test:** `SourceWatermarkTest.aBacklogDoesNotDiluteABurstOfRejections`. The tester's script passes.
- **Cost:** None.
