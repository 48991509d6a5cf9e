# state-31: a version that waited after a long outage blocked rollbacks

- **Found by** an independent tester, which is a model. It was a lead from reading, and was reproduced in the simulator.
- **Symptom.** Every node stopped during a publication, for longer than `retention`. `models pause` and `rollback` then timed out until a source sent a watermark.
- **Cause.** The inherited version waited for the step of the clock to be corroborated, and commands wait for a version that is being committed.
- **Fix.** A command that needs its end releases it, as an operator's own version is not held either. Other commands and reads do not wait for it.
- **Test.** `VersionClockTest.aVersionThatWaitsAfterALongOutageBlocksNoReadOrRollback`, which failed before at the rollback.
- **Cost.** If the step was wrong, that version keeps the wrong time.
