# What else would stop the system at the brief's size

An independent reviewer, which is a model, found these by reading. None was run at size.

| Lead | Outcome | Test |
|---|---|---|
| A bucket outage of 8 s restarted a restore of days | Once a call has succeeded, `restore` waits for the bucket and logs why. It still cannot resume after it is killed | `BackupWriterTest.aRestoreWaitsForAnOutageOfTheBucket` |
| One outage made `feed_silent` insensitive for good | A gap counts as usual for 90 to 180 days unless it recurs. A yearly holiday that is over twice the usual gap can therefore hold the model each year | `FeedMonitorTest.anOutageStopsCountingAsUsualUnlessItRecurs`, `weekendsStayUsual` |
| All certificates expired on one day without a warning | A gauge, and an alert 30 days before | `AccessTest.reportsWhenItsCertificateExpires`, `deploy/alerts.test.yaml` |
| A selective HTTP scan failed after 10 minutes without a row | The server sends the headers after 25 s, and waits for as long as the client stays and the scan advances | `PagedChunksTest` |

flood-1, K32 and K37 have their own entries. One further lead was not changed. `UploadOrigin` keeps one key for each term with cold storage, which would pass ZooKeeper's reply limit at about 27,000 terms. The replay after an upgrade is in `upgrade-2-replay-changes-joined-cuts.md`.
