# The learner of release 0.3.0, measured

These runs were on a shared 32-core VM, with seeds that were not used for tuning. Traffic and labels are simulated, except in the outside tables.
The costs of a score and of a change, and the section on 12 million merchants, date from earlier releases.

## Runs

### Against other methods

`bin/labeljoin evaluate` (about an hour of CPU, with `LABELJOIN_JAVA_OPTIONS=-Xmx16g`) plays 180 days of 200,000 payments, with
0.1% fraud and 12-hour rounds, through the learner and an in-memory join. Steady state is days 80 to 110, a new
pattern starts on day 110, and log loss covers days 80 to 180. All methods share one model.

| Method                       | Predicted / true | Hot merchant | Slowest labels | First 10 days of pattern | Log loss x 1000 | Gap closed | Days to half recall |
|------------------------------|-----------------:|-------------:|---------------:|-------------------------:|----------------:|-----------:|--------------------:|
| labeljoin                    |            1.038 |        0.991 |          1.038 |                    0.998 |          7.6036 |      95.0% |                1.50 |
| oracle, instant labels       |            1.013 |        0.977 |          1.016 |                    1.001 |          7.5780 |     100.0% |                1.00 |
| 1-day window alone           |            0.455 |        0.437 |          0.142 |                    0.441 |          8.0926 |       0.0% |                2.00 |
| mature labels alone          |            0.987 |        0.982 |          0.990 |                    0.667 |          8.9096 |    -158.8% |               61.50 |
| fake-negative weighting      |            1.488 |        1.446 |          1.445 |                    1.243 |          7.8011 |      56.6% |                1.50 |

| | Target | Default seed, 101 | `--seed 102` | `--seed 103` |
|---|---|---:|---:|---:|
| Predicted / true rate, steady state | 0.95 to 1.05 | 1.038 | 1.016 | 1.003 |
| For the hot merchant | 0.90 to 1.10 | 0.991 | 1.000 | 1.004 |
| For the slowest labels | 0.90 to 1.10 | 1.038 | 1.015 | 1.001 |
| Worst day through a threefold surge | 0.85 to 1.15 | 1.062 | 1.048 | 0.919 |
| Worst day through a paused partition | 0.85 to 1.15 | 1.086 | 0.939 | 0.960 |
| Log-loss gap closed, 1-day window to oracle | at least 0.93 | 0.950 | 0.953 | 0.952 |
| Remaining gap / that of fake-negative weighting | at most 0.5 | 0.115 | 0.117 | 0.110 |
| Time to half recall, mature labels / labeljoin | at least 10 | 41.000 | 41.000 | 41.333 |

The lead over fake-negative weighting is smaller with whole-day rounds; the [journal](../decisions/delay-correction.md) has that, and the designs that lost.

![Predicted over true fraud rate by day](../../docs/images/learning-fraud-rate.svg)
![Recall of the new pattern by day](../../docs/images/learning-recall.svg)

### Disturbances

The in-memory figures are ranges over seeds 201 to 203 of `evaluate --disturbances` and `evaluate --volume`, without the gate. The cluster's are from
`python3 -m checks --seed N local cold-start slow-reversals blocked-attack` with seeds 701 to 703, on three nodes and other streams.

| | In memory | On a cluster |
|---|---|---|
| Predicted / true from day 2 of an empty cluster, with a correct prior | 0.92 to 1.17 | 0.89 to 1.08 |
| From 40 days after issuers begin to report more, and four times sooner | 1.01 to 1.05 | |
| From 40 days after they begin to report four times later | 0.90 to 1.01 | |
| In a segment where half of the reports are reversed after 30 to 75 days, days 90 to 120 | 0.98 to 1.08 | 1.01 to 1.09 |
| Share of an attack with 40% fraud that scores at most 0.15, in any two days from its fifth or sixth | 6 to 15% | 0 to 18% |
| That share in its segment, 50 days after its end | 98 to 100% | 100% |
| At 40,000/s, share of an attack of 1,000 frauds a day on one prefix that is caught after 6 hours of labels, at a threshold that declines 0.1% of other payments | 100% | |
| The same attack among 500 payments a second, in its fourth to sixth hour | | 100% |

The last row is from `HighVolumeLoad`, in the tests of `evaluation`: 14.4 million payments on each of those seeds, at speed 120. The same hours at 40,000/s have over a billion, and were not run on a cluster.

`bin/labeljoin demo --seed 202 --seconds 140 --rate 3000 --disturbances` has a new pattern, a killed node, a surge and a paused partition. Predicted over true was 0.87 in
the pattern's first ten days, and 0.93 to 1.00 in the other periods.

### Ranking

Average precision of `bin/labeljoin replay` on three nodes, one run each unless a range is given; each cluster draws another holdout. LightGBM has 200 trees, rate 0.05 and L2 10, and is refitted before each batch on the same labels.
[`ranking_baseline.py`](../../dev/benchmarks/ranking_baseline.py) runs it, and generates the last three tables. The four outside tables were also used for tuning.

| Table | Label delay, batch, start of the test | labeljoin | LightGBM |
|---|---|---:|---:|
| Simulated transactions of Le Borgne, Siblini, Lebichot and Bontempi, *Reproducible Machine Learning for Credit Card Fraud Detection* (2022) | 7d, 1d, 2018-08-08 | 0.762 | 0.757 |
| A 20% sample of the real transactions of ULB and Worldline (Dal Pozzolo, Caelen, Johnson and Bontempi, 2015); only 45 test frauds | 1h, 1h, second day | 0.801 | 0.785 |
| Bank Marketing (Moro, Cortez and Rita, 2014), shuffled over 30 days | 1d, 1d, day 15 | 0.654 | 0.652 |
| The vehicle insurance claims known as `fraud_oracle.csv`, likewise | 1d, 1d, day 15 | 0.223, the mean of five from 0.219 to 0.231 | 0.227 |
| `--generate interactions --seed 11` | 1d, 3d, day 21 | 0.203 | 0.175 |
| `--generate zipf --seed 12`, with a string of 5,000 values that matters | The same | 0.231 | 0.213 |
| `--generate uniform --seed 13`, likewise | The same | 0.167 | 0.127 |

### Cost

`bin/labeljoin evaluate --cost`, CPU time with 40 features, in one run:

| | |
|---|---|
| Score, without allocation | 0.9 µs for an artifact of 16 KB. A blended model has up to 200 more trees, and 330 KB |
| Apply one change | 1.4 µs. With five windows that is about 0.4 µs per authorization at 1/16, and 0.1 µs at 1/64 |
| Fit and tables | 0.5 s without a blend. With one, other runs took 2 to 3 s, and 15 s for the largest sample |
| Table of 12 million merchants | 52 MB, loaded in 3 ms; 0.4 µs to look up a merchant that is not in the CPU's cache |

### 12 million merchants

On an 8-core AMD EPYC VM:

| | |
|---|---|
| Base table, and a full overlay | 52.1 MB and 0.3 MB |
| A scorer's tables, computed for the worst case of 3 base tables and 130 versions | 195 MB. At the default interval, 2 base tables and 6 versions take 106 MB |
| Learner | 246 MB of heap; rebuilding the base table takes about 4 s of CPU |
| Checkpoint | 230 MB; 3.3 s of CPU to write and 2.1 s to restore, which lengthens a trainer's failover |

## Repeated for release 0.3.1

These runs were on d3446f72, on five cores of a shared VM. The later fixes of the learner change only fits with a retired feature, which these runs do not have.

`bin/labeljoin evaluate` met every target with its default seed. The worst days were 1.060 through the surge and 1.092 through the paused partition. The plots above are of this run.

| Method                       | Predicted / true | Hot merchant | Slowest labels | First 10 days of pattern | Log loss x 1000 | Gap closed | Days to half recall |
|------------------------------|-----------------:|-------------:|---------------:|-------------------------:|----------------:|-----------:|--------------------:|
| labeljoin                    |            1.040 |        0.992 |          1.041 |                    1.026 |          7.6038 |      94.9% |                1.50 |
| oracle, instant labels       |            1.019 |        0.976 |          1.022 |                    1.018 |          7.5783 |     100.0% |                1.00 |
| 1-day window alone           |            0.457 |        0.439 |          0.141 |                    0.452 |          8.0831 |       0.0% |                2.00 |
| mature labels alone          |            1.027 |        1.023 |          1.030 |                    0.701 |          8.9110 |    -164.0% |               62.00 |
| fake-negative weighting      |            1.559 |        1.525 |          1.514 |                    1.282 |          7.8197 |      52.2% |                1.50 |

`bin/labeljoin evaluate --disturbances --seed N` met every target with seeds 201 to 203. The rows are those of [the table above](#disturbances).

| | Target | 0.3.0 | 0.3.1 |
|---|---|---|---|
| Empty cluster | 0.80 to 1.25 | 0.92 to 1.17 | 0.92 to 1.17 |
| Issuers report more, and sooner | 0.80 to 1.25 | 1.01 to 1.05 | 1.01 to 1.05 |
| Issuers report later | 0.80 to 1.25 | 0.90 to 1.01 | 0.91 to 1.02 |
| Slow reversals | 0.80 to 1.25 | 0.98 to 1.08 | 0.97 to 1.09 |
| Approved share of a blocked attack | At most 25% | 6 to 15% | 4 to 15% |
| That share 50 days after its end | At least 90% | 98 to 100% | 98 to 100% |

The average precision is that of `bin/labeljoin replay` on three nodes, with the delays, batches and test periods of [the table above](#ranking). LightGBM and the generated tables were not run again.

| Table | 0.3.0 | 0.3.1 | LightGBM |
|---|---:|---:|---:|
| Le Borgne and others, with the terminal as the merchant and without the customer's id | 0.762 | 0.757 | 0.757 |
| ULB and Worldline; only 45 test frauds | 0.801 | 0.819 | 0.785 |
| Bank Marketing | 0.654 | 0.652 | 0.652 |
| Vehicle insurance claims, the mean of five runs | 0.223 | 0.225, from 0.222 to 0.227 | 0.227 |

With the learner of release 0.4, one run each on three nodes gave 0.796 for ULB, 0.652 for Bank Marketing and 0.223 for the claims. The handbook's own features gave 0.761, for the ungated learner in memory.
LightGBM, run again, had 0.785, 0.652, 0.226 and 0.757.

## The parameters in these runs

### Training sample

The learner keeps about 16,000 flagged rows and 48,000 negatives, fewer if records are large. Both grow by that much for each 500,000 payments and each minute
of wall time in `training.interval`, up to six times. The records then take at most 128 MiB, and a checkpoint needs several times that in heap. The sample prefers recent rows,
negatives that were scored high and frauds that were scored low. Inclusion probabilities are known, and the fit corrects for them. Rows older than `retention` are dropped.

Counters over all changes find the string values and merchants with over 16 times the mean fraud rate. The 64 with the most fraud are *watched*: the sample keeps about 100 rows a day
of each class for them, however rare they are. When the sample holds under 1 in 64 payments, up to 8 of them become patterns.

The join sends every flagged prediction. Of the others it sends all until about 770,000 recent ones have
been seen, then fewer: 1/16 at 40,000/s, and 1/64 from 128,000/s.

Fits are limited, by a count of their work, to about 35% of a core while every row is read, and 6% after that. On the wall clock every round
has a fit. On a fast clock some rounds change only the merchant tables; the note `fit_time` tells.
A round without new payments is exempt from that limit, so the last label before a pause is always fitted.

### Holdout

The trees are not fitted to 20% of the negatives and 10% of the fraud, once the sample has 2,000 and 200
of them. Those rows set the overall level and the blend, and can refuse a candidate before it reaches the [gate](../../docs/gate.md).

| Refusal | Condition |
|---|---|
| `non_finite_weights` | Any weight is NaN or infinite |
| `worse_than_serving` | On the recent held-out rows, log loss is higher than the last accepted model's by 2%, 3 standard errors and 7 nats |

Each row is scored at its own time, so a model that has learned a real attack passes. After 8 refusals
in a row a candidate also passes if it is significantly better on the newest rows ([K22](../bugs/0.3.1/K22-worse-candidate-accepted.md)).

### Merchant tables

Derived features are missing in version 0. Training reads them as logged. They come
from a base table, rebuilt between hourly and daily as it grows, and an overlay of up to 65,536
merchants with new fraud, rebuilt every round. A scorer needs at most three base tables at a time.
