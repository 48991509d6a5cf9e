# One expiry time, which waits for the last example

## Problem

The join had live, mutable, matchable and deletable rows, by three times and a window of wall time in each store. Testers, which are models, found each seam:

| Bug | Symptom |
|---|---|
| erasure-3 | A frontier that was 8 days behind a record's expiry emitted no example |
| erasure-2 | With a short `retention`, that wait exceeded the deadline for erasure |
| join-45 | While deletion lagged, a payment claimed a label that was listed as unmatched. Its first fix lost early labels (join-71) |
| core-102 | A restarted store did not know which cuts had been readable, and showed expired examples |

An example carries its record, must wait for its watermark, and nothing bounds a watermark. So either the example or the deadline must yield. The example is the user's requirement.

## Decision

The controller writes an `Expiry` into each cut: the lower of the deletion time less `retention`, and the lowest frontier that has been readable for a grace period. Stores only follow it.

| Question | Options | Choice |
|---|---|---|
| The grace period | `retention`/16, which would give a consumer 11 days | 15 s of wall time, since expired predictions must leave within 30 s. It counts only while the join advances and is current, or an outage would hide late examples (core-5) |
| Who computes it | Each store, from its table of cuts, with no new format | The controller: only it knows when a cut was joined. The cut also has the settled frontier, or a new controller would show expired predictions for 15 s |
| Unmatched labels | By the expiry time | By the deletion time less `retention`. A cluster without watermarks would otherwise never list one. There is still one time for listing and claiming |
| A `retention` near the longest window | Refuse it | Accepted. The frontier postpones each expiry a little, and `status` says so |
| The store's copy | A column in `CutTable`, which changes every chunk | A table of the cuts in which it is postponed, normally almost empty |
| Cuts of earlier releases | | `ExpiryTable` computes the time that applied them, and no later time is lower, so nothing that they gave up returns |

A wrong guess: while the join is stalled, the change feed first answered 503 for every change that might have expired. `StalledJoinExpiryTest` showed that this stops a consumer that starts from cut 0.
It now hides those before the settled frontier, and answers 503 only between that and the frontier.

Another: the example calls first followed the expiry time alone while deletion lagged. On real processes, an outage of 11 minutes then left 31-day-old predictions in them, at a `retention` of 10 days (K19).
They now treat that lag like a stalled join, in `findOverdueTime`.

## Costs

- After a clock step of over 10 minutes, look-ups show what only the new time has expired, and it takes labels, until deletion follows.
- A source without watermarks postpones erasure without a limit.
- A consumer of the change feed has 15 s to begin reading examples that come after `retention`.

## Not done

- **Aliases stay permanent.** The contract says that one names its request id for good. An expiry of each entry would also let a rejected conflict take over the name.
- **No trainer runs.** The join keeps what the trainer has not read; see [K43](bug-K42-K43-erasure.md).
- **The training sample** keeps a record for 1.5 times the longest window if `retention` is shorter.
