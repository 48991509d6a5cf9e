# v7-1: a rare feature disables the decline rate

- **Found** by a model tester, before the release. The first fix of [skew-6](skew-6-threshold-ignores-a-new-feature.md) caused it.
- **Shown.** After 20 risky payments with a rare log-only feature, `--decline-rate 0.02` declined 0 of 1,500 payments. The control declined 27.
- **Cause.** `ThresholdFit` took any feature's first presence as a new feature, and fitted the threshold to those payments alone.
- **Fix.** It does so only for a feature that an imported model reads (b16eb458). The tester's script then passed, once.
- **Tests.** `ThresholdFitTest`.
- **Cost.** None beyond that of skew-6.
