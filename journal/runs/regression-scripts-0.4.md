# Earlier testers' scripts on 0.4

Models wrote these scripts against release 0.3.0, outside this repository. At a4dddc63, 81 of the 91 for the API, histories, the join, training, users, reviews and known bugs passed, in one run each.
The checks of [inputs](check-0.4-inputs.md) and [disks](check-0.4-disks.md) cover those for connectors, the log and operators.
At 800e132c, 40 of the 44 for the API, operators and training passed; the other four are in the table.

| Scripts | Result | Why | Covered by |
|---|---|---|---|
| K31 | Shows its bug | It is [open](../../README.md#known-issues). K17 passes since the clock's steps are verified | Its expected failure |
| api-12, training-9 | Set-up error | They read `logged_answers_available`, which went with the look-up | `RetryScenarioTest.acrossTheHorizonBeforeItsRecordIsJoined` |
| K19, join-2 | Fail | They emulate an outage by a step of the wall clocks, which the cluster clock [no longer follows](../decisions/verified-clock-steps.md) | Their option `--real-outage`; `ClockScenarioTest` |
| history-8 | Set-up error | It waits for an expiry that rule 13 now postpones, since it sends no current watermark | `PostponedExpiryTest`, for the new rule; its own case has no checked replacement |
| training-8 | Set-up error | Its backfill expects the newest version, against rule 2. A copy that names `model_version` found gate-2, which is fixed | `ExposureLinkTest` |
| outside-5 | Set-up error | It needs a backup to prune the backups of the cluster that was restored, which now have their own prefix | `S3DeletionTest`, for the store's answer alone |
| load-1, load-2, load-3 | No pass as they were written | See [the check of operations](check-0.4-operations.md) | |
| K25, K40, K3b, operator-9 | Set-up error, as on 0.3.1 | They delete `metadata-position`, where `recover-copy` is now needed | `CopyRecoveryTest`, `RecoveredCopyTest` |
