# admin-14, admin-15: the runbook could not back up some copies

- **Found by** an independent tester, which is a model.
- **Symptom.** `backup` failed for a copy that had been started once with the later identity directories, and for one whose cold objects had expired since. Nothing was lost.
- **Cause.** The procedure lacked two steps. That first start stores in every log replica that it has lost acknowledged writes, which is true. And after a long stop, expiry waits until the time is confirmed.
- **Fix.** The procedure now has `declare-data-lost` and `clock confirm`. No code changed. The tester's scripts follow the old procedure, so they still report these bugs, and then recover by those commands.
- **Rejected.** Taking an emptied `metadata-position` for both commands. It is also the remedy for one lost identity directory, where that would trust a damaged log, or delete by a wrong clock.
- **Test.** `RecoveredCopyTest.aCopyThatWasStartedWithItsPositionsIsRecoveredAfterADeclaredLoss` shows that the first step keeps every record of the copy. `ColdBlocksTest.anOldCopyNamesNoExpiredObjectOnceItsClockIsConfirmed` shows the effect of the second on one store. It has no fix to undo, but fails if expiry does not wait for the confirmation.
