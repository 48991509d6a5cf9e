# log-1: a scorer that restarted on a full disk never wrote again

- **Found by** an independent tester, which is a model.
- **Symptom.** The scorers answered 503 and kept their truncated log long after the join had checkpointed it. `under_replicated_count` was 0.
- **Cause.** Only files before the active one were released, and a new process has no active file until it can allocate one.
- **Fix.** All files of earlier processes can be released. A member that cannot write counts as under-replicated.
- **Test.** `DiskErrorTest.releasesTruncatedFilesAfterARestartOnFullDisks`, which failed before the fix.
- **Cost.** None known.
