# copies-4: a forked node was accepted with its separate log directory

- **Found by** an independent tester of K2's fix, which is a model.
- **Symptom.** After the runbook's steps for a refused node with `--log-dir`, no cut was joined, and `declare-data-lost` got 503.
- **Cause.** Only the data directory had the history, and the runbook emptied only that. The log's state brought the other branch's groups in.
- **Fix.** A separate log directory has a copy, `log-history`, and the runbook empties both.
- **Test.** The end of `RollbackTest.aNodeThatWasAddedAfterASnapshotOfEveryMachineIsRefusedAndNamed`.
- **Cost.** Up to five small syncs a second on the log's device.
