# learning-43: a model from before a first watermark became a mature anchor

- **Found by** an independent tester, which is a model.
- **Symptom.** History was imported without `--watermark`, and a round preceded a slow source's first watermark. The gate then served 0.60 to 0.66 of the fraud rate, as it does in release 0.3.0.
- **Cause.** `LevelGuard.isMature` counted days of history, not closed windows. Without that watermark no long window closes, so the model's level came from the delay prior.
- **Fix.** An anchor stores the longest window's frontier. Without a hold, one from before its windows closed is replaced as soon as the frontier has caught up.
- **Failed attempt.** Also taking such an anchor for immature caused [learning-72](learning-72-no-guard-before-a-first-watermark.md).
- **Rejected.** The anchor's watermark days need no new field. But a small source that pauses for months does not stop the frontiers, and would have left the gate without a mature anchor.
- **Tests.** `PublicationGateTest.aModelFromBeforeAFirstWatermarkIsNoMatureAnchor` and `theFirstModelAfterAFirstWatermarkBecomesTheAnchor`. `GateDriver` now derives its frontiers from its watermarks.
- **Cost.** One more stored field.
