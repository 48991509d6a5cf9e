# clients-12 and clients-16: two fixes did not cover positions that 0.3.0 stored

- **Found by:** an independent tester, which is a model.
- **How it showed:** A watermark that 0.3.0 held was released after the upgrade, and `--accept-deleted-before` outlived a topic that was created again under 0.3.0.
- **Cause:** Format 1 mixes held and applied watermarks, and does not say whether a topic was replaced. It was read as if neither had happened.
- **Fix:** It is converted when it is loaded, with the safe answer to both. The cap on a held source's reports, which this makes redundant, is gone.
- **Test:** `PartitionProgressTest`.
- **Cost:** After an upgrade, `--accept-deleted-before` must name exactly the offset of its error.
