# Point-in-time aggregates for imports and replays

## Problem

An old request reads no copy, so every imported row had missing aggregates. A model trained on history then knew none of them.

## Options

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| Where values are computed | In the command, with the copies' `SeriesIndex` and the join's `FraudSpan` | On the copies: they delete old rows, and the result would depend on the order of sending. A sliding window of the command's own: a second definition of each function |
| External sort | A temporary RocksDB, which the product already has | A sorting library: the index and the look-up of each row's values need a store anyway |
| Who may send values | The scope `admin`, over gRPC, for `imported` rows | Any scoring token: a gateway could then replace the counts that detect its fraud |
| Other predictions | A scan of their ids and times, by `all_predictions` | The cluster's earliest and latest times: a repeated import would take its own rows for others. Examples: recent predictions have none |
| Rows with one id | Only the earliest is sent | Sending all: the example could carry another record than the one that was counted |

A recent imported row also skips the live path. Otherwise its values would depend on which rows of its file had arrived.

## Measurements

One run each, on the 872,005 rows of the fraud detection handbook's simulated data, with labels 7 days late. Three nodes and the command shared 4 cores of a heavily loaded VM. A model ran them.
The features were amount, weekend and night, and 18 aggregates over 1, 7 and 30 days: a card's `count`, `mean`, `ratio_to_mean` and `fraud_count`, and a terminal's `count` and `fraud_count`.

`payments import` of the shuffled file took 95 s with a heap of 192 MB. For the 268,119 rows from 2018-07-18 on, its logged values and those of `replay` equal a NumPy computation within 1e-5.
The exceptions are two ratios to a mean of 0, which are rightly missing. A key's values were skipped in 12 cases of equal times, which that computation does not count; the property test covers those.

| `replay`, on those 28 days | Average precision | Mean score over fraud rate | The same with every aggregate missing |
|---|---|---|---|
| Target | 0.75 | | 0.8 to 1.25 |
| Defaults | **0.250** | 0.76 | 1.12 |
| `models resume --real` at each hold, 8 times | **0.738** | 1.93 | 3.65 |

The last column rescored all frauds and a tenth of the other rows with the version that had served each.

**The target is missed.** With the defaults, the gate held every model after version 8, from 05-31 to the end, although the data has a steady 60 to 105 frauds a day in that first month.
Its first reason was `unsupported_move` ("lowers the scores of a large segment"), and later "over 20 times too high", with `feed_changed` at 1.75 and then 3.46 times. On 06-30 the nowcast was 0.0029, and the true rate about 0.009.
So the 1.12 is that of a model with one week of labels, and says little.

The cause is not isolated. A guess: `TrafficMix` measures exposure by scores and chain-links each model on a sample. With aggregates, a few rows hold most of the score, so both are noisy, and the noise looks like a changed feed.
To test it, log `exposurePerScore` by round in this replay, and score the ungated candidates. The learner's handling of absent features changed after these runs.
