# Stream positions and added partitions

**In release 0.4.** The controller still commits each batch's offsets. It no longer stores a watermark with them, but [derives it](source-facts.md).

## Problem

A review reproduced four ways in which a watermark passed labels that had not arrived: a partition added to the topic (14 of 30 labels), a topic that
was created again (10 of 20), a restore of the cluster (100 of 100), and messages that went to the dead-letter topic. A deposed Kafka leader was a fifth,
found by reading. In each, the connector alone decided that it had read everything.

## Where the second opinion lives

| Option | Verdict |
|---|---|
| Stop if the cluster's watermark is behind the one that the group committed | Misses a restore between two watermarks, and needs an operator to rewind |
| The connector asks for the cluster's position, then sends the watermark | A restore between the two calls passes. That is likely: a connector spends the outage retrying its current call |
| Offsets as log entries | Exact, but changes the log's and the cuts' formats |
| **Each batch names its offset range. The scorer logs the labels, and the controller commits the position with its watermark** | Chosen. One call, so a restore cannot fall inside it. It costs a metadata commit per batch that has messages, and ingestion from Kafka waits while there is no controller |

The topic's id is stored with the position, since Kafka deletes a group's offsets with the topic. [source-facts.md](source-facts.md) has the way from there into the cuts.

## Adding partitions

| Option | Verdict |
|---|---|
| Renumber or append feeds | The feed index sizes arrays in the log, the cuts, the join's label effects, the delivery history and the trainer, all of them stored |
| Fold in the connector, with a custom assignor | Helps Kafka alone |
| **Fold in the controller: partition N uses feed N mod C, which gets the lowest watermark** | Chosen. No stored format changes. A paused partition holds its whole feed, which is conservative |

## The deposed leader

| Option | Verdict |
|---|---|
| Produce a probe with `acks=all` | Needs write access, and puts foreign messages into a topic that others read |
| `describeMetadataQuorum` | Needs a cluster-level permission, and the admin client does not say which broker gave the end offset |
| Fresh metadata through the admin client | It picks the least loaded broker, which may be the deposed one |
| **Ask each in-sync replica directly, and send the leader epoch** | Chosen. A successor is one of them, as with `acks=all`. It uses Kafka's `NetworkClient`, which is not a stable API; `KafkaConnectorTest` cuts a real broker off from its controller |

The first version of that test also passed on 0.2.0, apparently since the broker reached the controller at its advertised address, past the proxy. With that closed, 0.2.0
lost the label, and the new code held the watermark but never resumed: the consumer kept taking its metadata from the deposed broker. The connector now
creates its clients again from the brokers that know the successor.

## Rejected messages

The first one holds its partition. [source-facts.md](source-facts.md) says why the earlier rule, 10 messages and 2% of a sample, was given up.

## Version numbers after a restore

A restored ledger cannot know that it is old. Guessing a restore from deleted position files also fires when an identity directory is replaced, and gives no
bound for the skip. So each coordinator keeps the highest version number in its identity directory, and a new term skips 100 past it if the ledger is behind.
The first version learned the number from the published progress, and a cluster stopped right after a rollback had not saved it; the controller now sends it
with each announcement. A restore onto machines whose identity directories are lost too is not detected.
