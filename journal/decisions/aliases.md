# Aliases

## The problem

Disputes name a charge id or an acquirer reference number, so users had to keep their own 180-day table from those keys to request ids. The contract asks for three things:
the first logged request id of an alias wins for good, a label is resolved *in the first cut that holds both* it and its alias, and results depend only on the cuts.

The join partitions everything by the hash of the request id, and partitions had never exchanged data. A label that names an alias does not know its partition, and an alias
that goes to the partition of its request id cannot see a conflict in another.

## Options

Only the last was built. The costs of the others are arithmetic, not measurements.

| Option | Why not |
|---|---|
| The scorer resolves the alias when the label arrives | The result depends on how far the join is at that moment, and labels would get 503 while it is down. An early label still needs a second path |
| The alias's partition logs the resolved label again | It is the least code, since a repeated label changes nothing. But the label lands in a later cut, which depends on timing, so `flush` and watermarks would pass a label that is not applied |
| Every partition gets every alias and every such label | No exchange. But each must store all aliases to agree on conflicts: with 200 partitions, 200 times the disk and the writes |
| The controller resolves labels before it commits a cut | It puts an unpartitioned table of billions of rows in the process that must fail over in seconds |
| **The alias's partition resolves, and the cut ends with an exchange** | Chosen. Each alias is stored once, and a cut without aliases costs one more byte per shuffled chunk |

## The exchange

- **Which cuts have one.** The scorer that splits a chunk of the log sees all of its entries, and sets a flag in its reply. So every joiner reaches the same decision, and the cut's format is unchanged.
- **Replay.** Partitions checkpoint at different cuts, so one that replays needs what others resolved before their own checkpoints. The outbox is therefore a table of the store, kept until the lowest committed checkpoint has passed it.
  The journal's rule of expiry would have been wrong: it follows the trainer, which can pass a checkpoint that cannot commit.
- **Order.** Examples do not depend on the order within a cut, but the effects that the completeness estimate reads do. Events are ordered by the slot of the alias and then by the log, which no split changes.
  That also makes a position a plain number, so a read continues at another owner without a cursor.
- **Deadlock.** The first idea was to pause the store, as a read from the bucket does. But one feed serves all partitions of a joiner. If that joiner takes over the partition that it waits for, the paused stores fill the feed's backlog and the
  replay never starts. So the feed waits instead, and drops the exchange when a partition is added. Starting again is safe, since a repeated label changes nothing.
- **Stall detection.** A store without progress for 15 s loses its partitions, and a waiting store makes none. Exempting waiting joiners would hide a hung disk, which then stops every partition. The joiner probes its store loops instead.
- **Broken links.** Before, a link between two joiners carried only files. Now it would stop the join, and the controller would see nothing wrong, so a third joiner relays.

What it costs: one request per joiner and partition in each cut that has aliases, and the other partitions no longer run ahead of a failed one. The joined cut waited for that one anyway. The exchange has not been timed on a large cluster.

## The table

An alias is appended without a read, because there may be one for every payment and only a few percent are ever used. The table keeps a key's parts in log order, so the first is the winner and conflicts are found when they are listed.
A merge drops redeliveries, and conflicts beyond 64. That is independent of when merges happen, since each of a key's first 65 distinct ids is also among the first 65 of any run of its parts.

Aliases never expire. Dropping them after twice the retention would bound the disk, but "for good" then fails: the next conflicting id would win.

Aliases have their own namespace. With a shared one, existing label senders would need no new field, but every cut with a label would need an exchange, and a numeric reference that equals a request id would make the result depend on the order of arrival.

A label that is held under its alias counts as an unmatched event, so the gate notices a feed of aliases that stops. When it is resolved it is subtracted again, and counted by the partition of its request id only if it is new there.

## Checks

| Check | Result |
|---|---|
| `PartitionStorePropertyTest`: every query against a naive model, through splits, expiry and repeated exchanges | 20 runs pass |
| `AliasTest`: 24 orders of payment, alias and both forms of a label, in 8 batchings | All pass |
| `bin/simulate 2000000 158`: whole clusters under faults, with the auditor | 158 seeds pass |

## The exchange in release 0.3.0

An alias, and the labels that name it, go to the partition of the alias's hash. That partition writes each resolved label to its *outbox* for the cut. A cut that has any alias
or any label that names one ends with an exchange: every joiner reads every partition's outbox, and applies the labels of its own ranges. Other cuts have no exchange, and scoring has no part in it.

| Event | Effect |
|---|---|
| An owner fails | The other partitions wait in the exchange until the new owner has replayed that cut. It reads their outboxes, which are kept until every partition has a later checkpoint |
| A partition splits | Both halves inherit its aliases and outboxes |
| Two joiners cannot reach each other | A third relays their requests |
| A partition is declared lost | Its aliases are lost with it. Send them again |

## Costs of a read

Storing an alias reads nothing. A label that names one reads up to 16 KiB from each of the partition's alias files, which merge up to 16 GiB, and `GET /v1/alias-conflicts` reads all of them.
