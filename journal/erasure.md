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

## What went wrong

- The search of the simulated disks found the card in eight base checkpoints on each coordinator. Those were kept until their oldest record expired, which in a young cluster is a whole
  retention. A base from before an erasure now goes after 3/64 of the retention.
- The store's test failed after splits: the id index was asked to prefetch the hash of a tombstone outside its range.
- A table's write buffer is inline in the manifest, and never expires on a quiet cluster. A purge therefore flushes each buffer first.
- The auditor took a revision of another client's prediction for a repeat, since it does not know that client's features.
