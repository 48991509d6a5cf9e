# gate-22: `models resume --real` during a backlog took the scores to a tenth

- **Found by** a model, in seed 6111 of the [matrix](../../decisions/gate-calibration.md). Fraud rose while the only source held back 90% of its labels for three days, and the operator truly stated a real change.
  The gate served 0.09 of the fraud rate for 14 days, while the learner was right.
- **Causes.** The statement accepted the backlog as the source's usual reporting, which dropped its history. And once the backlog's surplus became the suspect, its short days counted as a fall of the level.
- **Fix.** In `ChangeResolver`, `--real` without `--source` accepts a certain change by report day only once that has lasted a week. The days of such a suspect stay excluded when a later onset replaces it.

Days off by over 1.25, with declarations and replayed candidates. In brackets are those that only the gate took there.

| Variant | 9 tuning seeds | The first 12 from seed 8001 with a real change and batches or a backlog |
|---|---:|---:|
| Before | 64 (19) | 51 (9) |
| The exclusion alone | 68 (18) | |
| Both (chosen) | 53 (3) | 49 (7) |
| Both, and the bound on an only source also during a finding after `--real` | 53 (3) | 49 (7) |

The wait alone held seed 6111 at 0.37 for good. On seeds 3001 to 3050 and 4001 to 4050, the days off went from 423 to 426. On three processes, seed 6111 had 0.09 to 0.11 on days 43 to 49 before, and has 1.00 to 1.07, in one run each.

- **Not adopted.** Keeping the last level while a newly accepted curve has no evidence. It fixed a day of seed 3017, but took six new scenarios from 14.5% of days off to 15.2%.
- **Test.** `UnevenDaysTest.statingARealChangeDoesNotAcceptABacklog`.
- **Cost.** `--real` takes up to a week longer to accept a lasting change of reporting; a plain `models resume` does not. On the statement's day, a backlog can still lower the level, to 0.79 in that test.
