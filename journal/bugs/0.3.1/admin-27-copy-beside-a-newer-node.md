# admin-27: a copy that had started beside a newer node could not be recovered

- **Found by** an independent tester, which is a model.
- **Symptom.** After the runbook's steps, ZooKeeper still waited for "a coordinator with 25" metadata commits.
- **Cause.** The copy had stored the newer node's history, state entries and replica groups in its data directories, and the runbook resets only the identity directories.
- **Fix.** Before peers extend a node's history, it saves its own as `cluster/own-history`, until a controller replies. A start with an emptied position returns to that history, and discards the state entries and the log's groups.
- **Rejected.** Discarding the history at every such start. A newer node whose position was emptied by mistake would then join the copy, and truncate its log.
- **Test.** `AgentStorageTest.anEmptiedPositionUndoesOnlyTheHistoryThatNoControllerConfirmed`, which fails if that history is not saved. The tester's script passes.
- **Cost.** One more small file is written and deleted at most starts.
