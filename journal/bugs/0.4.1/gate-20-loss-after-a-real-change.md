# gate-20: a loss of labels just after `models resume --real` was followed

- **Found by** a model, in the [check of the gate](../../runs/check-0.4-learner.md) of 0.4.0. Scores fell to 0.3 of the fraud rate, without a warning.
- **Cause.** A statement also covered the onsets of its own day, whose labels the operator cannot have seen.
- **Fix.** It covers earlier days only.
- **Test.** `GateLimitsTest.aLossOfLabelsJustAfterARealChangeKeepsTheLevel`.
- **Cost.** A real change needs its statement on the next day or later.
