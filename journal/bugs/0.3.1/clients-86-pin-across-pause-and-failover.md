# clients-86: a pin failed after a pause and a controller failover

- **Found by** an independent tester, which is a model. The fix of state-62 missed it.
- **Symptom.** A pin was started, training was paused, and the controller was killed before the pin had published. The pin got 409, and the newest version stayed pinned instead of the chosen one.
- **Cause.** `TrainingCoordinator.ActiveTerm.pinCommandNumber` was only in memory, so the next term refused the pin.
- **Fix.** The number is part of the stored `Assignment`, and is committed with the command that sets or clears it.
- **Test.** `RepeatedCommandTest.aPinPublishesAfterAPauseAndAControllerFailover` fails without the fix. On three real nodes, such a pin got 409 before the fix, and 200 after it.
- **Cost.** The stored record has a further field. An older record reads as having no pin in progress.
