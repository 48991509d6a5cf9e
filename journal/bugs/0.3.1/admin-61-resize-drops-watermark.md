# admin-61: a watermark reached no cut after the partition that held it was removed

- **Found by:** an independent tester, which is a model.
- **How it showed:** After `sources resize` and a flush, the frontiers stood still until the source's next watermark.
- **Cause:** The controller keeps a shared feed's watermarks, but only the scorer of a later report logged their minimum.
- **Fix:** The scorer that runs `sources resize` or `resume` logs it before it replies.
- **Test:** `SourceWatermarkTest.aWatermarkCountsOnceThePartitionThatHeldItIsRemoved`.
- **Cost:** One call to the controller for each feed that has been shared.
