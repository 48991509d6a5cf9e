# The calibration corrects as little as some explanation of the counts allows

## Problem

During a finding, the gate forced the payments outside risen segments to an anchor's level. That took a new feature for an attack (gate-11, 2.4 times the fraud rate). Other defects were in the [independent check](../runs/check-0.4-gate.md).
One model wrote the traffic, the gate and these measurements. Each figure is one run.

## Choices

| Bug | Choice | Other options |
|---|---|---|
| gate-11, learning-4 | The counts may be about all payments, or about those that have not moved apart since the anchor or since the exposure's model. The factor is the one nearest to 1 in that range, or to the last factor during a finding. Features that an anchor lacked are masked, which deleted three special cases | Preferring the exposure model's level passed a stale factor of 1.31. A likelihood test on sampled frauds was estimated to lack power with 150 of them, and was not built |
| gate-12 | A factor under 5% is not applied. Ordinary scores rise only as far as their own share of the frauds supports | Not measured apart on the matrix |
| gate-13 | A losing source's frauds are also compared with the exposure's model | |
| gate-14 | Four fifths of the level's jumps are small, and a fault's prior is 0.3% a day, not 1% | Either alone still gave a false finding, as did smaller jumps and a higher least drift |
| K9 | A declared fault publishes the anchor again, if the candidate has learned a segment from it | |
| admin-26 | With one source, a plain `models resume` waits for twice the median delay | Waiting only while the cause is ambiguous gave 0.17. Ignoring the command would break its documented use |
| K20 | A new merchant's only source is assumed to be its only one, if that already exceeds the usual rate | In six runs, the highest ratio fell from 1.7-2.8 to at most 1.25. A risky merchant that every source covers gives 0.7 for a day longer, or until a weekly file. `--all` declares that |

A fault of every source whose labels return was briefly served at 3.3, since likelier jumps explained the return. It is now judged at the level before it.

## Tuning

Seeds 1 to 48 without the 10 in which a merchant joins, and with recorded candidates.

| Variant | Days off by over 1.25 | Mean absolute log ratio |
|---|---:|---:|
| The learner alone | 24.0% | |
| The new calibration | 11.9% | 0.110 |
| With gate-14's priors | 12.0% | 0.108 |
| With the 5% rule for every factor, and the later fixes | 12.3% | 0.108 |
| That with 0.3 of the level's error in the tolerance | 11.8% | 0.105 |
| The row before without weekday factors, postponed days, redundancy by source, an estimated drift and the wait for another source, all at once | 13.9% | 0.115 |

Without any of the level's error, noise moved a calibrated model by 8%, so half of it counts. The five mechanisms stay; they were not removed one at a time.

## Fresh seeds, from 2001

The matrix now also has one source, a policy, a null feature and a signal that overfits, so the earlier figures are not comparable. Release 0.3.1 was not run on it.

| | Without declarations | With true ones |
|---|---:|---:|
| Runs | 50 | 49 |
| Days off by over 1.25 | 9.5% | 7.6% |
| The same for the learner's own candidates | 18.9% | 18.5% |
| Runs with a day off by over 1.6 | 10 | 7 |
| Real changes followed within 7 days | 19 of 25 | 21 of 25 |

## Open after those seeds

- The targets with declarations, 5% and no run above 1.6, are missed. Most skewed runs are pilots.
- After an import, a pilot's unmatched labels were a finding for weeks, which held 16 days of seed 2047 and 19 of seed 2039. A [later check](../runs/check-0.4-gate-plain-traffic.md) fixed that.
- Seeds 2026 and 2050 have a false `feed_changed` for 24 and 12 days. Both have a large merchant and repeated reports.
- With one source, a real change without a statement is held where the learner follows it. In seed 2025, a statement during a pilot did not end that.
- Where a policy declines overfitted scores, the learner's ratio stays near 1.3 (seed 39). The gate measures approved payments only.
- The gate has more lines and constants than in release 0.3.1; [learner-corrections.md](learner-corrections.md) has the counts.
- The learner's fits are 80% of a run's CPU time, so neither the matrix nor `CalendarTrafficTest` became cheaper.

## A contradicted candidate is corrected toward the estimate

One model did this work. Seeds 2001 to 2100 became tuning seeds. With true declarations, 400 of their 4,800 judged days were off by over 1.25. Variants replayed the recorded candidates, so their declines did not feed back into the learner.

| Cause | Runs | Days off before | After the three changes below |
|---|---:|---:|---:|
| A cold pilot, and the weeks after it | 7 | 126 | 129 |
| Another cold start, mostly with a weekly file | 13 | 82 | 55 |
| A random walk of the fraud rate | 18 | 42 | 36 |
| A fault on a cluster without history | 5 | 41 | 28 |
| A pilot after an import | 4 | 29 | 31 |
| A real change that only one source shows | 3 | 27 | 6 |
| A fault after an import | 6 | 26 | 28 |
| The first day of a risky merchant, before any of its labels | 20 | 20 | 20 |
| Others | 7 | 7 | 5 |

The last column is of a variant that lacked the second scale of the delay prior, which was restored; see [learner-corrections.md](learner-corrections.md).

| Change | Why | Gain |
|---|---|---|
| `models resume --real` adds the variance of a large jump to the week before it | The statement only settled a suspect that already existed. When a weekly file showed the fall a week later, it was a new and ambiguous fault | Seed 2025 went from 22 days off to 2. Measured together with the next, whose gain is on other seeds |
| Beyond the tolerance, the remaining error is the tolerance's square over the candidate's error | A factor that stopped at the bound kept the whole tolerance as a bias: 0.7 on a cold cluster whose nowcast was at 1.0 | 42 days on the other 99 seeds |
| A changed source keeps its former exposure by delay | One mean made a pilot's few labels count as fully observed once a fault was declared. Seed 2098's nowcast went to 2.6, and now to 1.8 | No day, but the mean log error fell from 0.091 to 0.089 |

| Not adopted | Days off, against 338 | Why not |
|---|---:|---|
| Always the geometric mean of the candidate and the nowcast | 332 to 338 | It moves a calibrated model by the nowcast's noise, and failed 5 cases of the gate's tests |
| No correction within the tolerance, and a step to nearly the estimate beyond it | 335 | The nowcast lags a real change, so the same 5 cases failed |
| An ambiguous suspect keeps the last level, and not the one before its onset | 325 | It keeps the part of a fault that was followed before its finding: 0.79 with one source. It did not fix K11 either |

**Wrong guess.** I expected the gain from averaging two estimates, as an offline mix of their errors suggested. Nearly all of it came from the candidates outside the tolerance.

**A cold pilot cannot meet the target.** By day 14 it has about 12 fraud labels, whose sampling error alone is 29%. About one run in 19 draws one. A risky merchant's first day is 0.69 by arithmetic, with one round a day, and any further error takes it beyond 1.6.

## Fresh seeds, from 3001

These ran once, on the final code and with the learner's feedback. Nothing was changed afterwards.

| Target | Result | |
|---|---|---|
| With declarations, at most 5% of days off by over 1.25 | 8.0%, on 50 seeds | Missed |
| With them, no run off by over 1.6 | 3 | Missed |
| Without, at most 12% | 10.0% | Met |
| Without, each run over 1.6 has a warning that names a cause | 5 of 5 | Met |
| A single broken feed stays within 0.9 to 1.15 | 0.91 to 1.06, for six faults on seeds 3101 to 3106 | Met |
| A real change is followed within 7 days | 3 and 5 days alone. In the matrix, 20 of 23 with declarations and 16 of 23 without. The others have one source, or a fault on a young cluster (10 days) | Missed for those |
| With one feature null, 0.8 to 1.25 | 1.02 to 1.07, for four features of `FeatureFaultRun` on seed 3201 | Met |
| Average precision of `replay` is at least LightGBM's less 0.01 | Bank Marketing 0.649 for 0.652, the claims 0.224 for 0.226, ULB 0.808 for 0.785. LightGBM's are the earlier runs. The handbook was not run again | Met where run |

The gate before these changes finished 21 of the declared seeds. It had 12.2% of their days off, against 9.5% now, and 2 runs over 1.6, against 3.

`CalendarLoad` played seeds 3001 to 3005 with declarations on clusters of three processes, at speed 14,400, up to three at once on 4 cores. 6 of 220 judged days were off by over 1.25, against 5 in memory. The extremes were 0.68 and 1.29.

Two runs have 71 of the 192 declared days that were off, and show what remains:

- **Seed 3012.** The only source has a declared fault while the fraud rate drifts upward. The level from before the fault was already low, and stays so.
- **Seed 3042.** A source's labels match nothing, and a large merchant is outside its coverage. The one factor that repairs the other payments doubles that merchant too, to 1.3 overall. The learner still trains on a faulty source's missing labels, and a factor for each coverage was not built.

## The gate starts no move on one source

One model did this work, for release 0.4.1. The matrix now has callers whose declines hide labels, batches and imported reversals, so its figures are not comparable with those above.
The proposed bound was that a published level lies between the learner's own and the last one that labels supported. Each row is seeds 1 to 60 with declarations. The last four replay the learner's candidates of the second.

| Variant | Days off by over 1.25 | Honest days that only the gate took there | Mean absolute log ratio |
|---|---:|---:|---:|
| Release 0.4.0 | 15.5% | 24 | 0.128 |
| With [one definition of a stopped payment](../bugs/0.4.1/workflow-2-confirmed-declines-skew-training.md), and the learner's other fixes | 9.6% | 11 | 0.099 |
| With the fixes of the nowcast, and no bound | 9.6% | 8 | 0.096 |
| With the bound on every cluster | 10.0% | 5 | 0.097 |
| With the bound on an only source | 9.6% | 7 | 0.095 |
| That, except for three weeks after `--real` (chosen) | 9.5% | 7 | 0.095 |

With several sources the nowcast follows a real change sooner than the learner, and repairs a fault during one, so there the bound cost more than it saved. The earlier level is the exposure model's, or during a finding that of the reference models.
The share of the level that rests on the delay prior is free.

**Not adopted, for gate-16.** A source's exposure took a merchant's pooled risk for the share of its labels that repeat another's. On three scenarios the false warnings fell from 41 days to 10, but the gate harmed 4 days instead of 1, and the matrix did not change.

Seeds 3001 to 3050 then ran once on the final code, in memory only. Release 0.4.0 was not run on their new effects.

| Target | With declarations | Without |
|---|---|---|
| At most 5% of days off by over 1.25 | 9.5%, missed | 11.8% |
| No run off by over 1.6 | 5, missed | 8 |
| The gate takes no honest day beyond 1.25 | 1, missed | 32 |
| At most 10% of a blocked segment scores below the threshold | At most 7%, met | Not evaluated |

Some tuning seeds missed the last target, such as seed 15 with 17%. `replay` gave an average precision of 0.651 on Bank Marketing and 0.221 on the claims, against 0.649 and 0.224 before, in one run each.

- **Seed 3012** has 48 of the days. Fraud drifts upward during the only source's declared fault, and the ratio falls to 0.40. The nowcast was at 0.6, so the bound probably costs here.
- **Seeds 3041 and 3046.** A source has a finding while a pinned model declines by a log-only feature. The gate then calibrates to the approved payments, and the ratio is 0.52 and 0.43 after the pin.

## The last changes for 0.4.1, and seeds from 5001

One model did this work. Seeds 3001 to 3050 and 4001 to 4050 became tuning seeds. The changes are [D9](../bugs/0.4.1/D9-ended-attack-stays-blocked.md), [gate-18](../bugs/0.4.1/gate-18-factor-raises-an-omitted-merchant.md),
[gate-19](../bugs/0.4.1/gate-19-batches-move-the-level.md) and [gate-22](../bugs/0.4.1/gate-22-real-change-accepts-a-backlog.md). Each helps its own trigger. With replayed candidates, the gate's took seeds 3001 to 3050 from 229 days off to 204.

| Not adopted | Days off by over 1.25, before and after |
|---|---|
| A mix of the served level and the nowcast, computed offline on 100 seeds | 430, and 423 with a quarter of the nowcast or 460 with half |
| The square of the learner's weights by age, which more than halves its lag | 79 and 77, on 12 seeds with a random walk |

Seeds 5001 to 5050 then ran once with declarations. The earlier code was not run on them, and sets of 50 seeds differ by more than these changes gain. The fix of gate-19's regression, which seed 5023 showed, came after this run.

| Target | Result | |
|---|---|---|
| At most 5% of days off by over 1.25 | 11.1%, and 20.5% without the gate | Missed |
| No run off by over 1.6 | 10 | Missed |
| The gate takes no honest day beyond 1.25 | 16 days, 10 of them in [seed 5014](../bugs/0.4.1/gate-23-pilot-scales-a-calibrated-model.md) | Missed |
| At most 10% of a blocked segment scores below the threshold | 20% and 12% in two runs with compromised merchants, at most 1% in the others | Missed |
| The decline rate is within 25% of R from six hours after a change | Only three changes were measured, on three processes: 2.2% to 2.5% after an import with a new feature, 1.90% after a gap and 2.09% after a batch, for R = 2% | Not shown in general |
| Average precision falls by at most 0.01 | Bank Marketing 0.654 and the claims 0.218, against 0.649 and 0.224 in 0.4.0. ULB and the handbook were not run | Met where run |
| Each script passes on three new seeds | skew-2, skew-4, skew-8 and estimate-2 passed on one, with the final code. Before the gate's changes, skew-6, skew-7 and workflow-6 passed on one, and skew-11 on two. skew-4's honest traffic ends with `feed_changed`, which was not analysed | Not shown |

| Runs with | Count | Days off |
|---|---:|---:|
| A pilot | 10 | 97 |
| Compromised merchants under a policy | 3 | 86 |
| A fault of the only source | 2 | 33 |
| None of these | 35 | 49 |

The matrix also judges a pinned model's own scores, which no gate may change: 26 days of seed 4014.

`CalendarLoad` played seeds 5001 to 5005 on clusters of three processes, three at once beside the matrix on 6 cores. 62 of 240 judged days were off by over 1.25.
53 of them preceded the first model's first whole day: the three histories took until day 13 to 19 to load and train at that clock's speed. Of the other 187 days, 9 were off, 7 of them in a cold pilot.
