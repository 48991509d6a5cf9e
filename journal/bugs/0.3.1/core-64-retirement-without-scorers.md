# core-64: an unannounced retirement took effect in the past

- **Found by** an independent tester, which is a model.
- **Symptom.** The coordinators were killed while `features retire` committed, and later restarted before the scorers. A retry within the horizon then got 0.11 instead of 0.72.
- **Cause.** The next term asked the scorers once whether they had the change, and took silence for yes.
- **Fix.** It asks until one has the change or two zones have answered, as it does for a model version.
- **Test.** `RetryScenarioTest.afterTheCoordinatorsRestartFirstDuringARetirement`, which failed before.
- **Cost.** After an interrupted retirement, no controller starts while scorers of only one zone run. No write succeeds then either.
