# A nowcast owns the level, and the operator declares what labels cannot show

## Problem

`ScenarioMatrix`, in the tests of `dev/evaluation`, plays random combinations of calendars, merchants, real changes and feed faults through the monitor, the learner and the gate.
*Ratio* is a day's mean served score over the true fraud rate of all payments. On its tuning seeds 1 to 50, release 0.3.1 was off by over 1.25 on 15.2% of the days, and by over 1.6 in 18 runs.
Its gate compared each candidate with an anchor model, so it only ever kept an earlier level. It followed no real change during a fault, and it kept a young anchor's error.

The traffic and the estimator were written by one model, and the delays are assumptions. Seeds from 1001 on were run once for each version, and nothing was tuned on them.

## Options

Tuning seeds, without declarations unless stated. For speed, these runs replayed the learner's candidates of the first row, so declines did not feed back into them.

| Option | Days off by over 1.25 | Runs off by over 1.6 |
|---|---:|---:|
| The anchor gate of 0.3.1 | 15.2% | 18 |
| A nowcast, first version | 18.3% | 22 |
| With a weaker prior on a large merchant's risk, and triangles that start at the first payment | 11.5% | 16 |
| With postponed days, redundancy by source, later commits of a fault, and a daily drift of 3.5% for 2.5%. These four were not measured apart | 9.0% | 13 |
| That with true declarations | 6.6% | 8 |

Five of those 8 runs were a defect of the learner's declared coverage, below.

| Seeds 1001 to 1050 | Days off by over 1.25 | Runs off by over 1.6 | Real changes followed within 7 days |
|---|---:|---:|---:|
| Release 0.3.1 | 12.6% | 21 | 4 of 19 |
| The nowcast | 7.9% | 14 | 12 |
| With true declarations | 4.8% | 4 | 14 |

The last two rows also have the learner's other changes of release 0.4, and precede the last fix below. In the last, the runs without a large merchant or declines replayed the candidates of the row above.

| Choice | Why not the other way |
|---|---|
| The nowcast bounds the learner's level, and does not replace it | It reads whole days, so it is a day late. It also knows no segment's delays |
| Exposure is the score by a published model, [chain-linked](gate-exposure.md) | The join's counts have no strata. Served scores move with the level, and the approved share of them collapses when a blocked attack adds payments |
| A merchant's risk by source comes from the examples, compared within each event day | A free factor in the triangle is confounded with the level from the day on which the merchant joins |
| A lasting fault gets a new curve | If its cells are only excluded, one fault is all that the search can hold, and the source confirms no later real change |
| No change matures into the baseline | That made lost labels a lower level after 74 days. The gate now asks |
| Declared coverage goes to the learner | One factor cannot lower one merchant. In the 10 runs in which one joins, the days off by over 1.25 went from 19.2% to 4.1% |

## What failed

- **A Gamma prior whose mean was the lowest source's risk.** For a merchant that one source omits, that mean is near 0, and its weight was that of 1,500 labels. Every merchant that left became a fault of the customers' source.
- **Zeros before the first payment** counted as open days, so a young cluster's first weekly file was a fault.
- **The group with the most fraud as the learner's main group.** On a young cluster that is the merchant with the quick labels, and the others' scores were up to 5.6 times too high. The group with the most sources is now the main one.
- **Gamma multipliers alone.** Their tail is too thin for a flood. A source with 200 times its labels was explained as 16 times the fraud, with a fault in another source.
- **Committing a fault by the age of its onset.** A new source's zeros fit any onset, so the first day's labels were committed. A fault must now be suspect for a week.
- **Moving a weekend's labels to Monday, and no more.** A source that spreads them over the week was a standing fault, at a level of 0.77. Each source now has factors by report weekday.
- **A fixed drift.** In steady traffic its noise moved a held level by 11%. It is now estimated from the counts.
- **Linking models on approved payments alone** lowered the level to 0.72 once the features of a blocked attack were retired.
- **Trusting every change of the exposure.** Amounts in cents tripled it without a further label, and after the repair the gate served 0.48 and 1.66. For a week after such a change, the bounds now span each day's exposure.

## Wrong holds with one source

`replay` of the handbook data from a cold start, with every label exactly 7 days late, was held for a month. The first guess, a real rise, was wrong: the data has 59 to 110 frauds a day, without a trend.
Its rows from 2018-05-16 on were played through the learner and the gate in memory, with 21 features and one round a day. There were two causes, and each holds publishing by itself.

| Variant, one run each | First false `feed_changed` | Nowcast then, against a true 0.0088 |
|---|---:|---:|
| Neither cause removed | Day 16 | 0.0037 |
| A constant exposure | Day 30 | 0.0013 |
| Links on the next day's payments | Day 30 | 0.0010 |
| A rate for each delay (chosen) | Day 16 | 0.0035 |
| Both of the last two | None in 40 days | 0.005 to 0.011 |

- **Delays 6 and 7 shared one rate (fixed).** Each event day had 0 and 85 labels where 42 and 42 were expected, so free multipliers for each cell explained the labels better than the curve did.
  Only the test by groups of delays rejected that fault. Once the earliest onset left one report day before it, the empty cell of delay 6 took the level to a seventh, and the fault passed that test too.
  A bin's rate is now a prior with the weight of 30 labels. No other weight was tried, nor the removal of the bins. The matrix above was not run again.
- **A new model was linked on rows that it was trained on (gate-1),** and a blocked attack stayed in the level (gate-2). See [gate-exposure.md](gate-exposure.md).

## Open

[gate-calibration.md](gate-calibration.md) has the later changes and figures.

- The gate has more lines than the one that it replaces. The segment checks still need an anchor, and the partitions' monitors keep their own counts.
- With declarations, 4 runs were off by over 1.6: two cold pilots with a large merchant and declines, a cold fall after a postponed weekly file, and a surge while customers lost half. None was analysed, so that those seeds stay unused.
- The learner still estimates its own delays, and trains on the labels of a declared fault. Its corrections were not removed in turn.
- A young cluster whose frauds are reported twice is scored up to 1.5 times too high in its fourth week: the prior adds late fraud that is mostly repeated reports.
- A loss of half of the quickest source, followed by a surge of about twice, has the labels of a recovery until another source reports.
- If a changed source has most of the labels and omits a segment, the end of an attack on that segment is taken for a fault of the others.

## The rules of release 0.4.0

    labels[source, event day, report day] ~ Poisson(exposure * level[event day] * delay curve[source])

The gate fits this *nowcast* to the complete days of the longest window and nine more weeks. Imported history counts at once.

| Part | How it is estimated |
|---|---|
| Exposure | The day's approved payments, weighted by the scores of a recent model. Only steps of the mean score over 10% count, not its drift. Each merchant with 3% of the payments has its own factor for each source. So declines, and merchants that join or leave, are no change of the level |
| Level | A random walk with jumps, and a factor for each weekday. It is less certain on a day on which the exposure moved, and in the week before a `models resume --real` |
| Report days | A day without labels, or a weekday that usually has few, counts as closed. Silence counts as a loss after 14 days |
| Delays that no payment has reached | `training.delay_prior` |
| Faults | Each source may have had one since any of the last 21 days. The level moves only as far as every plausible explanation does. A source whose fault has been certain for a week gets a new curve, and then shows real changes again |
| Frauds per label | Retractions, overrides and repeated reports are subtracted |

If the candidate's mean score on recent payments is more than 7% from the nowcast, or more than its sampling error, its odds are multiplied until it is not. The further off it was, the nearer to the nowcast it ends. A factor under 5% is not applied. The manifest's note `calibration_factor` records it.
For a week after the payments' own scores have moved by a fifth, as declines or a changed unit move them, the bounds span both mixes.
The nowcast is a day late at best, so an attack on a segment passes at once if the recent frauds are concentrated there, also during a warning. A shortfall on the highest scores alone does not raise the others.

A warning has these conditions. The interval of `fraud_rate_nowcast` spans every plausible cause of a change, and assumes that the delay prior is about right.

| Code | Evidence | Effect | It ends when |
|---|---|---|---|
| `feed_changed` | A source's fraud labels have risen, fallen or moved to other delays, and the other sources do not agree | The level follows the other sources, or stays | They confirm the change, the labels return, or you state its cause |
| | A sixth fewer of a source's fraud labels of the last four weeks still stand. Or it sends `legit` or `declined` for a quarter of the payments, beyond twice its former highest day | The same | The labels return, or you accept them |
| `source_added` | A source was added, and the earlier payments lack its labels | The level follows the other sources | You import those labels, or the longest window and a week have passed |
| `feed_unmatched` | A source's match rate has fallen by a sixth or more, beyond what fewer scored payments explain | The same | Its labels match again |
| | Otherwise, under half of a source's labels match, as in a pilot | None | |
| `level_held` | During one of those, the candidate is off the level | Its odds are multiplied by the stated factor | They agree |
| `model_held` | The candidate raises a segment that only a source with a declared fault reports | The model from before the fault is published again, at the current level | The candidate no longer does, or the fault ends |
| `new_merchant` | A merchant with 3% of the payments has joined, and no coverage names it | While one source alone has reported it, and more than the usual fraud rate, sources without a declared coverage are assumed to omit it | After 14 days, or when a coverage names it |
| `unsupported_move` | No factor makes the candidate right; see segments | Nothing is published | The candidate and the counts agree |

With only one source and no option, a change is accepted once it is twice as old as the source's median delay, since slower labels look like fewer ones until then. `--since` reaches up to 56 days back. Every form of `models resume` also ends a pause, and a hold on a broken partition.

In the matrix without declarations, the interval held the true rate on 94% of the days, and 9 of the 10 skewed runs had a warning that names a cause.
