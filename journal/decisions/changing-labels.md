# Changing delays, reversals, cold starts and declines

**In release 0.4.** The forests for each step and the delay prior hold. An explicit policy has replaced the probes of a blocked attack ([exploration.md](exploration.md)), and
[the nowcast](gate-nowcast.md) bounds the mean score.

Figures are predicted over true fraud rate, in memory and without the [gate](../../docs/gate.md), on tuning seeds 1 and 2. The streams have 5,000 payments a day and 1.5% fraud.

## One maturity forest for each step

0.2.0 fitted one forest for all window steps, with splits on time. It applied a change to steps that had not seen it, and took reversals that
had yet to arrive for a trend.

| | 0.2.0 | A forest for each step; no time in the reversal forests | Also without trees for recent periods |
|---|---|---|---|
| Half of a segment's reports reversed after 30 to 75 days, days 75 to 102 | 1.00 to 1.69 | 1.02 to 1.23 | 1.01 to 1.21 |
| Issuers report 75% of the fraud, four times as fast: the worst round | 28, as first reported | 8 to 50 | 2.9 to 3.0 |

The 2.9 is what the 1-day window really shows. It falls to 1.9 after a week and to 1.2 after 30 days, as each step sees the change. Within one source
that cannot be told from a surge, so the gate holds the level meanwhile.

Per-step forests are not better everywhere. On the generator, with a milder change, the shared forest was at 1.0 to 1.45 from day 10 to day 40, and the separate ones at 1.2 to 1.7.

Removing time from the reversal forests created a fault. One day on which every payment was flagged, and retracted three days later, became the
rate of reversals: 0.1 to 0.3 for over 30 days. `ReversalBursts` leaves out up to 8 of 64 periods whose reversed flags alone are twice a usual period's
flags: 0.99 to 1.09. A test on the share of reversed flags was rejected by reasoning, since with slow reversals it drops the oldest periods, which alone have them all.

Stages beyond the longest window, for reversals after it, were not built. By arithmetic they gain 8% on this stream.

## A delay prior

| Days 2 to 10 of an empty cluster | Ratio |
|---|---|
| 0.2.0: a step without reports gets none | 0.51 to 0.76 |
| A correct prior | 1.03 to 1.22; the generator's false alarms add about 0.1 |

A default prior is wrong for some users: with labels that all arrive within an hour it would multiply scores by 9.5. So each open step is tested against its reports so far,
and a large shortfall lowers the later steps too. The test uses bounds on the curve's shape within a step. A point estimate was rejected by reasoning:
chargebacks start on day 10, so on day 9 a prior that is right at 7 and 30 days would look wrong by a factor of two.

A segment with slow labels still falls to 0.3 around day 20, as in 0.2.0, because the prior is the same for all payments. Only history repairs that.

The first model needs 100 examples. A minimum of frauds was rejected: a cluster that has seen none in thousands of payments has learned something.

## A blocked attack

A segment has 40% fraud for 40 days, and scores above 0.15 are declined and labelled so.

| Worst two days, approved | One issuer | Bounds on three numbers |
|---|---|---|
| 0.2.0 | 42% | 93%, and only 76% approved 50 days after the end |
| The previous fit's blocked patterns are kept, with 10% probes | 15%; recovered after 18 to 24 days | 16%; recovered after 36 days |

An end cannot be seen where everything is declined, so any recovery needs approvals. A [policy](exploration.md) has since replaced the probes. Options that were rejected by reasoning:

- **Expire a pattern after some weeks.** All of a continuing attack is then approved until it is learned again, which takes days at this volume.
- **Train on declined rows with their served score as the label.** That confirms itself, and never recovers.
- **Choose probes by request id.** `POST /v1/models/N/score` has no id, and must give the served bits. So the hash is of the features.

An attack in two disjoint regions needs two patterns. Until the second was found, on day 6, over a third of it was approved.
