# outside-6: no first backup in a bucket that answers 403 for an absent key

- **Found by** a model that tried public bug reports. Ceph does so under a prefix condition on `s3:ListBucket`.
- **Cause.** The catalog reads its index even if no listing shows it, and needed a 404.
- **Fix.** In every `readIfPresent`, a key that is denied and not listed is absent. A denied key that is listed still fails.
- **Rejected, by reasoning.** The same rule in `S3BlobStore` would let a wrong permission and a faulty listing mark a cold object as lost.
- **Test.** `BackupFilesTest.anEmptyBucketThatDeniesReadsOfAbsentKeysHasNoManifests`.
- **Cost.** One listing for each denial. Such an error has the reason `bucket_access_denied`.
