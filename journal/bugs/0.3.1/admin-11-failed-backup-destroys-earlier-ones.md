# admin-11: a failing backup destroyed the earlier ones

- **Found by** an independent tester, which is a model.
- **Symptom.** After a cold object was truncated in the cluster's bucket, `backup` deleted the location's intact copy and failed. Every backup that shared the object was then incomplete.
- **Cause.** The expected size came from the cluster's bucket, and a stored file was deleted before its replacement was verified. One read error in a directory had the same effect.
- **Fix.** The stored sizes are used if they add up to the file's. Nothing is deleted before a copy. A source is verified whole before its first part replaces a stored one, and each part again as it is copied.
- **Test.** `BackupWriterTest.aFailedReplacementLeavesTheStoredFile`, which failed before the fix. Only the tester's script, which passes, covers the truncated object.
- **Cost.** The source of a damaged or partly stored file is read twice.
