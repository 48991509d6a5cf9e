# The quality report

## Problem

An export cannot show a model's precision. Recent labels are incomplete, and declined payments have none. A tester, which is a model, computed 0.057 from an export where the truth was 0.123.
A prototype showed that one delay curve is not enough either: a better challenger whose extra fraud is reported slowly showed no gain at all.

## The estimator

Release 0.4.1 replaced the strata's pooling, the fit of the weights and the correction of closed days: see [workflow-1](../bugs/0.4.1/workflow-1-intervals-miss-recent-payments.md),
[estimate-1](../bugs/0.4.1/estimate-1-delay-depends-on-the-risk.md) and [quality-3](../bugs/0.4.1/quality-3-closed-days-bias-the-fraud-rate.md). This section and the next describe 0.4.0.

A reported fraud gets a pseudo-label, its maturity weight over its chance of approval. Every figure is a sum of `coefficient * label`, or a smooth function of such sums.

| Question | Options | Choice |
|---|---|---|
| Where do delays come from? | The gate's count table; mature frauds only, as in the prototype; all older frauds | All older frauds, from the same sample. The count table has no scores, and lives on the trainer. Mature frauds alone leave a cluster without a report for 60 days |
| One weight for a period, or one for each age? | One weight treats a month's final labels like yesterday's. The inverse of each age's share has no finite variance near age 0 | Strata of ages with a ratio of 1.5, fitted from the oldest on. The youngest are pooled until they have 15% of their labels |
| Variance | A formula for each figure; a bootstrap with refits; a linearised wild bootstrap | The last: 128 deviations for each fraud, carried through the chain of fits. Any sum or paired difference then has its variance |
| Ages that no fraud has reached | Null; the prior | The prior, with a note, and the hull of the intervals for 0, 1 and 3 times its late labels |
| A source that lags | End all ages at the lowest watermark; shift that source's labels | Shift, for old frauds as for new ones. The lowest watermark would let one weekly file, or an unused source, hide a week |
| Unmeasured payments | Bounds that allow any label; leave them out | Leave them out. With a few percent of other declines, bounds on recall are empty of information. A threshold is null if they hold most of its expected fraud |

The weights first depended on the models' scores, and now depend on features; `check-of-reports.md` says why. Otherwise only the chosen options were built. These steps were measured with the scores, on seeds 0 to 59 with 20,000 payments a day:

| Step | Result |
|---|---|
| An intercept for each segment | A segment's log loss gain was 0.0024 for a true 0.0045, with 58% coverage. Delays depend on the scores differently in each segment |
| Each segment's own slopes | 0.0052, and 93% |
| Half of an unseen fraud in each interval, of the period's typical size | The challenger's average precision had 83% to 93% coverage. Taking the size from the reported frauds' third moment too gave 87% to 92%, and every miss but one was too low: the rare slow fraud at the top of the ranking is absent from exactly the samples that need it |
| That size from each payment's own fitted weight | The gain in average precision had intervals of 0.29 for an error of 0.021. A term that occurs in one sample of a thousand dominated the third moment |
| The size limited to one predicted standard deviation | 0.13. On seeds 1000 to 1199 with 8,000 payments a day, the served model's average precision still had 88.5%, all misses too low |
| Its upper limit on a logarithmic scale | [The table below](#coverage-and-cost), on seeds that no step had used |

On a cluster of 8 days, the log loss gain had 46% coverage: it was 0.0002 for a true 0.0046, since no chargeback had arrived. No data shows which model the late labels favor, so gains are null while the prior supplies over a third of the labels.

The prior's scenarios scale all late labels alike, so they left recall as it was: at a decline rate of 10% it was 0.512 for a true 0.454, with 72% coverage after 8 days and 87.5% after 30 (200 seeds).
A null would have hidden the report's main figure from every new cluster, and the refusal of an inverted model reads it. So each limit now mixes in the prior's share of labels, with 3 times or a third of its odds; that needs no further fit.
On 200 other seeds the coverage is 100% and 99.5%, and the width rose from 0.16 to 0.36 and from 0.15 to 0.23. The simulation's own odds ratio is about 0.6, so the factor is cautious; it was not tuned.
The 88% of declines without a policy was from few estimates: 200 seeds without any change gave 38 of 41, and 96.5% or more where every seed has a figure.

The browser test found a log loss interval of 10^22. One slow fraud with outlying scores has no finite weight at younger ages, and each stratum moved the slopes further. A weight is now at most 30 times its stratum's mean.

The simulator and the estimator have one author, and the delays are assumptions. A change of a source's delays within the period was not simulated.

## Closed days

A source that is closed at weekends was thought to lower only a period that ends on one. It also raised every other period, since older frauds' delays include their waits and a weekday has no backlog.
The table has the fraud rate of the last 7 days over the truth, for each weekday on which they end, with 1,250 frauds a day and exponential delays of 2 days.

| Option | Result |
|---|---|
| Ignore the calendar | 0.52 to 1.18 |
| Treat the closed days as that source's lag | 1.18 at the end of Monday, in a smaller run with a fixed delay. It changes no open day |
| That, less the mean wait for an open day | Chosen: 0.94 to 1.00. With a fixed delay of one day, which is the worst case for a correction of the mean, 0.79 on one weekday |
| Censor each older fraud only at its own weekday | Exact, but a stratum of one day would keep a seventh of its references, and holidays would need more. Not built |

The intervals do not include the remaining bias.

## The sample

The trainer's scan keeps every fraud and 1/16 of the rest, so its work grows with the period. It also omits payments that have no example yet, and knows labels only by window.
The report has its own scan. Each partition counts the rows of the overlapping blocks from their extents, and then reads blocks at regular intervals of rows. So the reader needs no count, and each row carries its weight.
Regular intervals keep the sum of the weights within a block for each partition; a random choice of 2,000 blocks would be 2% off. The intervals treat the sampled rows as independent, which understates the error of a burst that fills single blocks.

With a model of 500 trees, half of the stack samples of a 20 s report were in scoring single records, so records are now scored in batches of 64. Reports took 19.6 to 21.6 s before, and 13.3 to 29.9 s after, on a VM
whose host took a varying share of the CPU. The two were not timed alternately, so the gain is not established. Three of the five latency runs [below](#coverage-and-cost) are from before that change.

## Coverage and cost

The first seven simulations have 2.3% fraud, of which a tenth more is reversed, and declines from a score of 0.2. The challenger is better at fraud that is reported after weeks.
Unless it says otherwise, there are 8,000 payments a day, 90 days of history and 5% exploration, and the period is 1 to 8 days old. The others are `ChangingCohort`'s: a change and its age in days, the delays, the period's days and the explored share.

Each has 200 seeds, which were chosen after the last change, and up to 54 figures of two models and a segment, from the highest 0.5% of the scores on. The estimator of 0.4.0 ran on 14 of them, for lack of time.
On those without a change, as many figures are null as before.

| Scenario | Coverage before: lowest figure, mean | Now | Null figures now | Median width, over that before |
|---|---|---|---|---|
| 1,000 payments a day | 97%, 99.2% | 93.5%, 99.0% | 2% | 1.03 |
| 1 to 8 days old, 5% explored | 93.5%, 98.4% | 95.5%, 98.7% | 0% | 0.98 |
| A cluster of 8 days | 99%, 99.9% | 98.5%, 99.9% | 7% | 0.98 |
| A cluster of 30 days |  | 97%, 99.5% | 0% |  |
| The last 30 days, sampled |  | 95.5%, 98.1% | 0% |  |
| 1% explored | 96.5%, 99.3% | 97%, 99.5% | 1% | 0.96 |
| Declines without a policy | 93.5%, 97.5% | 95.5%, 97.8% | 30% | 1.03 |
| `NONE 0 BY_MERCHANT 21 1.0` |  | 93.5%, 98.6% | 0% |  |
| `NONE 0 CHARGEBACKS 30 1.0` | 96.5%, 98.2% | 92.5%, 97.3% | 0% | 1.88 |
| `NONE 0 CLOSED_WEEKEND 7 1.0` | 37.5%, 85.6% | 97.5%, 99.7% | 0% | 1.41 |
| `NONE 0 INTERACTION 14 1.0` | 85.5%, 98.3% | 92.5%, 98.4% | 0% | 2.66 |
| `NONE 0 ONE_WEEK 30 1.0` |  | 95%, 98.3% | 0% |  |
| `NONE 0 QUICK_ABRUPT 21 1.0` | 76.5%, 94.4% | 92.5%, 98.0% | 0% | 1.64 |
| `NONE 0 QUICK_GRADUAL 21 1.0` | 94.5%, 99.2% | 97%, 99.5% | 0% | 1.10 |
| `NONE 0 QUICK_RISK 21 0.1` |  | 94%, 97.9% | 0% |  |
| `NONE 0 QUICK_RISK 21 1.0` |  | 95.5%, 99.2% | 0% |  |
| `NONE 0 SLOW_RISK 21 1.0` |  | 97%, 99.2% | 0% |  |
| `NONE 0 SLOW_RISK 5 1.0` |  | 96.5%, 99.4% | 0% |  |
| `NONE 0 WEEKLY_FILE 14 1.0` |  | 92.5%, 98.2% | 0% |  |
| `ATTACK 10 CHARGEBACKS 30 1.0` |  | 90.5%, 95.9% | 0% |  |
| `ATTACK 3 THREE_SOURCES 30 1.0` |  | 95%, 98.1% | 0% |  |
| `BETTER_MODEL 3 THREE_SOURCES 30 1.0` |  | 98%, 99.3% | 0% |  |
| `BETTER_MODEL 5 CHARGEBACKS 30 1.0` | 0%, 71.0% | 92.5%, 98.1% | 22% | 1.99 |
| `FIRST_MODEL 10 CHARGEBACKS 30 1.0` |  | 92.5%, 97.0% | 0% |  |
| `FIRST_MODEL 7 ONE_WEEK 30 1.0` | 0%, 57.0% | 96%, 98.2% | 52% | 1.34 |
| `NEW_MERCHANT 10 CHARGEBACKS 30 1.0` | 0%, 57.4% | 92%, 96.8% | 0% | 2.22 |
| `NEW_MERCHANT 3 THREE_SOURCES 30 1.0` | 89%, 96.5% | 95.5%, 98.4% | 0% | 1.13 |
| `NEW_MERCHANT 4 QUICK_RISK 30 1.0` |  | 96.5%, 99.3% | 0% |  |
| `NEW_MERCHANT 5 CHARGEBACKS 30 1.0` |  | 97.5%, 99.7% | 50% |  |
| `RANDOM_MODEL 6 CHARGEBACKS 21 1.0` |  | 91.5%, 98.4% | 0% |  |
| `RANDOM_MODEL 6 ONE_WEEK 21 1.0` |  | 94%, 98.8% | 0% |  |

The price is the width: where all labels are slow, it has about doubled. The likely cause is that a pool of young payments now needs as little as 2% of its labels instead of 15%, which gives its frauds higher weights.

```sh
bin/mvn -q -pl :labeljoin-model -am test-compile
"$(bin/find-jdk)/bin/java" -cp platform/core/target/classes:pipeline/model/target/classes:pipeline/model/target/test-classes labeljoin.learning.quality.CoverageRun 20000 200
```

A scorer computes one report at a time, on one background thread. A further call waits up to 30 s, and then gets 503. With 40 features, the joiners read blocks of at most 8 million rows of the period and 4 million earlier ones.
Of those, the scorer keeps up to 25,000 frauds each, and about 250,000 other payments of the period. More features lower the limits on rows. A smaller period is read whole.

Three nodes with 1 GiB heaps shared 3 vCPUs of a busy VM, and held 12.6 million imported payments of 40 features. The period was a month of 9 million, which is above the limit.

| Measured | Result |
|---|---|
| `labeljoin quality --from TIME` | 6.7 and 11.2 s |
| With `--model served`, a `--model` of 500 trees, `--by` and `--amount-feature` | 13.3 and 20.0 s, and 29.9 s just after a restart |
| p99 of one connection's `/v1/score` calls to that scorer, in five such reports | 6 to 15 ms, against 4 to 19 ms just before. The slowest call took 32 to 64 ms, against 6 to 37 ms |

A month of 100 million payments was not loaded. It reads about as many rows, and only its list of blocks is longer. Blocks in cold storage were not measured. These runs predate the delay fit on features.
