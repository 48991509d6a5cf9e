# check1-2: `erase --feature` took another cardholder's payment for a retry

- **Found by** a model that tested the fix of [access-6](access-6-erase-deletes-another-cardholders-payment.md).
- **Symptom.** Two cards used one id two hours apart. The first payment lacked the feature, and the second had only attempt 1. Erasing the second deleted both.
- **Cause.** Any other attempt without the feature counted as a retry.
- **Fix.** With another event time, it must also have the match's merchant. Two such payments at one merchant still cannot be told from a retry.
- **Test.** `MatchingIdsTest`.
- **Cost.** More ids count as reused, so `erase --feature` needs `--reused-ids` more often.
