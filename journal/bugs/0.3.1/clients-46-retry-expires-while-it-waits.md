# clients-46: a retry that expired during its look-up got another score

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), so this fix and its test are gone.

- **Found by** an independent tester, which is a model.
- **Symptom.** A retry half a second before its expiry waited for a joiner's failover, and got 200 with the newest version.
- **Cause.** The join hid the expired record, which counted as no record.
- **Fix.** A request without a record has its time checked again, and gets rule 10's refusal.
- **Test.** `ClockScenarioTest.aRetryThatExpiresDuringItsLookUpIsNotScoredAgain`, which failed before.
- **Cost.** A new payment that expires during its wait is refused too.
