# core-15: one node with an undone retirement stopped scoring on every scorer

- **Found by** an independent tester, which is a model.
- **Symptom.** The controller's node was cut off during `features retire`, and then accepted connections without opening any. Both healthy scorers answered 503 while that lasted.
- **Cause.** A scorer waits for the schema of a peer that reports more retirements. The next term had undone the change, which lowered that count, so the healthy scorers waited for an older schema.
- **Fix.** An undo adds changes that cancel out, so the count never falls.
- **Test.** `RetryScenarioTest.aScorerWithAnUndoneRetirementStopsNoOther`, which failed before.
- **Cost.** Two more times in the schema for each undo.
