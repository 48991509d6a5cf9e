# Point-in-time aggregates for imports and replays

**In release 0.4.** The command computes the values, with its own merge sort. RocksDB, which the first tables name, is gone: see [Speed](#speed) and [aggregates-storage.md](aggregates-storage.md).

## Problem

An old request reads no copy, so every imported row had missing aggregates. A model trained on history then knew none of them.

## Options

| Question | Chosen | Rejected, by reasoning alone |
|---|---|---|
| Where values are computed | In the command, with the copies' `SeriesIndex` and the join's `FraudSpan` | On the copies: they delete old rows, and the result would depend on the order of sending. A sliding window of the command's own: a second definition of each function |
| External sort, at first | A temporary RocksDB, which the product already has | A sorting library: the index and the look-up of each row's values need a store anyway |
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

Those two runs had a gate that held every model after version 8, on a [false finding](gate-nowcast.md). The level's error was the gate's too: the ungated learner, played in memory on the same rows, had 0.762, a ratio of 1.02, and 1.05 without aggregates.

| Later runs with the defaults, one each | Average precision | Mean score over fraud rate | The same with every aggregate and merchant feature missing |
|---|---|---|---|
| With the gate's fix | 0.755 | 0.98 | 1.07 |
| And a later pause of the blend | **0.762** | 1.02 | 1.13 |

The last column rescored all frauds and a fortieth of the other rows. Both runs were scored by 84 versions, and the second also had further changes of the gate.

**The blend's pause.** In memory, weekly fits had 0.764 and 0.766 on two holdouts, and daily ones only 0.759 and 0.757. The holdout's choice of the blend's weight is noisy, and on a fast clock one weight of 0 paused the blend for 12 fits.
Weekly fits without a blend have 0.750 and 0.747. The pause now needs two such fits in a row, which gave 0.759 and 0.761 with daily fits. Deleting it was not tried, since every fit of a fast clock would cost several times as much.
Weekly fits were also worse without patterns (0.762, 0.760), correction trees (0.763, 0.762) or the merchants' risk levels (0.751, 0.748), and with untested trees alone (0.754, 0.759).

**The first weeks.** In weeks 2 to 7 the weekly ratio was 0.75 to 0.88, and the ungated learner was as low. A guess, not tested: the file starts with empty windows, so the 30-day values still grow while the learner's rows are a week old.

## Speed

The three sorts went through RocksDB on one thread, and each row then looked up its values. `ExternalSorter` is now a merge sort in one temporary file, whose 256 partitions are merged and evaluated in parallel.
The values are sorted by row and merged into the last pass, so no row is looked up.

A model ran `import_rate.py --aggregates`: 4 million rows with 48 aggregates, a million cards and Zipf-distributed merchants. The command and three nodes shared 4 vCPUs of a loaded VM. One run each, in µs a row.

| | Rows a second | Threads that compute the values | Whole command | Nodes |
|---|---|---|---|---|
| The new sorter, with the index on RocksDB | 20,000 | 41.7, and RocksDB 7.6 | 77 | 115 |
| With the index's new store | 49,000 | 17.7 | 43 | 34 |
| Keys of up to 256 rows evaluated without the index. A heap of 320 MB, for a file of 406 MB | 46,000 | 9.9 | 45, with 12 of the collector | 36 |

On the first 300,000 rows, where start-up dominates, 4ee20148 took 36.3 s and this version 16.3 s.

The temporary files peaked at 435 bytes a row. A heap of 256 MB was too small for this file, whose row groups have 100 MB and whose 47 columns have pages of 1 MB.
The direct evaluation first counted no fraud, which the property test showed, so a key with a fraud still uses the index.

**What stands in the way:** the nodes, which log and join 48 further columns and store each row in three copies; the file's third pass; and a hot key, whose rows one thread evaluates.

## The rules of release 0.4.1

| Situation | Result |
|---|---|
| A row's window contains a prediction of the cluster that is not in the file, under any key | That value is missing. So import all history as one file, before the cluster serves |
| The file starts less than a window before a row | The value covers the file alone, as on a new cluster |
| A row is imported again, in a file that gives it other values | Its examples keep the first values, by rule 3 |
| A label has only a date | It counts from the end of that day, as it does live |
| Rows share an id within `dedupe_window` | The earliest is sent and counted, with the labels of all |
| A label or reversal comes from `labels import` or a feed, or belongs to a payment that is not in the file | It counts for later live payments, but not in the file's `fraud_count` |
| An aggregate's key or `feature` is retired | It is missing in every row |
