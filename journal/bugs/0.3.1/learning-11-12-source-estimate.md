# learning-11, learning-12: the estimate by source skewed other new merchants

- **Found by** an independent tester, which is a model. [The fix for new merchants](K20b-new-merchant.md) caused both.
- **Symptoms.** A merchant whose chargebacks came sooner than usual was served at 7 times its fraud rate. One that its own source reported was served at 0.01 to 0.07.
- **Cause.** Each source's ratio was weighted by its share of mature fraud, even if it had hardly any labels on the other young payments. That divided by nearly 0, or gave the frauds no weight.
- **Fix.** The excess frauds of a source with under 20 such labels keep the usual exposure, and the correction never lowers an exposure. The tester's scripts give at most 1.05, and 0.75 to 1.07.
- **Test.** `SourceMixCorrectionTest`.
- **Cost.** A new merchant that only slow sources report gains nothing. By arithmetic, one whose issuer reports only after a week is scored at 0.4 instead of 0.5, until its next window closes.
