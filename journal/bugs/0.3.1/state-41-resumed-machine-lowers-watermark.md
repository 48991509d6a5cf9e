# state-41: a resumed machine lowered correct watermarks

- **Found by** an independent tester, which is a model.
- **Symptom.** After a pause of 20 s that neither of its clocks counted, a scorer acknowledged watermarks for 9 s, and logged them 18 s lower.
- **Cause.** The fix of [core-32](core-32-resumed-machine-refuses-valid-times.md) checked the clock before a refusal, but not before clamping.
- **Fix.** A watermark that is over 1 s ahead needs the same check, and otherwise gets 503.
- **Test.** `ClockScenarioTest.aScorerThatHasMissedASmallStepLowersNoWatermarkBeforeTheNextCut`, which fails without the fix. The test of state-42 does not, although it checks a watermark too.
- **Cost.** One round trip for such a watermark.
