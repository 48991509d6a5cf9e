# Calendar traffic

The fixes to the gate below were replaced: see `gate-nowcast.md`.

`CalendarRun`, in the tests of `dev/evaluation`, plays combinations of honest effects through the feed monitor, the learner and the gate. All figures are from a shared 32-core machine.

**Untuned seeds, first set.** Of seeds 201 to 220, 11 kept every judged day within 0.75 to 1.25, or 0.6 to 1.6 from ten days after a real change. Without history, days were judged from day 14, or 31 after a pilot.
The other nine ranged from 0.51 to 2.05. In eight, the extreme was the learner's own, mostly after an added feature, a new merchant or a cold start.
They led to the fixes of [training-7](../bugs/0.3.1/training-7-added-feature.md), [training-17](../bugs/0.3.1/training-17-fall-on-a-young-cluster.md) and [K20](../bugs/0.3.1/K20-weekly-files-and-pilots.md).

**Second set.** With most of those fixes, 17 of seeds 221 to 240 passed. Each of the other three missed on one day, and one of them led to a further fix.

**Third set, after the last fix.** 16 of seeds 301 to 320 passed. The other four have history and a pilot, and missed only on pilot days, with 0.44 to 2.81. Such a day has 60 payments, whose true rate depends on a
feature that is not yet or no longer sent. On the worst days the sum of the scores was usual, and the truth was not. Only one of the 20 has a new merchant, which still fails on other seeds.
Holidays stopped publishing for two to five days. In seed 319, with a new merchant, a holiday and a fall, the gate refused models on ten days, and the ratio was 1.36 to 1.57 from day 34.

**The pilot days** were an error of the measurement. It now also scores the payments outside the pilot, without sending them, and those four seeds have 0.87 to 1.08 on those days.
Seeds 301 to 348 led to the fixes of [K20](../bugs/0.3.1/K20b-new-merchant.md), [calendar-1](../bugs/0.3.1/calendar-1-confirmation-of-weekly-file.md) and [calendar-2](../bugs/0.3.1/calendar-2-added-feature-changes-mix.md).
Two misses were not pursued: 1.28 about 23 days after a holiday (seed 325), and 1.33 in a plain first week with history (`6:HISTORY,DECLINES,FEATURE_RETIRED`).

**Fourth and fifth sets.** 14 of seeds 401 to 420 passed, and after the last fix 13 of seeds 501 to 520. So the aim of 20 in 20 is missed. These sets have more new merchants than the third.

| Misses of the fifth set | Seeds | Ratio |
|---|---|---|
| A new merchant, for one day | 507, 517 | 0.73; 1.60 |
| A new merchant without history, for 16 and 6 days | 502, 511 | Up to 1.87 and 1.45 |
| A new merchant during a pilot, which sees about nine of its payments a day | 519 | 0.68 to 0.71, and 1.40 on one later day |
| No history, a weekly file, and a merchant that leaves | 510 | 0.67 to 0.74 for 12 days |
| A surge that the gate still held on its tenth day, with a weekly file | 509 | 0.59 |

**Broken feeds.** Before those fixes and with seed 41, `blocked-attack`, `slow-reversals`, `cold-start` and nine of the ten `feed-*` checks passed. `feed-cleared` served one segment at 0.46 for two steps.
By reading, the gate compared the ranking only if it had corrected the level. It now also does for a source that is unmatched, retracts or overrides.
`overridingLabelsCannotShiftTheSegmentsAtAnUnchangedLevel` fails on release 0.3.0 and passes now. I did not establish that this was the cause in that run.

Before the fixes of `learning-*` and `calendar-*`, all 13 checks passed with seed 911, and the four that were run with seed 912. `evaluate --disturbances` passed with seeds 911 to 913.
After them, but before learning-11, no `feed-*` check left its bounds after the change with seed 913, and `blocked-attack` passed. But three of the ten failed on their first model, with 1.11 to 1.13 in one segment against a bound of 1.1.
Release 0.3.0 does so too: that seed's first model had 1.05 to 1.13 in 14 runs of it, of which one failed, and 1.06 to 1.13 in 17 runs of the new code.
No fix biased it: on 40 identical inputs in memory, the learners of both gave each segment the same ratio within 0.011. That seed's safest segment has 1.04 times its true rate in the labels.
With 20 sets of id hashes and start times, which choose the sample, it was scored at 1.03 to 1.14. Ten other seeds, twice each, had 0.94 to 1.06 in every segment.

**Average precision** of `labeljoin replay`, three alternating runs each:

| Table | Release 0.3.0 | With the fixes |
|---|---|---|
| Insurance claims | 0.229, 0.226, 0.223 | 0.229, 0.224, 0.221 |
| Bank Marketing | 0.649, 0.650, 0.648 | 0.650, 0.648, 0.654 |

After the last fix of the learner, claims had 0.223, 0.221 and 0.222, and Bank Marketing 0.650 and 0.648.

**After the fixes of calendar-3, calendar-4 and the open steps of K20,** the days of seeds 502, 507, 510 and 511 that missed fell from 35 to 19, but each seed still misses.

**Sixth set,** untuned, before the fixes of learning-41 and learning-42: 14 of seeds 601 to 620 passed. The aim is still missed. The earlier code was not run on these seeds.

| Misses of the sixth set | Seeds | Ratio |
|---|---|---|
| A new merchant without history, for two days each | 605, 619 | Up to 1.72 and 1.66 |
| The gate raised a correct model: around a holiday for four days, and after a real fall for one | 603, 613 | 1.27; 1.74 |
| Three days of the first week, with history and working days | 606 | Up to 1.30 |
| No history, a weekly file and a holiday, for three days | 616 | 0.67 |

**Checks of that code,** at a load average of 130 to 230, with seeds 921 to 923. `feed-inverted`, `feed-disputes`, `feed-batched`, `feed-segment-lost` and `feed-retracted` passed.
`feed-cleared` and `feed-backdated` failed only on their first model, with 1.10 and 1.12 (seed 922). `blocked-attack` aborted on a payment that was older than `retention`. The others were not completed.

The first-model misses are [calendar-6](../bugs/0.3.1/calendar-6-noise-of-a-first-model.md), and seed 606 led to the fix of [calendar-5](../bugs/0.3.1/calendar-5-false-surge-after-an-import.md).

**Seventh set,** untuned, after the fixes of calendar-5 to calendar-7: 15 of seeds 701 to 720 passed. The aim is still missed.

| Misses of the seventh set | Seeds | Ratio |
|---|---|---|
| A new merchant (K20), for one or two days, or for ten with a weekly file | 704, 715; 706 | Up to 1.84; 2.18 |
| No history and a weekly file (K20), then a held fall (calendar-9) | 702 | From 0.67; 1.81 |
| A change of the mix during a pilot (calendar-10) | 716 | Up to 1.73 |
