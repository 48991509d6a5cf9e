# clients-2: another partition's watermark released a held one

- **Found by:** an independent tester, which is a model.
- **How it showed:** 50 fraud payments got label 0 while their source was held.
- **Cause:** The first fix of connectors-9 capped the result at the caller's watermark, but the held watermarks still counted for their own partitions.
- **Fix:** A held watermark stays with its stream, and raises the partition's only after `sources resume`.
- **Test:** `SourceWatermarkTest.anotherPartitionsWatermarkReleasesNoHeldOne`.
- **Cost:** None.
