# Limits of the learner and the gate (K9 to K13, K20, K23, K34, K58; open)

These come from the project's own documents. Each has a test that is expected to fail.

| Bug | Why it is open | Test |
|---|---|---|
| K9: false labels on a small segment | An attack gives the same labels | `GateLimitsTest` |
| K10: a loss that begins on an event day, or proportional false labels, becomes the baseline | A fall or a surge gives the same labels | `GateLimitsTest` |
| K11: a real change in the only source is suppressed | The same pairs, from the other side | `GateLimitsTest` |
| K12: a fault in all sources is followed | The same pairs. `LevelBound` now applies while there is no baseline | `GateLimitsTest` |
| K13, K58: skew before a change is significant | Faster labels equal more fraud until the slow ones are due, and a second source needs days to disagree. No fix was tried | `GateLimitsTest` |
| K20: a cold start rests on the prior | Slow labels equal less fraud until they arrive. The same holds for a new merchant with other delays | `CalendarTrafficTest` |
| K23: probes are scored low | Without approved payments, no label shows that an attack has ended. A repeated probe must get the same score from the same version | `LearnerTest` |
| K34: a holiday stops publishing until its labels arrive | An outage gives the same labels until then | `FeedMonitorTest` |

`IndistinguishableCausesTest` builds both causes of each pair, and shows equal labels.

**A new merchant with quick labels** has [its own entry](K20b-new-merchant.md).
