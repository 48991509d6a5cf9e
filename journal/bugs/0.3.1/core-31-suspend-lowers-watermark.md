# core-31: a watermark just after a suspend was lowered

- **Found by** an independent tester, which is a model.
- **Symptom.** After a suspend of every node for 5 minutes, a correct watermark got 200, and the cuts showed it 294 s lower.
- **Cause.** The scorers follow a suspend at once, and the controller's samples after 2 s. Its cuts of that interval had the earlier time, and clamped the watermark to it.
- **Fix.** No cut is made while the controller's node has followed a forward step, or has not checked one, that the samples have not followed. `isTimeKnown` would also have stopped cuts while two zones disagree.
- **Test.** `ClockScenarioTest.aWatermarkJustAfterASuspendIsNotLowered`, which failed before.
- **Cost.** Cuts pause for about 2 s after a suspend, or a forward step of every zone.
