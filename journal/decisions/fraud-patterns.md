# New fraud patterns as additive terms

**In release 0.4.** Patterns are still additive terms. The trees for recent periods are [deleted](blended-boosting.md), and [the nowcast](gate-nowcast.md) has replaced the quality gate that this entry
names.

## Problem

The learner closed 92.5% of the log-loss gap from the 1-day window to the oracle on one unused seed, against
an aim of 93%. One `evaluate` run took 19 minutes, too slow to find out why.

Every fit starts from the sample alone, so the learner's state was saved on 21 days of 8 streams (seeds 1 to 8,
100,000 or 200,000 payments a day), for the product and the oracle. A variant then took 35 s: refit each state,
and score a fixed test set against the true probabilities. Figures below are log loss x 10^6 above that of the true
probabilities, over days 80 to 180, as "seeds 1 to 4 / seeds 5 to 8". The gap from the 1-day window to the oracle is about 550.

Splitting the loss by period and region showed that the pattern was never learned well. Two months after its
start, its 1% of the payments still cost 130, and the other payments 45 more than before it. The pattern adds a constant
5% to the probability. Trees multiply, and the base trees were fitted to its fraud too.

## What each change gained

| Change | Product | Its gap to the oracle |
|---|---|---|
| Start: trees for recent periods, with additive leaves | 335 / 351 | 32 / 40 |
| Explicit patterns, found after 8 trees and fitted jointly with the base trees | 264 / 258 | 18 / 11 |
| Start times 1.5 apart in age, not 2.25, and a least rise of 2, not 3 | 233 / 236 | 15 / 15 |
| 4 pilot trees, and higher penalties on period trees and forced roots | 230 / 236 | 22 / 17 |
| A new condition is also tried at higher odds; a pattern must be confirmed | 229 / 234 | 22 / 17 |
| One more search before any tree | 226 / 235 | 20 / 21 |
| A split below the root must beat its column's gain at the root; depth 6 | 204 / not run | 21 / not run |

The gap is noisy by about 10 a seed, mostly from the oracle's own misses. About half of what remains is the
first day and a half, when only the 1-hour window shows the pattern.

On 11 small streams with 4 features (means of 8 seeds), the stationary ones did not change. Predicted over
true inside a pattern went from 0.75 to 0.96, and after a pattern had ended from 3.26 to 1.20.

## Depth

The generator's effects are mostly additive, and prefer shallow trees. The Handbook's are interactions. Its figure is the
mean average precision of the six weeks before its test week, in memory; variants that should not differ do so by 0.003.

| Trees | Generator | Handbook |
|---|---|---|
| Depth 3 | 226 / 235 | 0.696 |
| Depth 2 | 8 less than depth 3 | Not run |
| Depth 4 | Not run | 0.705 |
| Depth 6, deep splits with a gain of 25 | 251 / not run | 0.708 |
| Depth 6, deep splits with a gain of 16 | not run / 269 | 0.710 |
| The same, and below depth 3 only interactions | 227 / not run | 0.708 |
| **The same, and below the root only interactions** | 204 / not run | 0.708; 0.705 with the guards below |

With a learning rate of 0.35, a main effect that is not yet learned looks significant in every branch. Deep
trees then estimate it in pieces. Comparing with the root's gain tells it from an interaction, at no cost.

## What failed

- **A lower significance limit** (8 for 11): 277 / 274 against 264 / 258. **A rate of 0.45**: 243 / 243 against 229 / 234.
- **No leaf refit**: 249 against 236. It stays, and the second refit was merged into it: the first tree counts as strong.
- **Searching only after some trees** lost a two-month-old pattern in 2 of 16 fits. The trees absorb it, and the remaining contrast is
  highest where the base risk is low, so the search chose those conditions. Searching only before any tree was not
  tried: it reports constant effects as new in about a quarter of the stationary fits, which confirmation then removes.
- **Saved states hid rare bad models.** Whole runs, with a check of every round, found three kinds in about 2,000 fits:

| Round's predicted / true | Cause | Guard |
|---|---|---|
| 77, under fake-negative weighting | A pattern on a derived feature and a risk level, whose values few sampled rows had and all of the hot merchant's new payments did | No condition on inputs that drift. A prior of two negatives bounds the odds, and confirmation charges each condition's penalty |
| 0.66 | A pattern was taken to have ended after a quiet two hours | An end must gain 11 nats, not 6. That raised the figure after a true end from 1.00 to 1.20 |
| 1.46 | A split on the last 6 hours. The time column now has 254 bins, not 24 | A time split's penalty is 14, not 8 |

- **The generator hid one more.** On the real ULB sample, log loss rose sixfold and average precision fell to 0.60. One region evidently had
  many legitimate payments at night and only fraud by day, so its rate had "risen" since morning, and the next night was scored at
  odds of 12. A pattern must now also have more fraud relative to the other payments. In memory, average precision over five hash seeds
  was 0.18 to 0.51 before that and 0.75 to 0.78 after; the earlier learner had 0.73 to 0.75. The first form of that test compared with all
  payments, the region's own included, which repeats the mistake; its unit test caught that.

The quality gate passed the three bad rounds: a change in the newest hours has almost no held-out rows. With the guards, nine further
runs of the product had no round outside 0.78 to 1.22 after day 80, other than in a pattern's first days.
