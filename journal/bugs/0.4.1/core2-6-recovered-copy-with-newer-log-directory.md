# core2-6: with `--log-dir`, a recovered copy never formed a quorum

- **Found by** a tester, which is a model, on three processes.
- **Symptom.** Every data directory returned from a copy, and the log devices were current. After `recover-copy`, each coordinator waited for one with more metadata commits. No command helped.
- **Cause.** A node takes the longer of the histories in its data and log directories. `recover-copy` does not know the log directory, so the later history stayed.

## Fix

A new copy whose log directory has a longer history moves that log to `newer-than-copy-*` beside it, and starts as after the loss of its log. The status then asks for `declare-data-lost`.
A node that runs before `recover-copy` extends the data directory's history, so it first saves each directory's own history in that directory ([check3-2](check3-2-recover-copy-sets-own-log-aside.md)). A controller's reply deletes both.

| Option | Verdict |
|---|---|
| Discard only the log's history | Not built. That log has truncations and groups that the copy's metadata lacks, and may have features that its schema lacks |
| Refuse to start | The operator would have to empty the directory, with the same result |
| **Set the log aside** | Built. Nothing is deleted |

- **Tests.** `AgentStorageTest.aNewCopyTakesNoHistoryFromALaterLogDirectory` and `DataDirectoryTest.setsALogAsideThatIsNewerThanARecoveredCopy`.
- **Cost.** Records that the copy's join had not checkpointed are declared lost, as the 20 of the tester's run were. Only a copy that includes the log directories keeps them. Nothing erases or expires the log that was set aside.
