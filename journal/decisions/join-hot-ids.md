# Any number of events for one request id

## Problem

One id's label events were one value of a table, decoded into one map for the duplicate check, the timeline and each merge. With a heap of 512 MiB,
3,000,000 distinct events were joined, and at 3,250,000 the join stalled, on every replica in turn. Held events, the references to an id's
records and the table of deadlines grew in the same way. A feed that sends a constant id with the current time gets there in hours.

## Options

Only the last was built; the costs of the others are estimates.

| Option | Verdict |
|---|---|
| Refuse or drop events beyond a cap | Bounded, but the API lists every distinct event, counts the held ones, and moves them when an id is reused |
| Split values into parts, and stream every merge and read | Bounded memory, but each training round and export that meets the row decodes all of its events: seconds for 100 million |
| Overflow into a table keyed by the event's hash | One table serves the duplicate check and the listing, but a claim would run in hash order. Label effects depend on the order, so the results could not be compared with the naive join |
| Summaries in the row's own value | A feed that flips the label in every cut adds 350,000 a day, so the value is unbounded again |
| **Overflow in arrival order, an index by event hash, and summaries keyed by descending cut** | No result depends on the limit, and a read as of any cut is one seek |

A source's label depends on three events: the deciding one, the earliest, and the earliest fraud. Those, the highest attempt and cumulative change
counts are the whole summary. An example's revision is a difference of two counts. [Label ids](label-identity.md) add a tree.

The limit is 64, and 2 to 16 in the property test and the simulator, where most reused ids therefore overflow. The comparison with the naive join
passed unchanged. `OverflowTest` bounds the bytes that one redelivery and one read allocate after 60,000 events.

## Result

Three nodes with `-Xmx256m` on a shared 32-core VM, one run, in batches of 50,000:

| Input | Until `flush` returned |
|---|---|
| 10,000,000 events of one prediction | 91 s |
| 10,000,000 held events of another id; `held_label_count` was exact | 100 s |
| The prediction that claims those | 87 s |

The claim is one task of the store's loop, and is longer than the 15 s after which a joiner reports a stall. Each new owner would have started it
again. So a scan reports progress page by page, and a store counts as progressing while any store on its loop does.

Files that merges replace during the claim are deleted only after it, because listing the files in use needs the same loop: 4.9 GB on the owner against
0.9 GB on a replica. A claim that yields between pages would fix that, and would let the partition answer reads meanwhile. Not built.

## Upgrade

An older checkpoint may hold millions of events in one value. It opens, and the row overflows when it is next used; that one conversion needs the heap
that it needed before. A manifest keeps format version 2 until an id overflows, so that old and new nodes can take over from each other during an upgrade.
