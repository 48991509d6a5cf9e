# learning-43: a model from before a first watermark becomes a mature anchor (open)

- **Found by** an independent tester, which is a model.
- **Symptom.** The gate served 0.60 to 0.66 of the fraud rate, as it does in release 0.3.0.
- **Cause.** `LevelGuard.isMature` counts days of history, not closed windows.
- **Fix.** None was tried. It could use the anchor's stored watermark days.
- **Test.** `PublicationGateTest.aModelFromBeforeAFirstWatermarkIsNoMatureAnchor` is expected to fail.
