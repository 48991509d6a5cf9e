# workflow-6: after a first import, `--decline-rate` approved everything until the next round

- **Found by** a model that tested 0.4.0 by following its docs.
- **Cause and fix.** Those of [skew-4](skew-4-threshold-fits-old-payments.md): the trainer's sample was still empty.
- **Test.** `DeclineRateTest.aFirstImportGetsAThresholdBeforeTheNextRound`.
- **Cost.** That of skew-4.
