# sources-1: a retired topic held back a partition that returned

- **Found by:** an independent tester, which is a model, by reading. It was reproduced on a test cluster.
- **How it showed:** After `sources resize` downwards, `--retire-topic` and a later growth, the source's watermark stood still.
- **Cause:** The topic's positions were removed only from the current partitions.
- **Fix:** `sources resume` covers every partition that the source has ever had.
- **Test:** `SourceWatermarkTest.aTopicThatIsRetiredAfterAResizeHoldsNoPartitionThatReturns`.
- **Cost:** None.
