# clients-8: a run of rejections that spanned two samples held nothing

- **Found by:** an independent tester, which is a model.
- **How it showed:** 25 consecutive malformed messages were passed by the watermark.
- **Cause:** The source's sample ended within the run, and the rule for bursts saw one batch.
- **Fix:** Each stream keeps the offsets of its last nine rejections, until `sources resume`. So a busy partition no longer dilutes another's either.
- **Test:** `SourceWatermarkTest.aRunOfRejectionsHoldsItsSourceAcrossTwoSamples`.
- **Cost:** None.
