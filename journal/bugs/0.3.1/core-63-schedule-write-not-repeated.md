# core-63: a failed write of the model schedule was never repeated

- **Found by** an independent tester, which is a model.
- **Symptom.** The scorers' writes failed for a few seconds during `models rollback`. After a later restart without coordinators, they served the version that had been rolled back.
- **Cause.** `ModelDirectory` left a failed write to the next change, and none follows a rollback, pin or pause.
- **Fix.** It repeats the write, at most 2 s after each failure. `AgentStorage`, which holds the schema, already did.
- **Not changed.** A version is confirmed even if no scorer can store it, so that a rollback works with full disks. Scorers that restart before their disks recover have no news of it, as rule 2 allows.
- **Test.** `PinTest.aRollbackDuringAFullDiskSurvivesALaterRestartOfTheScorersAlone`, which failed before.
- **Cost.** None while the disk works.
