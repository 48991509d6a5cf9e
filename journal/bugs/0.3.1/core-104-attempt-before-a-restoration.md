# core-104: an old attempt got another score just before a restoration

- **Found by** an independent tester, which is a model.
- **Symptom.** A payment was scored while a feature was retired. In the 1.5 s before its restoration took effect, the same old request with a higher `attempt` got another version, and a second record with equal features.
- **Cause.** The comparison with the record took the feature for restored from the announcement on, but scoring dropped its value until the change took effect.
- **Fix.** The comparison also ignores a feature that scoring would drop now.
- **Not changed.** After the restoration such an attempt adds the value, and so matches no record. The semantics now say so.
- **Test.** `RetryScenarioTest.anOldAttemptKeepsItsAnswerUntilARestorationTakesEffect` fails without the fix. The tester's script passes.
- **Cost.** One read of the clock for each old request.
