# clients-73: a narrower topic inherited the watermark of the fastest partition

- **Found by:** an independent tester, which is a model.
- **How it showed:** The source's watermark rose by 6 hours without a message, and 50 frauds got label 0.
- **Cause:** The fix of clients-67 dropped the removed partitions' watermarks, although their producers now write to the others.
- **Fix:** The remaining partitions take the lowest of those watermarks.
- **Test:** `SourceWatermarkTest.aNarrowerTopicInheritsTheLowestWatermarkOfTheOneThatItReplaces`.
- **Cost:** None.
