# feeds-2: importing payments that were scored live made them unmeasured

- **Found by** a model that tested 0.4.0. After `payments import` of 4,000 live payments under a policy, `fraud_rate` went from 0.29 to null.
- **Cause.** The import logs a second record without a decision, whose NaN counted as another `approve_probability`. A backtest did the same.
- **Fix.** A later record without a decision is ignored. A first one still counts, since it may be an attempt from before the policy, which the caller may have approved.
- **Rejected, by reasoning.** A flag in imported records: it changes the format, and repairs no stored prediction.
- **Test.** `TrainingDecisionTest`, case `NaN, 0, true`.
- **Cost.** Training reads such predictions with their decision now, so `models reproduce` may differ for a version that 0.4.0 trained on them.
