# learning-92: a false `feed_changed` as declines begin (open)

- **Found by** independent testers, which are models, after the fix of [calendar-7](calendar-7-declines-name-a-source.md).
- **Symptom.** `feed_changed` named the quick source for about a day, although it lost no label.
- **Reproduction.** The testers saw it in at least two runs. It also showed in the three runs of [calendar-11](calendar-11-late-declines-look-silent.md) on d3446f72 in which declines began, and in one after that fix. There the declines removed 85% of the fraud. No model was refused, and the mean score was 0.92 to 1.24 of the fraud rate.
- **Cause.** Not confirmed. By reading, `TrafficMix` estimates a day's factor from the newer half of the sampled payments, which may still include payments from before the declines.
- **Fix.** None was tried.
- **Test.** `StrongFeatureTest.namesNoSourceAsDeclinesBegin` is expected to fail. The same traffic without declines has no warning, which a test beside it checks.
