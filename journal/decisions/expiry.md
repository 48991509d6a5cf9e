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

The controller writes an `Expiry` into each cut: the lower of its time less `retention`, and the lowest frontier that has been readable for a grace period. Stores only follow it.

| Question | Options | Choice |
|---|---|---|
| The grace period | `retention`/16, which would give a consumer 11 days | 15 s of wall time, since expired predictions must leave within 30 s. It counts only while the join advances and is current, or an outage would hide late examples (core-5) |
| Who computes it | Each store, from its table of cuts, with no new format | The controller: only it knows when a cut was joined. The cut also has the settled frontier, or a new controller would show expired predictions for 15 s |
| Unmatched labels | By the expiry time | By the cut's time less `retention`. A cluster without watermarks would otherwise never list one. There is still one time for listing and claiming |
| A `retention` near the longest window | Refuse it | Accepted. The frontier postpones each expiry a little, and `status` says so |
| The store's copy | A column in `CutTable`, which changes every chunk | A table of the cuts in which it is postponed, normally almost empty |
| Cuts of earlier releases | | `ExpiryTable` computes the time that applied them, and no later time is lower, so nothing that they gave up returns |

A wrong guess: while the join is stalled, the change feed first answered 503 for every change that might have expired. `StalledJoinExpiryTest` showed that this stops a consumer that starts from cut 0.
It now hides those before the settled frontier, and answers 503 only between that and the frontier.

## Costs

- A source without watermarks postpones erasure without a limit.
- A consumer of the change feed has 15 s to begin reading examples that come after `retention`.

## Not done

- **Aliases stay permanent.** The contract says that one names its request id for good. An expiry of each entry would also let a rejected conflict take over the name.

## Training's copies

| Problem | Options | Choice |
|---|---|---|
| No trainer runs, so the join keeps what it has not read (K37, K43) | A command that resets training, with the manifests' counts moved into the join; skipping the unread cuts, which makes those counts wrong | A joiner trains. A trainer has no local state, and a joiner is up whenever there is something to erase. It begins once the checkpoint is 1/32 of `retention` old, so that a restart of the only trainer puts no load on the join |
| With a `retention` below 1.5 times the longest window, the sample kept a record for that long (erasure-2) | Refuse or raise such a `retention`, against the contract; drop rows at their expiry, which leaves none with the longest window's label ([training-5](../bugs/0.3.1/training-5-no-examples-at-minimum-retention.md)); strip the ids, which leaves the features | The sample gets 3/64 of the 1/8 that erasure may take. Base checkpoints get the other 3/64 instead of 6/64, which is what the join keeps for reproductions anyway |

The shorter sample costs some calibration. With `retention` equal to a 7-day window and 2,000 payments a day, two segments were scored at 1.04 and 0.96 of their fraud rate, in one run. The grace period
is 1.75 days at that clock's speed. With it removed, as on the wall clock, they were at 1.10 and 0.92. The sample of 1.5 windows had given 1.02 and 1.00.

## The rules of release 0.4.0

Cuts and model versions stay readable for `retention`. Expired predictions leave the example calls within 30 s. While the newest joined cut is over 15 s old,
they omit those that would have expired since. The change feed answers 503 for a change of one where that is uncertain.

| Situation | Result |
|---|---|
| A frontier has not passed a prediction that is older than `retention` | The prediction stays, and takes labels. `status` names the window; send the missing watermarks |
| The frontier then passes it | It expires once its last example has been readable for 15 s of wall time, or a quarter of `retention` if that is shorter. A read that has begun by then gets all of them, or 410 |
| A backfilled payment passes `retention` before a cut holds it, behind every frontier | It got no example. Since 0.4.1, [expiry waits for its cut](../bugs/0.4.1/record-4-backfill-expires-before-its-cut.md) |

With a `retention` below 1.5 times the longest window, the learner has at worst the predictions of 3/64 of `retention` with that window's label.

An expired prediction that has had a label still counts, so a redelivered event is held and labels no later use. Nothing is known of one that never had a label: its
first event goes to the next use if it is dated within those 2 days before that. So send `event_time` if ids are reused.

## A listing of versions that expire

In simulator seed 4741004, version 33 expired between two pages of `GET /v1/models`, and the reply had 32 and then 34. Each page starts at the oldest retained version, which is right only for the first.
A later page that does not continue from the previous one now fails the reply (`ManifestPagesTest`).
