# user-5b: a merchant that left before the first model suppressed a surge

- **Found by** one run of user-5's script on an overloaded machine.
- **Symptom.** The first model came two days after the merchant had left. A later surge was served at 0.43 to 0.48.
- **Causes.** `TrafficMix` had no reference before the first model. It saw the samples only at the end of a round, which may cover months. And its first observation, even of a changed mix, stood for all earlier days.
- **Fix.** It observes the samples at the end of each event day too, within a round. Until there is a model, the prior is the reference model, which leaves the large merchants as strata. The first reference records its own factors.
- **Result.** With the first model from 3 days before to 10 days after the departure, none of 128 runs of `GateDriver` on other seeds suppressed the surge. Four had a warning before the surge.
- **Tests.** `TrafficMixTest.aMerchantThatLeftBeforeTheFirstModelDoesNotSuppressASurge` and `aMerchantThatLeftWithinImportedHistoryDoesNotSuppressASurge`. Nine of their ten cases failed without the fix.
- **Cost.** The gate scores about 1,000 more records for each event day.
