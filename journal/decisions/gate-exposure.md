# The gate's exposure keeps the steps of the mean score, and not its drift

## Problem

The nowcast divides labels by an exposure, so that declines and a new mix of payments are no change of the level. The exposure was the score by the last model, and each model was chain-linked to the one before on 2,048 sampled rows.
With one source, nothing else confirms the level, so each error of that chain was a `feed_changed`. A `replay` of the handbook data with aggregates was held for ten weeks, at an average precision of 0.25 (gate-1). A blocked attack left a lasting warning (gate-2).

## Options

The handbook's 91 days went through the learner and the gate in memory, with 21 features, labels 7 days late and one round a day. Each row is one run by a model, and includes the rows above it.
Average precision is that of the last 28 days. The ungated learner has 0.758 with a 7-day window, and 0.762 with windows of 1, 7 and 30 days.

| Option | 7-day window: precision, held days, warned days of 77 | Three windows |
|---|---|---|
| Link on the next day's payments, which neither model was trained on | 0.534, 42, 43 | 0.757, 16, 33 |
| The level's daily variance grows by the square of half the exposure's step | 0.759, 9, 20 | 0.760, 15, 32 |
| Keep only steps, with the [new calibration](gate-calibration.md) (chosen) | 0.758, 0, 0 | 0.762, 0, 0 |
| That without the added variance | 0.758, 0, 0 | 0.762, 0, 0 |

**The wrong guess was that an out-of-sample link is unbiased.** It had worked for 40 days in a prototype. But a fixed model's mean score falls as its patterns age, and moves as 30-day aggregates fill. The exposure per payment halved in 25 days while the labels stayed.

So the chain no longer carries slow moves. At each daily link, a stratum's exposure per payment is compared with its value since the last step. A move beyond 10% and four standard errors is a step, and stays. A smaller one is fed back into the link,
by a share that grows with the day's payments, so that a pilot's noise changes nothing. A slow real change of the mix is then a drift of the level, which the filter allows. None of these three constants was tuned.

The added variance stays because of the matrix: on tuning seeds 1 to 48, it took the days off by over 1.25 from 14.2% to 13.5%, and the interval's coverage from 90% to 92%.

| Rejected by reasoning | Why |
|---|---|
| Exposure is the count of approved payments | Declines become a fall of the level, which one source cannot confirm |
| The approved share of the scores, which needs no link | It collapses while a blocked attack adds payments, and jumps when the attack ends |
| Only those moves that declines cause | A real step of the mix, such as a risky country's growth, becomes a finding |
| Score stored rows of every day with one model | It keeps 123 days of records, and features that were added since confound it |

## Three further rules

- **No link while a source is suspect.** A model that has learned an unconfirmed attack would keep it in the level after its payments have gone.
- **A change can end.** With that rule alone, the return of the labels after a two-day attack was a loss of 81% of them, since the search took the attack for real once a later onset fitted better. If the labels from the later onset on are the usual ones, the days between are now excluded.
- **A source may ignore a step.** Declining a country that only customers report left the issuer's labels per payment unchanged, which was 1.68 times its labels per exposure, and took a calibrated model to 0.80. Such a source is no longer named.

## Also learned

The first model is linked to the prior in the next round, not on the next day. Otherwise a change of the mix just after an import is suppressed for a day.
