# Model family: boosted trees, refitted on a bounded sample

[blended-boosting.md](blended-boosting.md) continues this entry, and deletes the trees for recent periods.

## Problem

The model must be nonlinear, need no tuning, work from a few thousand rows or from billions, and keep
its fraud rate true whatever the size and order of the training rounds. The first design was a network
with one gradient step per example change. That has two weaknesses. It needs many frauds before it is
useful. And a revision applies "new gradient less old gradient" at weights that have moved since, so
an error is never fully taken back.

## Options

1. **Online network.** Quantile bins and hashed strings, summed embeddings, 16 rectified units and a
   linear path, AdaGrad. Commit ebd833d has it as `NetworkLearner`.
2. **Boosted trees**, fitted from the start on a bounded sample in which a change replaces its row.

Trees that are appended and retired one at a time were considered and not built. They need per-row
state that must survive a restore bit for bit, and they keep traces of corrected labels.

Both were run offline with a fit or an update each simulated day. Handbook figures are the mean over
the four weeks before the test week, with the book's customer exclusion. Generator figures are seed 1
at 50,000 payments a day, with a new pattern on day 80.

| | Network, best setting for each column | Trees |
|---|---|---|
| Handbook average precision | 0.599 (64 bins; 0.472 with 16) | 0.693 to 0.697 |
| Log loss x 10^6, days 50 to 80 | 6,584 (16 bins; 6,702 with 64) | 6,304 |
| The same, 20 days of the new pattern | 9,910 | 8,787 |
| Recall of the pattern in those days | 0.15 | 0.65 |

The network got 10 settings on the generator and 4 on the Handbook, and its best bin count differed
between them. The trees got more attention, so the gap overstates what the best network would leave.
An independent one-pass MLP reached 0.645 on the Handbook's test week, also below the trees' 0.677.

The trees won. They cost more to train: about 0.9 s a fit. That cost does not grow with traffic, and
is capped at 6% of a core, or 35% while traffic is low.

## What each change gained

Log loss x 10^6, steady state / new pattern. Rows use different streams, so compare within a row only.
Commits `afcfb1c` and `e491fcf` read these settings from system properties.

| Change | Without | With |
|---|---|---|
| Trees for a recent period alone (oracle, with the calibration changes of the same step) | 6,306 / 8,998; 14 days to half recall | 6,300 / 8,530; 3 days |
| Depth 3 in place of 4 (oracle) | 6,300 / 8,530 | 6,275 / 8,560 |
| Depth 2 in place of 3 | 6,304 / 8,787 | 6,320 / 8,953; rejected |
| Rate 0.15 and 200 trees in place of 0.3 and 100 (oracle) | 6,275 / 8,560 | 6,280 / 8,541; rejected, 1.5 times the work |
| Risk levels for strings and merchants | 6,318 | 6,286 |
| Derived merchant features | 6,288 | 6,286 |
| Additive leaves | 6,292 / 8,819; 5 days | 6,292 / 8,638; 3 days |
| Penalty of 2 in place of 8 on a period tree | 6,292 / 8,638 | 6,291 / 8,577 |
| Every time bin starts a period, not every second | 6,292 / 8,638 | 6,294 / 8,630; rejected |
| Halving each column at the root as a last resort (XOR test, true rate 0.30) | 0.15 | within 0.05 |

The derived features add almost nothing on the generator, whose merchant risks are constant and are
covered by the risk levels. They are there for merchants whose risk changes, and for the millions that
the sample cannot hold; neither case was measured by itself.

## Under-fitting on plain streams

The figures above are from before commit `4c036ab`. Eleven small streams with four features and a plain signal
then showed what the generator had not: the mean was right, but the riskiest payments were mostly scored 5 to 30% too low.
Boosting stops when the remaining gain is below 11, which is 3.3 standard errors short of every effect. The
maturity trees stopped short too, so a segment with only late labels kept a share of early ones that it did not have.

Each column adds one change, on seed 1. Figures are predicted over true.

| | Before | Refit of the leaves of splits with a gain of 25 | Gain over dispersion, and the time penalty for derived features |
|---|---|---|---|
| Risky segment whose labels are all late, days 12 to 20 | 0.44 to 0.49 | 0.96 to 1.00 | 0.97 to 1.00 |
| Riskiest tenth, all labels late, days 11 to 20 | 0.68 to 0.95 | 0.43 to 1.04 | 1.00 to 1.06 |
| New pattern, third to fifth day | 0.38, 0.45, 0.43 | 0.94, 0.88, 0.75 | 0.68, 0.71, 0.71 |

The refit alone made the second row worse. In the first trees a risky node has seven times the expected
fraud, so chance gains in it are seven times higher and passed as strong. One such split was on
`merchant_fraud_rate`, which rises with time, so every request took its poorly estimated side. Dividing a
gain by the node's observed over expected count restores the test. The two parts of that column were not measured apart
on these streams.

The division also delays the isolation of a new pattern, so trees for a recent period were tried without it.

| In period trees | Pattern's third day, seeds 2 and 3 | Generator, log loss x 10^6 in the pattern's first and second 10 days |
|---|---|---|
| Before any change | Not run | 8,948 and 8,386 |
| Full division | 0.61, 0.52 | 9,040 and 8,305 |
| None | 0.94, 0.60 | 9,051 and 8,436 |
| Square root, chosen as the compromise | Not run; 0.62 on seed 7, against 0.33 before | 8,981 and 8,367 |

On the unused seed 103, `evaluate` then closed 92.5% of the log-loss gap, below the aim of 93%. Before the change,
two other seeds gave 95.5% and 95.3%, and this seed 94.0%. So the change caused the miss: the log loss x 1000 rose from
7.7429 to 7.7478, and the oracle's fell from 7.7110 to 7.7037. It was kept, because it removes a twofold error on plain streams.

On the Handbook's test week, average precision went from 0.677 to 0.673, and ROC AUC from 0.875 to 0.863.

Commit `cde53e8` added a second refit, of the first tree, for streams of a few thousand payments. On these
eleven streams, with seed 7, it moved the overall ratio by at most 0.06. The two refits were later merged, and additive leaves replaced:
see [fraud-patterns.md](fraud-patterns.md).

## Wrong guesses

- **Event time as an ordinary input would find a new pattern.** It did not. The pattern has three
  conditions, and time is a fourth, so no greedy split saw it for two weeks. The time split has to be
  forced at the root.
- **Once found, the pattern would be learned at once.** An attack adds to the probability, and leaves
  multiply it, so the payments that had looked safest stayed low. Hence the additive leaf.
- **More sample for the newest hours would speed detection.** At 100,000 payments a day it changed
  nothing (8,728 without, 8,738 with). It stays because at 40,000/s the last hour would otherwise hold
  about 9 sampled frauds, against about 100 with it. That is arithmetic, not a measurement.

## The model of release 0.4.0

    odds = (exp(base trees) + patterns) * exp(correction trees)

| Part | Content |
|---|---|
| Base trees | A weighted mean of two forests. In the first, of up to 80 trees, each split passes a significance test, which suits a few strong effects. The second is ordinary boosting, which suits many weak ones. The holdout chooses its length, up to 200 trees, and its weight, which is the note `blend_weight` |
| Patterns | Kinds of fraud that began within the sample. Each is a start time, possibly an end time, up to 5 conditions on the caller's features or the merchant, and the odds that it adds. About 10 reported frauds can be enough. A fit finds up to 3, besides blocked ones and those of watched values. The note `pattern_count` tells how many there are |
| Correction trees | Significant effects that remain, such as variation within a pattern |

| Input | Treatment |
|---|---|
| Number or bool | Up to 255 quantile bins; any scale, and int64 exactly |
| String, `merchant_id` | Splits on up to 254 watched or frequent values, and a risk level (observed over expected fraud) for every sampled value |
| Missing value, or a feature added later | Scores as the expectation over its values. A retired feature is dropped at the next fit |
| Event time | Bounds a pattern or a branch to a period. Requests always take the newest branch, so a score does not depend on `event_time` |
| `merchant_volume` (derived) | Payments, with a half-life of 7 days, as a power of 4 |
| `merchant_fraud_rate` (derived) | Reported fraud over that volume, as a power of 2; 0 if none |

Derived features come from merchant tables that are published with each version, and training reads them as they were logged. Version 0 and imported models have no table, so imported history and their payments lack them.
For those rows the learner reconstructs `merchant_fraud_rate` from the sampled frauds that were known at the time; their examples do not change.

Merchants and strings are told apart by a 64-bit hash, so the chance that any two of 12 million collide is 4 in a million. A table takes 8.4 bytes a merchant, and a scorer holds up to three for current payments.

Once the sample is large enough, 20% of its negatives and 10% of its fraud are held out. They set the blend, and correct the overall level for significant overfitting. A candidate is refused as `worse_than_constant` if
its log loss on them is significantly higher than that of a constant score, and as `non_finite_weights` if it has a NaN or an infinity. The gate compares it with what serves.
