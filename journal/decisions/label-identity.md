# A label names its dispute and its payment

## Problem

Testers, which are models, found three wrong answers from valid events. A source had one label per payment, so winning one dispute withdrew another's fraud (connectors-11).
A fixed revision for Stripe's lost disputes hid that, and made an overturned dispute stay fraud (clients-14). And the first label of an expired payment went to the next use of its id (join-1b).

No mapping can fix the first two: a win must follow its own dispute's creation and precede the other's, which is a cycle in any total order. For the third, an entry for every expired
prediction was built and undone. It took 4.27 instead of 2.40 µs and 13.7 more bytes a prediction, and a compact one still 8.46 bytes beside the 9 that stay local.

## Decisions

| Question | Choice | Why |
|---|---|---|
| An event without `label_id` | It applies to every id, and is a label of its own only while there is none | Stored events keep their results, and a dispute that was opened before the upgrade is closed by an event with an id |
| A label before every use of its id | It may lead by 2 days, or `dedupe_window` | A date in any zone fits. Only a label within that time before a reuse stays ambiguous, and `event_time` settles it. Cuts without an `Expiry` have no limit, so a replay after the upgrade changes nothing |
| `LabeledUses` | Kept | The first plan was to delete it. But a redelivery within those 2 days would then move to the next use |
| A label's `event_time` before `retention` | Accepted | A 400 would lose the labels of a paused source whose predictions still wait for them, and would fail a redelivery |
| `date_only` | The event sets the value in every window, and the attribution only from a day on | Ignoring it in short windows would keep a fraud there that it reverses |
| The format | Flags in bits that were 0 | Old bytes need no conversion. The flag says `attributed`, so that old events read as unattributed. A stored event takes one byte more |

## Many ids on one payment

An overflowed prediction's summary was three events per source. With ids, the outcome is a minimum over a set from which any event can remove the minimum, and one event without an id can change every label.

| Option | Verdict |
|---|---|
| All ids in the summary | Unbounded in the heap and in each cut's write |
| Keep the deciding ids, and scan again when one changes | Disputes that close in the order of their opening take quadratic time |
| Scan once a cut | Linear work in every cut, and no effect per event for the completeness estimate |
| **A hash trie whose inner nodes keep their subtree's deciding ids** | Built. An event reads one path. A node also keeps the id that an event without one would override first, which prunes that event's descent |

The last reversal read 55 KB with 1,000 ids and 198 KB with 16,000 (`LabelIdTest`). On three nodes that shared three cores of a busy machine, one run joined 50,000 new ids of one payment in 8.8 s,
and their withdrawals in 15.3 s. A profile has 60% in merging nodes and 35% in reading them; it was not tuned.

## Limit

Each new use of an id reads that id's held events if one of them may name its time.
