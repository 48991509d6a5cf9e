# Feature statistics come from the join

## Problem

A null feature and amounts in cents both changed the scores for days, and no status field or metric named the feature.

## Options

None but the last was built.

| Source | Why not |
|---|---|
| Histograms in the scorers | Work on the scoring path, and state to merge and keep for the retention |
| Hourly histograms in the trainer | It sees a payment only when its first window closes, which can be days later, or never if a feed stops. A query could not start within an hour |
| **Scan the predictions in the join** | Chosen: any period, no new state, and exact for small ones |

A week at 40,000 payments a second cannot be scanned. A sample by id would still read every block, so a large period is sampled by time: the start of each of 64 parts, narrowed until it has few enough rows, and weighted.
A change within a part is therefore dated to within 1/64 of the period. This path has a unit test with uneven traffic, and was not run on a cluster at that rate.

## Warnings

The index against the week before is always high for the hour of the day or a weekend flag. So a warning also needs a difference from the same hours a week earlier.
Missing values have their own warning, and drift is judged on the present ones, so that an added feature gets none. With 500 payments and 10 bins, chance gives an index of about 0.02.

## The constants in release 0.4

The index's bins are missing, the reference week's deciles, and each value with a share of 2%.
A period of up to 64 million / (features + 32) payments is read whole, and its missing shares are exact. Of a larger one, the start of each of 64 equal parts is read. Values are binned from a sample of up to 16,384 rows.

The trainer checks the last hour, or up to 32 hours until it has 500 payments. On a cluster younger than a week, the second reference is the same hours of [its earliest day](../bugs/0.4.1/J19-outage-becomes-its-own-reference.md).
An aggregate's limit [rises with the size of its keys](../bugs/0.4.1/workflow-3-large-merchant-drifts.md).
