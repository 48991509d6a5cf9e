# The code against its libraries

## Problem

Each adapter was written and tested by one author, so a wrong belief about a library would be in both the code and its tests.
A reader who wrote none of it read `server` (ZooKeeper, peer, HTTP, gRPC), `client` and the Kafka connector, looking for lost
connections, expired sessions, size limits, retries, flow control, buffer release, blocking and rebalances.

"Source" below means that the behaviour was confirmed in the library's sources jar or documentation. The rest rests on a test, or
on the reader's knowledge of the library.

## Mismatches

| Library | Behaviour | Effect | Change | Evidence |
|---|---|---|---|---|
| ZooKeeper | A request above `jute.maxbuffer` (1 MiB) closes the connection, with no error for the caller | A cut commits four watermarks per partition. With 32 sources of 1,024 partitions that is 1.2 MB, and `flush` failed for as long as the test ran (90 s) | At most 2,048 partitions in all; an oversized commit names its size and keys | Source; `ExtremeValuesTest`, `ZooKeeperServiceTest` |
| Netty | The default resolver blocks the event loop | A slow look-up of one dead peer would delay all scoring connections | `BackgroundResolvers` | `PeerNetworkTest` |
| Netty | Without a free file descriptor, `connect` returns a channel whose `eventLoop()` throws, and runs listeners later | The exception would leave a loop's task and stop the node | The call fails instead | Source; no test |
| Netty | A frame is only as reliable as TCP's 16-bit checksum | Without TLS, a damaged join page would decode to a wrong value | A CRC-32C per frame. Its CPU cost was not measured by itself | `PeerNetworkTest` |
| gRPC | The size limit applies per message, not to their sum | Concurrent 16 MiB calls could fill the heap | `MessageBudget`; see [request-limits.md](../decisions/request-limits.md) | `GrpcLimitsTest`, `GrpcApiTest` |
| gRPC | The limit on a decompressed message throws inside the marshaller, which becomes `UNKNOWN` | Clients would retry it | `RESOURCE_EXHAUSTED` | `GrpcApiTest` |
| Kafka | A position moves past aborted transactions in a poll without records | It was never committed, and neither was an idle partition's. A restart then either reported deleted messages wrongly, or began at whatever Kafka had kept | All positions are committed every 2 s | Source; `KafkaConnectorTest` |
| Kafka | A send fails after 120 s, or after 60 s without metadata | A broker outage during a write to the dead-letter topic stopped the connector, against its documentation | Both timeouts are unlimited by default | Source; no test |

For the ZooKeeper limit, raising `jute.maxbuffer` was rejected: the archive also keeps 1,024 cuts per page, which would be 300 MB.
Storing only changed watermarks would lift the limit, and was not built.

## Suspected, and correct

- Curator's retries are off, so a `multi` that may have been applied is never sent again. Nothing depends on a session.
- Retained frames share a composite buffer across threads, but the cumulator starts a new one while any is retained.
- A number such as `1e9999999999` in an int64 is refused without a large computation.
- The client's keep-alive (30 s) is above the server's minimum (5 s), and it resets gRPC's reconnection backoff.
- The connector's end-offset probe uses the high watermark, so an open transaction holds its watermark back.

## Not changed

- If a consumer group's offsets expire while no connector runs, the next one starts at the oldest message that Kafka has, and
  cannot tell that some were deleted.
- A connector that starts while the brokers are down exits after the admin client's timeout.
- A peer connection is closed after about 5 s without a whole frame, so a 40 MiB reply needs about 70 Mbit/s.

## Duplication

A search for shared runs of six lines found 218 pairs, 210 of them alike only in shape (options, constructors). No Java file had 450 lines.
Reading found the real copies: SHA-256 (three), RFC 3339 parsing (three, with two grammars), address formatting (three, one without
IPv6 brackets) and the name rule (two). Each is now in `core`. The auditor keeps its own SHA-256, since it must not depend on the
product. The retry loops, the paged histories and each module's fakes were not merged.
