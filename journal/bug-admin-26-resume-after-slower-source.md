# admin-26: `models resume` after a change of delays serves a skewed model (open)

- **Found by** an independent tester, which is a model.
- **Symptom.** The quickest source became five days slower. After `models resume` on the fourth day, the ratio fell to 0.05, and was below 0.25 for two or three days.
- **Cause.** The command drops the anchor at once, but the learner sees the new delays only as the next windows close.
- **Fix.** None was tried. The gate could keep its correction until the longest affected window has closed once, but that would postpone a real fall that the operator has accepted.
- **Test.** `GateLimitsTest.acceptingSlowerLabelsKeepsTheLevel` is expected to fail.
