# v7-2: a round in progress replaces a rollback

- **Found** by a model tester, before the release. The first fix of [policy-1](policy-1-pause-keeps-the-threshold.md) caused it.
- **Shown.** An imported model that reads `merchant_fraud_rate` was pinned, on a clock of speed 8,640 with 30 further features, so that a round was nearly always in progress. Three of four `models rollback` were followed by a version with the newest merchant tables, although training was paused.
- **Cause.** Thresholds and tables shared one condition for a further version, from which that fix removed the pause.
- **Fix.** Tables check the pause again (b16eb458). The tester's script then passed, once.
- **Test.** `DeclineRateTest.aRoundInProgressPublishesNoMerchantTablesAfterARollback` drops the trainer's call until the rollback has completed. Two earlier ones swept the rollback over a round's period and over the 40 ms after its end. Both passed without the fix, probably since a simulated round is shorter than the command, so neither was kept.
- **Cost.** None.
