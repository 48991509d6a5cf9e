# Erasing a cardholder

## Problem

An operator must remove one person's payments from a store whose files are immutable and whose every result is a function of numbered cuts. The data is in the log, the
blocks, seven tables of the join, the bucket, the aggregates, four samples of the trainer and its checkpoints. A model wrote and tested this; nothing was measured at scale.

## Options

These were compared by reasoning, and only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| Where is an erasure recorded? | A list in the metadata store | It would grow for good in ZooKeeper, and a replay would need to know at which cut it took effect |
| | A log entry for each id | Chosen. Failovers, splits and backups need nothing new |
| Who gets a tombstone? | The id's partition | An alias lives in the partition of its own hash, and after a split the other half holds the row too |
| | Every partition | Chosen. It costs 16 bytes an id in each, and a Bloom filter of at most a quarter of the write buffers |
| When are files rewritten? | At once | A standby trainer would replay its rounds with other changes, and a late copy of the aggregates could not learn which keys to correct |
| | After the trainer's checkpoint and the period of reproductions | Chosen, as for expiry. The budget is 1/64 of the retention to collect a batch, 3/64 of waiting, and 4/64 for rewrites and the bucket's passes |
| What happens to a later record of an erased id? | It is dropped | Its scorer has already counted it in the aggregates, and nothing would remove it |
| | It is a row that is erased on arrival | Chosen. The aggregates get its tombstone, and a later purge removes it |
| What does training see? | Each example is retracted | Retracted frauds are what the gate and the learner take for reversals |
| | The row leaves the samples, and emits nothing more | Chosen. Past counts stay, and later windows count neither the example nor its label |

## Results that can be trusted

The check in `erasure-check.md` found that the command could report success and leave data, or erase too much.

| Question | Option | Verdict |
|---|---|---|
| How is an id file read? | Every line as it is | Padding, quotes and byte order marks made other ids, without any sign |
| | Refuse all of those | `--output` could not hold such ids, and imports read the same file without complaint |
| | As one CSV column, through `TextFile` | Chosen. `--output` quotes what needs it. A delimiter or an invisible character outside quotes is refused with its line |
| Which ids matched nothing? | Look each up before its tombstone | A repeat after a lost reply, or a failover within the job, would find nothing for any id |
| | A bit in the tombstone, read afterwards | Chosen. The id's partition sets it when it applies the first tombstone, so every repeat has the same answer |
| An id that another card also used | A tombstone for one prediction | Rule 18 discards later writes by id, and `--output` has only ids, so a restore would erase both anyway |
| | Refuse the job, and list the ids | Chosen. `--reused-ids` then decides. Event times are compared, since counts would let an expired match hide a live prediction |
| Over 200,000 matches | No limit | The ids are in the metadata store, and the limit also stops `--feature country=US` |
| | Pages in the order of the ids, on request | Chosen. Each page costs a scan |
| An erased alias's conflicts | Read the table for each new alias | It would cost every alias a read of each file, from the first erasure on |
| | A tombstone for the alias | Chosen. The purge goes through the files oldest first, so it meets the first entry before the conflicts. New aliases are read only while a purge runs |

## What went wrong

- The search of the simulated disks found the card in eight base checkpoints on each coordinator. Those were kept until their oldest record expired, which in a young cluster is a whole
  retention. A base from before an erasure now goes after 3/64 of the retention.
- The store's test failed after splits: the id index was asked to prefetch the hash of a tombstone outside its range.
- A table's write buffer is inline in the manifest, and never expires on a quiet cluster. A purge therefore flushes each buffer first.
- The auditor took a revision of another client's prediction for a repeat, since it does not know that client's features.

## The steps in release 0.4

| Step | What happens |
|---|---|
| Select | The joiners compare each record with the value's keyed hash. The controller commits the ids |
| Log | A scorer appends a tombstone for each id. The shuffle gives it to every partition, since any may hold an alias of the id |
| Apply | The id's partition marks its rows with that cut. Clients' reads omit them at once, and the aggregates and the trainer get a removal with the cut's other changes. A partition answers no client before it has applied that cut, which each export [gets from the controller](../bugs/0.4.0/erasure-13-stale-nodes-export-erased-rows.md) |
| Purge | Once the trainer's checkpoint has passed the cut, and 3/64 of `retention` too, each partition rewrites its files. The trainer's earlier checkpoints are deleted by then |

- The erasures of each 64th of `retention` rewrite every partition's labels and aliases once, and the block files that hold an erased row or were inherited in a split.
- A large key's `max` and `distinct_count` keep an erased value until it leaves the window. A discarded write counts in aggregates until its cut is applied, unless [its erasure is recent](../bugs/0.4.1/erasure-14-discarded-write-counts.md).

Another id has an erased id's 64-bit hash with a chance of one in 10^19. For 3/64 of `retention`, a repeated `--feature` selects the same ids again.
