# replica-9: repeated power losses left every log of ZooKeeper "damaged"

- **Found by** a tester, which is a model, with real ext4 volumes, reboots and fsyncs of 400 ms.
- **Symptom.** After the eighth power loss, all three coordinators waited for a quorum of the other two. No synced byte had changed.
- **Cause.** After a restart, several transactions share one fsync on every server. The same tear then hit all three, and counted as damage.
- **Fix, tests and cost** are those of [replica-2](replica-2-torn-group-commit-counts-as-damage.md).
