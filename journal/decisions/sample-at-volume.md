# The sample at 40,000 payments a second

## Problem

The sample held 16,000 frauds of 3.5 million a day. An attack of 1,000 frauds a day on one card prefix was not learned in three days. And with 120,000
frauds, a fixed sample leaves most of the information unused.

## Options

The measure is the share of the attack above a threshold that declines 0.1% of the other payments, every 30 minutes for 6 hours. The one window shows 15% of the
fraud. In memory, on tuning seeds.

| | Result |
|---|---|
| A larger sample that prefers frauds with a low score, alone | Not run. It keeps about one negative in 20,000, and the prefix has 1,000 in 6 hours, so its rate cannot be estimated |
| Also counters for each string value, and a floor on the sampling of the riskiest 64 | 0.24 to 1.00 at 6 hours on four seeds, and swinging between 0 and 1 before |
| **Also an additive pattern for each such value** | 1.00 from 1.5 or 2 hours on, on three seeds |

The wrong guess was that the trees would do the rest once the rows were there. They multiply, so the prefix's safest payments stayed below the threshold. The
search for patterns could not help: it compares with the region's rows before the attack, and none was sampled.

A value is compared with the mean fraud rate, and not with its served scores. Otherwise it would be dropped as soon as it had been learned.

## Size

3 million generated payments with 4% fraud: average precision was 0.362 with the base sample, 0.379 with six times that, and 0.360 for LightGBM on all rows. The
fit took 1.5 and 15 s of CPU. The limit is a factor of 6 because a checkpoint is encoded in memory; the state was 103 MB with three features.

## The merchant counter

A merchant's volume is a float32. An addition of 16 was lost once the sum passed 2^28, after two days at 6,000 payments a second, while the fraud count went on. Doubles would
add 100 MB for 12 million merchants, and a sum per round still fails with short rounds. Rounding up or down at random, by the prediction's hash, is unbiased at
any size and changes no format.
