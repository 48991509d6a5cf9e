# Watermarks are derived from stored facts

## Problem

`SourceRegistry` had grown to 766 lines without a unit test. It stored each partition's watermark, and patched it at every resize, restore and change of topic. Four detectors with five
thresholds decided whether rejected messages held it. Testers, which were models, kept finding inputs between them: up to 9 rejections held nothing, even if they were all of the fraud
(clients-25b, 101b, 111, 112). Imports reported their sizes, so that the planner could guess which labels they had been (clients-54, 56, 76). Aliases had no watermark (K24).

## Rejected messages

| Option | Verdict |
|---|---|
| A share of a sample, with rules for runs and for fraud | Each counter-example added a threshold |
| A count a day, set for each source | No denominator to dilute, but the tolerated messages may still be all of the fraud |
| Count them against `completeness` | A rejected message has no reliable time, label or number of items |
| **The first one holds its partition; `--on-rejected skip` is the user's own statement** | Chosen. One bad message can hold training, so the status and an alert name its offset |

A hold belongs to the partition and not to the topic, so retiring or replacing the topic does not end it. The hold of a removed partition limits all others.
It limits manual watermarks too ([D6](../bugs/0.4.1/D6-manual-watermark-passes-a-hold.md)).

## Facts and derivation

`SourceFacts` has what was reported, and pure functions apply events to it. `SourceWatermarks` derives the watermarks. The partition count is derived too: the highest of the configured one,
the operator's and the topics'. That removed the special cases for a resize below a topic's count.

`SourcePropertiesTest` checks safety and liveness on 300 random histories each, against a model of the messages. It caught each of three planted faults: a hold that limits nothing, a topic that does not count for a partition that it has not reported, and a gap that is accepted.

| Way into the cuts | Verdict |
|---|---|
| The controller answers with the feed's watermark, and the scorer logs it | It was so. Every command that could release one had to make a scorer log it, and a cut could not show a partition's own |
| **Each round takes a snapshot, which counts once the log's barrier covers that round** | Chosen. It is the gate that a flush uses |

Two first attempts were wrong. A snapshot alone dropped an acknowledged watermark if a topic was announced before the next round; `KafkaConnectorTest` showed it, and the registry now
keeps each feed's highest in memory. A failover in that interval can still drop it, which only delays a frontier. And `watermarks` in a cut first had each partition's own value. That broke a reader
that waits for partition 0 and expects the labels of its whole feed, as the documents allowed, so those values are in `own_watermarks`.

## Offsets without a leader epoch

The conversion marks them, and the connector reads such a partition again. Giving them epoch 0 was considered: it needs no mark, but Kafka's consumer would then report a truncation after every ordinary change of
leader. A rule in the controller for all offsets without an epoch would loop on a reader that never has one.

## Labels without a partition

An import sets `covers_other_partitions`. At first an omitted `partition` meant the same, which also covered the command of 0.3.0. But the default is documented as 0, and a released gRPC client cannot send a 0:
any paused partition then held the windows of such a client, against rule 9 ([check-0.4-inputs.md](../runs/check-0.4-inputs.md)).

Each such label is marked, so the planner knows its cohort and delay, and counts it at the lowest watermark of its source. A large import would then hold the windows for as long as its cohorts are kept. So a second
estimate leaves out cohorts.

| Cohorts left out | Verdict |
|---|---|
| All up to the last one with many such labels | Failed 2 of the 3 cases of `waitsForAFeedThatMayHaveCarriedTheImportedLabels`: an import in the middle of the history may be a paused partition's burst |
| **Only those at the start of the history** | Chosen. A large import into the middle makes a paused partition hold its windows as its whole source would, until those cohorts are dropped |

## The alias watermark

It goes through the controller, like a connector's. A slot in the log's arrays would have avoided the controller, but their stored length is the number of feeds, which is to become variable.
It is in event time and limits the frontier itself, not the frontier plus the window: an alias that comes two days late then delays a 60-day window by nothing.
A source is marked before its first label by alias is logged. One that sent such labels only before release 0.4 is not limited until its next.

## Tests

Each figure is from one run on four cores of a busy machine, so only large differences count.

| Cases | On real processes | Without |
|---|---|---|
| `SourceWatermarkTest`, 33 before | 6, in 24 s | 52 in `control`, in under 4 s |
| `KafkaConnectorTest`, 40 in 320 s before | 22, in 140 s | 30 in `TopicReaderTest`, in 4 s |

The cases that remain on a broker are about Kafka's own behaviour: rebalances, transactions, leader epochs and replicas. A cluster of 0.3.1 with a held source and a healthy one was upgraded
beside a real broker: the first stayed held until its resume, and the second went on.

The code did not shrink. The rules for rejections and imports went, but the conversion, the alias watermark with its three clients and the partitions' own watermarks are new.
