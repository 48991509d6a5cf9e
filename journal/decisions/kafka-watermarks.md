# Watermarks for a Kafka topic

**In release 0.4.** The two rules for a watermark hold. The cluster now [stores the offsets](source-positions.md) too, and [derives the watermarks](source-facts.md) from them. The first rejected
message holds its partition.

A watermark that is too high makes the model train on missing fraud, and one that never moves stops training. The connector has to
tell an idle partition from a blocked one.

| Rule | Verdict |
|---|---|
| The highest label time seen, less a bound | Rejected: an idle partition never advances, and one label with a wrong date closes windows |
| Skip a partition after an idle timeout | Rejected: a blocked partition looks the same, which is scenario 1 of the failures that other systems shipped |
| Watermark messages from the producer | Kept, as the default. It is the only rule that notices a producer's outage |
| Clock, then end offset, then wait until that offset is passed | Kept, behind `--max-lateness`, for producers that cannot be changed |

Two details of the second rule matter. The consumer's own `endOffsets` under `read_committed` returns the last stable offset, which an
open transaction holds still, so a blocked partition would look caught up; the probe asks the admin client for the high watermark. And
`auto.offset.reset=earliest` would skip deleted messages in silence, so it is `none`.
`KafkaConnectorTest` has a case for each.

## A group without offsets

The first version sought to the beginning of a partition that had no committed offset. Kafka expires an inactive group's offsets after 7
days, which is also its default retention, so the one outage that deletes unread messages also erased the evidence of it.

| Option | Verdict |
|---|---|
| Take the group for new if the source has no watermark yet | A connector that never sent one would still skip messages |
| Store offsets in the cluster or in a compacted topic | Detects it exactly, but adds an API or a topic, and a first start is still ambiguous |
| Stop, unless a flag says that the group is new | The flag would stay in the service's definition and hide the next expiry |
| Stop, unless a flag names the offsets before which deletion is accepted | Chosen. A stale flag is harmless. It costs one step on a first start with an old topic |

Malformed messages go to a topic rather than a local file, since a connector's machine holds no other state and may be replaced.

## The rules of release 0.4.0

With `--max-lateness D`, the connector reads the cluster clock, T (or its own, if that is earlier and no `clock` is configured), and then the end of the leader's log.
Once it has passed that offset it sends T − D, so an idle partition advances. A partition does not advance while it has:

- a backlog or an open transaction;
- an unreachable leader or in-sync replica, or one that names another leader;
- fewer in-sync replicas than `min.insync.replicas`. Without the permission `DescribeConfigs` on the topic, every replica must be in sync.

`TOPIC.rejected` is created without expiry, and with the topic's replication factor. While it is unavailable, valid labels go on until 32 MiB of rejected messages wait, and no offset is committed. If it refuses a message, as for its size, it gets an empty one with the two headers.

| Event | Effect |
|---|---|
| A message is up to 10 minutes ahead of the cluster clock | Its partition waits until the cluster accepts it |
| The cluster is restored from a backup | The connector reads again from the backup's offsets, and its watermarks are held until `sources resume`. It needs a restart only for a new address, token or authority |
| A second `--group` reads the same topic for the same source | Its connector stops with an error. A new group takes over 10 s after the old one has stopped. The same holds for a second `--accept-topic-id` |
| The group's offset is moved ahead | The connector reads again from the offset that the cluster has |
| Kafka loses messages that the group had read | The connector stops with an error. After a reset of the group's offsets, it reads that partition again. The cluster's leader epoch also exposes a loss that an earlier reset or a restore would hide |
| The cluster's offset has no leader epoch, like those of release 0.3.0 | The connector reads that partition again from its first retained message, and rejects its malformed messages again |
| The topic is compacted | The connector refuses to start, if it has the permission `DescribeConfigs` |
| The topic is deleted | The connector stops with an error |
| The topic is created again, or is in another Kafka cluster | The connector stops with an error. Import any labels that were unread, and pass the `--accept-topic-id` that it names; it has no effect between a restore and `sources resume` |
| The cluster or the brokers are down | The connector waits, and its watermarks stand still |
| Kafka deleted messages that the group had not read | The connector stops with an error, so that no watermark passes them |
| The group has no offset, and Kafka has deleted messages of that partition | The same, since a new group looks like one whose offsets have expired |

The last two errors name each partition's first retained offset. Import any missing labels from a file, and start the connector with
`--accept-deleted-before 0=1200,1=980`. The option can stay: it skips no retained message, and accepts no later deletion, nor any between a restore and `sources resume`. In a topic that was created again,
it accepts only a deletion up to exactly that offset, and only after a start with `--accept-topic-id` has named that deletion. The connector cannot detect unread messages that compaction removed, so do not compact the topic.
