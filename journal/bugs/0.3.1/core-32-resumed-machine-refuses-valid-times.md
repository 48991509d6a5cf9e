# core-32: a resumed machine answered 400 to valid times

- **Found by** an independent tester, which is a model.
- **Symptom.** A scorer was paused for 5 minutes, which neither of its clocks counted. It refused the first payments and labels as from the future.
- **Cause.** No local reading shows such a pause, so the clock still counted as confirmed.
- **Fix.** Such a 400 first reads the time of another zone. It becomes a 503 if that is over 2 s ahead, or if no zone answers. A peer that is ahead also makes the node check its reference within a second.
- **Test.** `ClockScenarioTest.aScorerThatHasMissedAStepOfTheOthersMakesNoValidWriteInvalid`, which failed before.
- **Cost.** That refusal takes one round trip, and is a 503 with one zone left.
- **Not covered.** Leases outlast such a pause too, so for up to a second the scorer may use its last version, as one that is cut off does. Only a round trip for every request could prevent that.
