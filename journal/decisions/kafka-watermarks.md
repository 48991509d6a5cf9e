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
