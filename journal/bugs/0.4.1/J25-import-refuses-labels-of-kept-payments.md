# J25: `labels import` refused the labels of payments whose expiry was postponed

- **Found by** a model that read the command. On three nodes with `--skip-expired`, it dropped them, and its watermark then closed those payments' windows as legitimate.
- **Cause.** The command took `retention` for the limit of what the cluster keeps. A source that lags postpones the expiry, and its backlog is then older.
- **Fix.** `Discovery.expiry_time_ms` is the newest cut's expiry time, or before the first frontiers the earliest time that the cluster ever accepted. `payments import` keeps the former limit, as scoring does.
- **Tests.** `LabelSinkTest.labelsReachThePaymentsWhoseExpiryIsPostponed` and `JavaClientTest.discoveryGivesTheTimeFromWhichPredictionsAreKept`.
- **Cost.** One optional field, which earlier releases omit or ignore.
