# D9: a merchant stayed blocked for weeks after its attack had ended (partly open)

- **Found by** a model, as the cost of the fix of [skew-11](skew-11-blocked-merchants-are-approved-again.md). Five weeks after its attack, a merchant with 20 payments a day still scored over 0.3, at a rate of 0.008.
- **Cause.** Its one explored payment a day is too few for a significant split on time, so the trees keep the rate of its many earlier payments.
- **Fix.** `EndedAttacks` takes each labeled row of a blocked merchant's last four weeks as a possible end, and lowers its log-odds by the posterior probability of one. Without labels nothing changes.
  The offset is one more tree, in the existing format. The prior, one end in 90 days, was chosen on the matrix's tuning seeds.

| Measured, one run each | Before | After |
|---|---:|---:|
| The first six scenarios from seed 4001 with compromised merchants, declared: days off by over 1.25 | 32.5% | 26.9% |
| Their runs off by over 1.6 | 4 | 2 |
| Their continuing attacks' payments below the threshold, by run | 30, 20, 10, 6, 4, 28% | 30, 19, 18, 6, 2, 29% |
| skew-11's script on three processes, seed 21: payments still blocked 2 to 4 weeks after the end | 30% | 8% |
| The same: continuing attacks below the threshold | 2% | 2% |

- **Tests.** Three of `DeclinedOutcomesTest`, from `aBlockedMerchantIsApprovedFromThreeWeeksAfterItsAttackHasEnded` on.
- **Cost.** Up to 64 further trees of one split. A continuing attack whose explored payments happen to be legitimate, or whose source loses labels (18% above), is approved more often.
- **Open.** A week's seven explored payments are too little evidence. `aBlockedMerchantIsApprovedAWeekAfterItsAttackHasEnded` is still expected to fail. Other keys, such as a device, get no offset.
