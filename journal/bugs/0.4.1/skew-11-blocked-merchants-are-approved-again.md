# skew-11: blocked merchants were approved again during their attack

- **Found by** a model that tested the trainer of 0.4.0. Up to 71% of the continuing attacks scored below the threshold.
- **Cause.** Declines lowered `merchant_fraud_rate` and the aggregate `fraud_count`, and the model had learned that as an attack's end.
- **Fix.** In `merchant_fraud_rate`, an explored fraud counts by the inverse of its probability, and an unmeasured payment leaves the rate as it is. Rule 14 fixes the aggregate, so `BlockedMerchants` lowers it in the training rows of blocked rates, as blocking would.

| Option, on one seed of the matrix | Attacks' payments below the threshold | Days off by over 1.25 |
|---|---:|---:|
| A stopped payment keeps the merchant's rate | 25% | 11 |
| It counts as its score | 15% | 11 |
| Explored frauds stand for it | 14% | 11 |
| That, without the aggregate | 0% | 23 |
| That, with the aggregate shuffled at blocked rates | 9% | 18 |
| That, with it lowered at blocked rates (chosen) | 6%, and 1% and 0% on two more seeds | 17 |

- **Wrong guess.** I expected the merchant feature alone to fix it, but the trees prefer the aggregate. Shuffling hid the input that had decided the declines, and on single days most of the attacks were approved.
- **Test.** `HiddenLabelsTest.blockedMerchantsStayDeclinedDuringTheirAttacks`.
- **Cost.** A merchant whose attack has ended stays blocked until its explored payments show that, for weeks at 20 payments a day. Where such attacks are most of the fraud, the mean score is up to 1.5 times the rate; the approved payments stay calibrated. `DeclinedOutcomesTest.aBlockedMerchantIsApprovedAWeekAfterItsAttackHasEnded` is expected to fail ([D9](D9-ended-attack-stays-blocked.md)), with a score of 0.53 at a rate of 0.02.
