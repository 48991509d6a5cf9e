# admin-23: a copy from before the upgrade started without its position

- **Found by** an independent tester, which is a model.
- **Symptom.** With new identity directories, 0.3.1 served from a copy of 0.3.0's data directories. It reused cut numbers, and accepted a revoked token.
- **Cause.** The check of [operator-9](operator-9-directories-put-back.md) recognized an earlier run by two files that only 0.3.1 writes.
- **Fix.** `cluster/sections` counts too: every release writes it after the position. It is now written only once the position exists.
- **Test.** `AgentStorageTest.stateEntriesAloneShowThatThePositionIsMissing`, which failed before the fix. The tester's script passes.
- **Cost.** A node of an earlier release that could never write to its identity directory is refused as well. The error says how to start it.
