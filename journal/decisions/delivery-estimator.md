# How far a frontier may pass a lagging feed

## Problem

With watermarks alone, one paused partition stops all five windows, although a partition of
confirmations that arrive within hours is irrelevant to the 60-day window for weeks. An estimate may
pass it, but must hold for the true share.

## Options

All on `DeliveryEstimatorTest`: six faults of 12 days, threshold 0.98, the true share from 1,000,000
other payments. The lag is that of the 30-day window after 12 days of a paused chargeback partition.

| Bound on the missing share | Lowest true share | Faults below 0.98 | Lag |
|---|---|---|---|
| Watermarks alone (by construction) | 1 | 0 | 12 days |
| Pooled share, no margin | 0.9771 | 2 of 6 | 4.5 days |
| 99% upper bound of every cohort | 0.9959 in the two faults that finished; the other four failed the test's check for needless holds | | 12 days |
| **99% upper bound of the pooled share, and the lower bound of every cohort** | 0.9820 | 0 | 5.4 days |

The margin costs 0.9 days of lag there and removes both violations. An upper bound for each of twelve
cohorts gains nothing over watermarks in that case, since each holds too few events. The cohorts'
lower bounds cover a feed that carried a burst (`DeliveryPlannerTest`).

## Other decisions

- The estimate is used only while a feed lags. Otherwise it would emit every example slightly early,
  for revisions that gain nothing.
- Lag was first measured against the cluster clock. Feeds that load history together then all lagged,
  and frontiers ran ahead of the load. It is now measured against the highest watermark.
- Reversals and declines can be too rare for any bound, which would make rule 9 useless on most
  clusters. They hold a frontier only from the first past event that would be missing. With a handful
  of such events in all, that can overestimate their completeness.

## Frontiers through a fault

`DeliveryEstimatorTest` runs the planner on the traffic generator with 8 partitions per source, 4,000
payments a day, 4% fraud and a threshold of 0.98. One partition has a fault from day 75 to day 87;
partition 0 holds the hot merchant. The true share comes from 1,000,000 other payments.

| Fault | Lowest true share at any frontier | Frontier lag on day 87, in days: 1h | 1d | 7d | 30d | 60d |
|---|---|---|---|---|---|---|
| customer 0 paused | 0.984 | 12.0 | 11.4 | 5.4 | 0 | 0 |
| customer 5 paused | 0.984 | 12.0 | 11.2 | 5.1 | 0 | 0 |
| issuer 0 paused | 0.985 | 0 | 11.8 | 8.9 | 0 | 0 |
| chargeback 0 paused | 0.982 | 0 | 0 | 10.3 | 5.4 | 0 |
| issuer 5 at a quarter of the speed | 0.984 | 0 | 8.5 | 5.3 | 0 | 0 |
| customer 0 replaying from its start | 0.983 | 0.3 | 0 | 0 | 0 | 0 |

## The parameters of release 0.3.0

For predictions at time T, a feed with watermark w may lack the events whose delay exceeds w − T.
The controller computes which share of the window's past events had such a feed and delay. That is
the missing share of the newest predictions; older ones lack less. The frontier is the highest T at
which an upper bound of that share is at most 1 − `completeness_threshold`, for `fraud` events and
for the others separately.

| Element | Choice |
|---|---|
| Events | Those that changed the window's label or weight. Redeliveries and plain confirmations do not count |
| History | Only predictions whose window every counted watermark has passed. Up to 12 cohorts by event time; older ones are forgotten once the newer span 30 days and 5,000 fraud events |
| Delays | 81 bins per window: steps of 19% up to W/4, then of W/32. A delay counts as its bin's upper end |
| Bound | The higher of the pooled share's 99% Wilson bound, and the highest share that any one cohort shows significantly. The second covers a feed that carried a past burst |
| Too little history | With fewer fraud events than the bound needs (266 at 0.98), or a feed that never sent a watermark, only watermarks count |
| Other events | They are often too rare for a bound, so they hold a frontier only from the first past one that would be missing |

The history is about 200 KB for 24 feeds and five windows, and does not grow with time. The
controller saves it to the archive every 10 s, and a successor reads the cuts since then again.

The estimate assumes that each feed's share and delays stay as they were. An attack that begins
during a pause, on the paused partition's merchants, is missing to a larger degree than estimated.

## Additions of release 0.4.0

- A feed lags once its watermark is `training.interval` (and at least 1 s of wall time) behind the highest, or once all watermarks have stood still for that long. Each
  window then advances as far as the estimate allows, but never past the feeds that do not lag.

A past event counts for every partition of its source if its own is unknown, or says too little:

- It was logged by a release before 0.4, or sent with `covers_other_partitions: true`. Set that in a backfill of several partitions' labels. `payments import` and `replay` do, and so does a `labels import` that does not name exactly one `--partition`.
  If such events fill the start of the history, the estimate also tries the predictions after them alone, and takes the higher frontier.
- It is not `fraud`, and there are fewer such events than the bound needs.
