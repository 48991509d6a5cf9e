# reading-4: `s3:/bucket` was taken for a directory

- **Found by** an independent tester, a model, as a lead.
- **Symptom.** `backup` would write to a local directory named `s3:`, where the backup is lost with the machine.
- **Fix.** A location that starts with `s3:` is parsed as a bucket, and so refused.
- **Test.** `BackupFilesTest.aBucketUrlThatLacksASlashIsNoDirectory`, which failed before the fix.
