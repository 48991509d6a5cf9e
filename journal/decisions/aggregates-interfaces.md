# Aggregates in the interfaces, and how they are checked

**In release 0.4.** These decisions hold. RocksDB, which the warm-up's row names, was replaced by [a store of our own](aggregates-storage.md#a-store-of-our-own).

An aggregate is an entry of the schema, so the log, the join and the learner carried it unchanged. The price was that every list of the schema showed it as a caller's feature:
records, exports, the client's schema and the import's columns. The warm-up sent aggregates, got a 400, and gave up. All of this was written and tested by a model.

## Decisions

| Question | Choice | Other option |
|---|---|---|
| The client's feature indexes | They count only the caller's features. The wire has names, so they need not equal the schema's | Listing aggregates with a flag. A program written for 0.3.1 that fills every listed feature would get 400s |
| The type of a derived column | `FeatureColumn.kind`, in replies | Inferring it from the field that has values fails for a batch without rows, from which an export takes its Parquet schema |
| Values for the reply | The listener is offered the pooled record, and copies only if it was asked to | Keeping each record until its append ends costs every request a copy |
| `return_derived_features` in a batch | One flag. The Java client sets it if any row asks, and decodes only those rows | A flag for each row saves reply bytes only in a process that mixes both kinds |
| Retiring a key or an input | 409, unless immediate | A plain retirement promises a model without the feature, but that model would still read the aggregate, whose sum then decays to 0 |
| The warm-up | The real batch and index code on a private store in memory | Calling the real copies would count the samples. RocksDB and the peer calls stay cold |

Three nodes that shared three busy cores warmed up on 8,944 requests in 5.2 to 5.9 s with the three aggregates of `examples/config.yaml`, and on 13,760 to 15,136 in 3.7 to 3.9 s without them (one start each).
The latency of the first requests was not measured.

The HTTP fast path had a hole: it first compares a name with the feature that it expects, which was index 0. In a schema without features of the caller, that is an aggregate.

## Checks

A value depends on which concurrent requests the copies had, so both checks compute bounds: the predictions that must count, and those that may.

| Check | Result |
|---|---|
| `checks local aggregates`: every value of every reply, through a kill and a pause | 74,471 values, of which 53,441 had one right answer. None was wrong, and none was missing except on the paused node's own requests, which are exempt |
| `demo --seed 1` | 1,808 sampled checks passed; 2 of 570 keys were missing |
| `chaos --seed 1 --seconds 90`, with a restart of all nodes and two wipes | 1,763 passed; 68 of 668 keys were missing |
| A LightGBM model on the 14 aggregates of the guide, trained on an export and imported | 2,532 served scores were within 6e-8 of the library's |
| The learner, on bursts that only aggregates reveal, of which 80% of the later payments are fraud | A mean score of 0.76 for fraud, and 0.02 for the rest |

The auditor fails if every sampled value is missing, so that it cannot pass on nothing. Two of 60 simulated seeds failed that: their faults restarted two zones every few seconds, and payments stopped as soon as the copies were in sync.
Those seeds now send payments for 3 s more.
