# state-21: retiring a topic undid `sources resize`

- **Found by:** an independent tester, which is a model.
- **How it showed:** A source that an operator had resized to 4 shrank to 1, and labels for partition 3 got 400.
- **Cause:** The fixes of clients-29 and clients-35 took an equal count as proof that the topic had set it.
- **Fix:** The source stores the operator's count, and does not shrink below it. Release 0.3.0 did not store it, so the changelog has a step.
- **Test:** `SourceWatermarkTest.aRetiredTopicUndoesNoResize`.
- **Cost:** One stored field.
