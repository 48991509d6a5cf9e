# The quality report

## Problem

An export cannot show a model's precision. Recent labels are incomplete, and declined payments have none. A tester, which is a model, computed 0.057 from an export where the truth was 0.123.
A prototype showed that one delay curve is not enough either: a better challenger whose extra fraud is reported slowly showed no gain at all.

## The estimator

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
| Its upper limit on a logarithmic scale | The table in `docs/quality.md`, on seeds that no step had used |

On a cluster of 8 days, the log loss gain had 46% coverage: it was 0.0002 for a true 0.0046, since no chargeback had arrived. No data shows which model the late labels favor, so gains are null while the prior supplies over a third of the labels.
Scenarios that tilt the late labels along each model's score would also widen the interval of recall, at a further fit each. They were not built.

The browser test found a log loss interval of 10^22. One slow fraud with outlying scores has no finite weight at younger ages, and each stratum moved the slopes further. A weight is now at most 30 times its stratum's mean.

The simulator and the estimator have one author, and the delays are assumptions. A change of a source's delays within the period was not simulated.

## The sample

The trainer's scan keeps every fraud and 1/16 of the rest, so its work grows with the period. It also omits payments that have no example yet, and knows labels only by window.
The report has its own scan. Each partition counts the rows of the overlapping blocks from their extents, and then reads blocks at regular intervals of rows. So the reader needs no count, and each row carries its weight.
Regular intervals keep `payment_count` within a block for each partition; a random choice of 2,000 blocks would be 2% off. The intervals treat the sampled rows as independent, which understates the error of a burst that fills single blocks.

With a model of 500 trees, half of the stack samples of a 20 s report were in scoring single records, so records are now scored in batches of 64. Reports took 19.6 to 21.6 s before, and 13.3 to 29.9 s after, on a VM
whose host took a varying share of the CPU. The two were not timed alternately, so the gain is not established. Three of the five latency runs in `docs/quality.md` are from before that change.
