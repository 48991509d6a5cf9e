# One old payment halved a young cluster's scores (training-3)

Found by an independent tester, which is a model. One labelled payment from 60 days before the traffic gave a ratio of 0.54.

**Cause.** The estimate of an open step took ages to be uniform from the oldest row to the newest. `ReversalBursts` assumed the same. By reading, one closed row also weighed half as much as the prior.

**Fix.** Ages are quantiles of the sampled payments, the median period is weighted by payments, and the prior fills a step's history up to 20 frauds. The script gives 0.95.

**Test.** `ColdStartTest`. The change to `ReversalBursts` has none of its own.

**Cost.** A step's first 20 closed frauds move it more slowly.
