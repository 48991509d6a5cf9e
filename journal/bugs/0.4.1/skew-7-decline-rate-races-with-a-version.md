# skew-7: a decline rate got the threshold of another model

- **Found by** a model tester, with `policy set --decline-rate` within 0.3 s of a rollback.
- **Symptom.** 0% or 25% were declined instead of 2%.
- **Cause.** The scorer fitted the newest version, and set the policy in a second call. A version between the two had no threshold for the new policy, and so used that of its predecessor.
- **Fix.** The controller does both, and commits no version meanwhile. [Operator commands](../../decisions/operator-commands.md) has the rejected option.
- **Test.** `ChosenModelTest.aDeclineRateThatIsSetDuringARollbackGetsTheThresholdOfItsModel`, with 24 seeded delays.
- **Cost.** A version waits for the fit and about 2.5 s more. The endpoint is used from protocol version 6.
