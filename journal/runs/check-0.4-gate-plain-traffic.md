# Independent check of the gate: pilots and plain traffic

The tester was a model that wrote none of the gate. Each figure is one in-memory run with one round a day. *Ratio* is the mean served score over the true fraud rate.

## The three skews of the matrix have no common cause

| Bug | Where | Cause | Result |
|---|---|---|---|
| gate-15, seeds 2047 and 2039 | Gate | The match check took labels of payments that were never logged for lost labels. Its finding froze the anchor for weeks | Fixed |
| gate-16, seed 2026 | Gate | A merchant's risk for a source is fitted on the frauds that the source reported *first*, while the nowcast counts all its labels. A source that only repeats the merchant's reports gets a risk of 0. That predicts 1.65 times the usual labels, and 1.7 was reported | Open. The count table has no merchant. In this run the served ratio differed from the learner's by at most 0.06 |
| gate-17, seeds 2001 and 2021 | Learner | On the worst days the served model is the learner's own. In seed 2021 the pilot has under 30 labels, so there is no nowcast | Open |
| gate-17, seed 2025 | Gate | The statement of a real fall came on day 27. The weekly file showed the fall on day 35, so the statement did not cover it. The finding then appeared only on every second day | Open |

The match check now multiplies the usual match rate by the share of logged payments that the newest labels are due for.

| Seed 2047 | Days off by over 1.25 | Days refused | Days to follow the surge |
|---|---:|---:|---:|
| Before | 15 | 16 | 19 |
| Baseline payments averaged over calendar days | 7 | 1 | 12 |
| Baseline payments weighted by the source's events (chosen) | 5, as the learner alone | 0 | 5 |

The first variant overestimated the share for a weekly file, whose baseline ended between two files. Seed 2039 now has no day off and none refused. Both seeds are no longer untuned.
The cost: on a day with few payments, such as a weekend, the match check misses a partial loss of a quick source that is no larger than the fall in volume. The nowcast still sees the missing labels.

## Plain traffic

`SingleSourceRun` has one source with a constant delay, 2,000 payments a day and no history. The fraud rate doubles or halves.

| Windows, delay, change | Learner alone | Before | Now |
|---|---:|---:|---:|
| 1h and 1d, 2h, halves on day 8; days 15 to 19 | 1.0 to 1.1 | 0.5, and nothing published from day 28 | 1.9 to 2.1, with `feed_changed` |
| The same, doubles; days 11 to 14 | 1.0 | 0.53 with the anchor's fix alone | 0.88 to 0.98 |
| 1h, 1d and 7d, 2d, halves on day 14; days 27 to 39 | 1.0 to 1.1 | 1.8 to 2.0 | Not changed by design |
| 1h and 6h, 30m, halves on day 3; days 12 and 13 | 1.1 | 1.9, after a week at 1.2 | The same |

- **The first anchor scored all payments alike.** The counts show frauds before any window does, so a model that had seen none became the anchor. Against it, the safe four fifths were a fallen segment, and a fall of fraud halved the scores twice.
  An anchor now needs 30 frauds in the examples, or a day that has passed the longest window. The first condition alone failed five tests whose import samples only its last day.
- **A rise was proven only after a week.** The labels that have arrived now count from the onset's first day. A proportional flood of false labels in the only source is therefore followed sooner too.
- **A fall in the only source is held for good, until `models resume --real`.** That is the documented default (K11), since lost labels look the same. On such traffic the gate is worse than the learner alone.
  In a cluster's first week it is also inconsistent: the finding comes six to eight days late, and undoes a fall that was already followed.

## Changed tests

All were read, and none was run against the former code.

| Test | Verdict |
|---|---|
| Expected failures that became ordinary | As strict: same bounds, seeds and days |
| `ExposureLinkTest`, one chance feature a day | As strict for the former defect, since each model still overfits its own day's rows. A feature that recurs after two days is no longer tested |
| `DeclaredCauseTest`, `model_held` | Stricter: it checks the served score on each day |
| `CalendarTrafficTest`, days 15 to 24 | Covers both former ranges with the same bounds. Its new expected failure is a cost of that fix |
| `StoredFormatsTest`, `meanScore` | Sound: the anchor no longer has that component |
| `ScenarioMatrix`, five more effects | No test, but its figures are not comparable with earlier ones |
