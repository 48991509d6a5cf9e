# clients-32: later rejections evicted a run

- **Found by:** an independent tester, which is a model.
- **How it showed:** 48 consecutive malformed labels over 12 partitions held nothing, if 0.5% of the following backlog was malformed too.
- **Cause:** Each partition kept only its last nine rejections.
- **Fix:** It also keeps those in runs, for 10,000 offsets. Keeping them until `sources resume` would hold every source with a tolerated rate of rejections eventually.
- **Test:** `SourceWatermarkTest.aRunOfRejectionsHoldsItsSourceAcrossPartitions`.
- **Cost:** Up to nine more offsets per partition in the metadata.
