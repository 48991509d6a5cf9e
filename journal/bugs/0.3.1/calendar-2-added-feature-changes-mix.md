# calendar-2: an added feature looked like a change of the traffic mix

- **Found by** `CalendarRun`, seed 319.
- **Symptom.** After an added feature, a new merchant and a real fall, the gate refused models on eight days, and raised the others to 1.70 times the fraud rate.
- **Cause.** `TrafficMix` took a reference two days after the feature was added. The slow sources' frauds predated it, so they were in score strata that new payments had left. Their factor was 0.4 instead of 0.85.
- **Fix.** A reference uses only the rows since its model's features began. A source that keeps too few frauds takes the strata of all sources. No model is refused there, and days 34 to 44 have 1.02 to 1.22.
- **Test.** `TrafficMixTest`.
- **Cost.** The previous reference stays while under 500 sampled payments have the feature.
