# The configuration has versions, and an index is a permanent id

## Problem

A cluster could never gain a label source or a window, or change its retention. A list index was identity, order and precedence at once, and is in every label event, cut,
journal entry and checkpoint.

## Ids

| Option | Verdict |
|---|---|
| New id fields, with lists in precedence and length order | Every stored array by source, feed or window would need a migration, and a translation at each change |
| **Lists only grow, and the orders are separate** | Chosen. No stored byte is rewritten. An array from an earlier version is a prefix, so `CutSummary.adaptToConfig` only pads it |

The order of two sources never changes, so the newest precedence resolves every earlier cut as before. That is why a source cannot be moved or removed.

## One mechanism

The changes are a list in `Schema`, beside the features and policies. That already reaches every node before the cuts that need it, survives a restart without coordinators, and is in backups
and recovered copies. A state entry of its own would have needed each of those again. A cut names only the number: the whole list in each of four cuts a second would grow the archive for nothing.

The cut loop plans with changes that are not yet committed. Writes are ordered and a failed one ends the term, so no cut can name a version that is not stored. It also fixes the last cut of the old
retention exactly. With the command's time instead, a scorer would have acknowledged a sliver of event times that the join had already expired.

## Retention

The retained time is `max(time - retention, what the earlier version had reached)`, so it never decreases. Held labels are stored with an expiry that includes the retention. They keep using
the initial one, and the threshold that it is compared with is translated, so a longer retention loses no label. Label and index files that were merged under a longer retention keep their span until they expire. Files with records are rewritten by the new one.

A scorer that has missed a change must not answer 400. It needs [a controller's lease](state-lease.md) before it refuses an expired time, an unknown source or an unknown window.

A longer retention stops expiry, so the records that had expired are [erased at once](../bugs/0.4.1/config-2-longer-retention-keeps-expired-records.md).

## Windows

| Option | Verdict |
|---|---|
| The frontier starts at the command's time | It would assert that a window has closed before its length has passed |
| **The frontier is as any other's, and emission also needs `event_time > start_time`** | Chosen. Expiry takes the later of the two, so a new window postpones no earlier prediction |

Models are trained on the initial windows alone. The learner's stages need every prediction in every window, and for a longest window's length a new one has a hole. The gain of one more stage was not measured.

## Sources

The delay history of a new source is empty, which the estimate read as "has never had a label" and passed. Now either its watermark counts, or only the cohorts after its addition are evidence.

The guess was that a source without history would be harmless to the learner. It was wrong. Mean score over true fraud rate, with a fourth source from day 110 (`AddedSourceTest`'s traffic, one seed):

| The source reports | Learner alone, days 118 to 170 | Gated | With its history imported on day 115 |
|---|---|---|---|
| Nothing (to day 130) | 0.97 to 1.01 | The same | |
| Half of the fraud again, sooner | 1.19 to 1.88 | 0.92 to 1.00 | 0.96 to 1.00 from day 116 |
| A quarter that nobody reported before | 0.88 to 1.59 | 0.70 to 0.79, the old labels' level | 0.96 to 1.01 from day 116 |

The two cannot be told apart until the labels are mature, so holding the level is right. But the gate said `feed_changed: 130 times its usual fraud labels`, advised `models resume` when the learner was at 1.9,
and never ended: on day 206 the ratios were 0.86 and 0.76. Now the warning is `source_added`, it names the import, and the change is accepted after the longest window and a week: 0.96 to 1.05 from day 178.

## Tests

The store's property test changes the configuration about ten times a run, against the naive join. It and the simulator (seeds from 4,000,000) both found a cached timeline for unlabeled rows that lacked the new window.

## A change of the retention in release 0.4

| Change | Result |
|---|---|
| Longer | What had expired stays expired, and its `event_time` still gets a 400. Everything else stays for the new retention, held labels too. Expired records that were not yet erased may stay on the disks, unreadable, as long as live ones of their age |
| Shorter | Older predictions, cuts and model versions expire, **which cannot be undone**. Older held labels become unmatched, and are no longer listed once they are twice the new retention old. The records leave the disks by the new retention's deadline, counted from the command. An earlier backup keeps them, and restores them with its own retention |
