# Stale models, imported history and shared merchants

A tester, which is a model, found the first two on the Fraud Detection Handbook's transactions, with four features and labels 7 days late. Figures are average precision from 18 to 27 July.

## `worse_than_serving` kept one version for 11 days

The holdout compared each candidate with the last accepted model. Both scored old rows with their final risk levels, which include later frauds of the same merchant. The former model's levels were current
for exactly the rows that were compared, so it won for as long as the sample had them. A refusal also froze the merchant tables.

| Option | Result |
|---|---|
| A time limit | Tried before ([K22](../bugs/0.3.1/K22-worse-candidate-accepted.md)): it publishes the refused model |
| Point-in-time levels for all held-out rows | 0.548 against 0.568, and a ratio of 1.08 against 1.05 on a generated table. The blend and the calibration need the final levels |
| Compare with a constant, on the final levels | Still refused a good model when compromised merchants changed daily |
| **Compare with a constant, on point-in-time levels** | Chosen. It still refuses a fit to inverted labels, and has no former model to go stale |

Bad labels are in the holdout too, so only the gate ever protected against them. `replay` on three nodes then published 66 versions in 66 days, and got 0.593. The tester's run of 0.3.1 had 0.614. In memory, on one seed, the two have 0.605 and 0.608.
In memory I saw only single refusals, and not the 11 days. `LearnerTest.publishesEveryFitWhileTheCompromisedMerchantsChange` has one on 0.3.1.

## Imported history gave a worse model than none

Imported rows have no derived features, so the model could not learn `merchant_fraud_rate`. An example must carry what was served, and an old payment is scored by version 0.

| Option | Result |
|---|---|
| Fill the value in as changes arrive | Not built. A row that becomes fraud later is not in the sample yet, so only frauds would lack it |
| Give an imported model the newest tables | Not built. They would stay frozen during its pin |
| **Reconstruct it in each fit, from the sampled frauds** | Chosen. It covers both kinds of rows |

| In memory | 0.3.1 | Now |
|---|---|---|
| 55 days imported | 0.507, 0.511 | 0.565, 0.570; 0.543, 0.564 on unused seeds |
| No import, and 25 fewer days | 0.550 | 0.555 |
| All days live | 0.608 | 0.605 |

An import is no longer worse than none, but not as good as live traffic. My guess is the sample, which cannot prefer hard negatives without served scores. `merchant_volume` stays missing, since today's volume would leak which merchants closed.
Where the sample holds only a part of the frauds, the reconstructed rate is noisy; that was not measured.

## 0.3% of 12 million merchants shared their statistics

Keys had 32 bits. Tables, risk levels and splits now use 64, which doubles a table to 8.4 bytes a merchant. Storing the ids would be exact, at up to 128 bytes each.
An old hash cannot be widened. So it stays in the statistics as a truncated key, until the first merchant that matches it takes over its counts. An artifact says for each input which width it has, so old ones score as before:
200,000 scores and derived values of a 0.3.1 model with risk tables were bit-equal.
