# An independent check of the nowcast gate

The tester is a model that wrote none of the gate. *Ratio* is the mean score over the true fraud rate. Each figure is one run.

It describes the gate before the changes of [gate-exposure.md](../decisions/gate-exposure.md) and [gate-calibration.md](../decisions/gate-calibration.md), which fix gate-11 to gate-14.

## The changed tests

The gate's tests of release 0.3.1 (`PublicationGateTest`, `AcceptedFeedsTest` and `GateLimitsTest`, 83 cases) ran unchanged against the new gate, twice: with the new `GateDriver`, and with
its counts as before, which omit the segments' fraud. The undeclared forms of three calendar cases ran too.

**Verdict: no seed was changed, but not every scenario survived.** Seven expected failures passed by an added declaration, or were dropped for one. One of them hid a regression.

| Case | Change | Its old form today | Now |
|---|---|---|---|
| K20, a holiday postpones a weekly file | Declaration | **2.4, with the learner at 0.73 to 0.84.** Release 0.3.1 was a third too low | Expected failure, gate-11 |
| K20, a new merchant | Declaration | 1.75 | Expected failure |
| K9, false labels on a segment | Declaration, and the bound on the score dropped | 0.34 for 0.01, also after `--fault` | Two expected failures |
| K11, a fall in the only source | Declaration | 2.4 | Expected failure |
| K12, every source loses labels | Declaration | 0.30 | Expected failure |
| admin-26, plain `models resume` | `--fault` instead | 0.13 | Expected failure |
| K34, a holiday | Declaration | Nothing is published | Expected failure |
| calendar-9, a fall with a weekly file | Declaration | Passes | Ordinary test |
| Lost labels of a segment that one source reports | The segment became 115 days old, from 15 | 0.010 and 0.024 for 0.05, once the counts include the segment | Expected failure, gate-13 |
| A blocked attack | The candidate's odds factor went from 50 to 66 | 1.104, with a bound of 1.1 | Expected failure, gate-12 |
| A retracted flood | The bound went from 0.01 to 0.05 | 1.020 | Expected failure, gate-12 |

These changes are sound:

- K10, K13 and learning-5 pass in their old forms. The tests of calendar-8, calendar-10 and learning-92 only lost their annotations.
- Three tests expected a change to become the baseline with time, which contradicts K10. One tested a deleted correction, and one a message.
- Four expected a level that their own labels contradict: two with a new source (0.86 of a true 0.85), the first anchor, and false labels on the safest payments.
- Two differ only because the driver now counts the segments' labels, and pass with the old counts.

`CalendarTrafficTest` now plays one round a day, not three, until two days before the judged ones. calendar-10 alone keeps three: with one until day 38, a day has the learner's 0.74, and its bound is 0.75. The three deleted cases of `TrafficMixTest` called deleted methods, and were not run.
`IndistinguishableCausesTest` calls no product code, so it is an argument and cannot detect a regression.

## Honest traffic that the matrix lacks

These are variants of `CalendarStream` on seeds from 9201, with one round a day and no declarations, before the fix for changed units. Only the gradual fall was kept in the tests.
The error is the mean absolute logarithm of the daily ratio, without a cold start's first 10 days.

| Traffic | Served error | Learner's error | Remarks |
|---|---:|---:|---|
| The issuer reports every 14 days | 0.061 | 0.276 | |
| The same without history | 0.127 | 0.321 | |
| It reports on random days; Zipf merchants | 0.056 | 0.248 | |
| Monthly chargebacks without history | 0.061 | 0.099 | A false `feed_changed` for 12 days |
| Monthly chargebacks, and volume grows by 2% a day | 0.058 | 0.058 | |
| The riskiest country goes from 2% to 12% of the payments | 0.013 | 0.013 | |
| A tenth of the fraud rate | 0.006 | 0.006 | |
| The same without history; Zipf merchants | 0.130 | 0.147 | |
| Six merchants are attacked for three days | 0.134 | 0.141 | A false `feed_changed` on 4 days |
| Daily noise of 30% | 0.271 | 0.279 | |
| Twice the fraud rate on weekends | 0.366 | 0.429 | A false `feed_changed` on 5 of 21 days. The first days had 1.9 and 2.0 for the learner's 1.6 and 1.3 |
| A week with three times the volume and no more fraud | 0.174 | 0.171 | |
| Three times the fraud for three days | **0.185** | 0.147 | The gate follows a day later, which the docs state |
| Fraud falls by 4% a day | **0.306** | 0.267 | gate-14: a false `feed_changed` for 8 days, and 1.82 for the learner's 1.27 |

After two days of amounts in cents are repaired, seeds 42, 43 and the new 9301 have 0.95 to 1.11, so that fix holds. During those two days the ratio is 2.0 to 3.7.

## gate-11, and two fixes that were not made

During a finding, `LevelGuard` takes the factor that brings the payments outside a risen segment back to the anchor's level. If the candidate has a strong feature that the anchor lacks,
those payments are rightly lower. The gate multiplied their odds by 5, and let the risky tenth pass as an attack. The nowcast itself was within 11% on those days.

| Option | Ratio on those days | Result |
|---|---|---|
| Delete that branch | 0.88 to 0.92 | `anAttackOnASegmentPassesAtOnceEvenDuringAHold` fails, at a level of 0.33 |
| Skip it if `dependsOnNewFeatures`, as the segment checks do | 0.88 to 0.92 | The gate's 98 unit cases give their expected results. But it is one more special case, leaves a newly learned segment of an old feature as it is, and was not run on the matrix |

## On running clusters

Each had three nodes. The first ran `FeedChangeLoad` with `THREE_SOURCES HALF_LOST` at speed 14,400, and two more had 27 and 54 days of generated payments.

| Step | Result |
|---|---|
| The issuer loses half of its labels | `feed_changed` names it, with 0.54 and the day. The ratio stayed at 0.98 to 1.00 where it was read, over 20 days |
| `models resume --fault --source issuer`, then the controller is killed | The statement and the declarations survive |
| `models resume --real --source issuer` | The warning ends, and the ratio follows the labels to 0.77 |
| Plain `models resume` during a hold | The warning ends, and the estimate goes from 0.25 to 0.14, as in 0.3.1's docs. During a declared fault it rightly changes nothing, but still prints that the feeds are accepted |
| The trainer is killed, then `models reproduce` | Versions from after each statement are reproduced |
| Backup and restore | The calendar is restored, and a version is reproduced |
| A cold start at a true rate of 0.1 | The interval held it at all five readings, and `prior_share` fell from 0.58 to 0.05 |
| An issuer with working days that omits a merchant | Both suggestions by day 10. The declarations end them |
| About 30 bad commands and bodies | Clear errors, but for one |

**Fixed:** a merchant id with a lone surrogate in a coverage stopped the node that got the call, since its peer message could not be encoded. It now gets 400, by the rule for every other id.

Not run: `--fault --since` with a valid date on a cluster, and the matrix.
