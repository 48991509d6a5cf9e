# Behaving as other systems expect

A tester, which was a model, read public bug reports of similar products and reproduced them here. Each was one case of a kind.

| Kind | Decision | Rejected, and why |
|---|---|---|
| A request on the gRPC port that is no gRPC call got HTTP 200 | 415 for the content type, `application/grpc-web` included, and 405 for the method | |
| No health service | grpc-java's, fed from the check of `/readyz` every 250 ms. It needs no token, since probes and client-side health checks send none, so it has its own 32 MiB of memory | Charging it to the account of labels: a caller without a token could then block them |
| SIGTERM failed calls in progress | Two GOAWAY frames with a ping between them, and scoring is admitted until each connection has answered, for at most 1 s | The ping in the same write as the first GOAWAY. Python's `h2` then raises a protocol error instead of reporting the GOAWAY, so the ping follows after 20 ms |
| Commands behind a proxy used the advertised addresses | They use those only if the given address resolves to one of them | Probing the advertised addresses: beyond a tunnel, `127.0.0.1:7401` can be another cluster. Keeping both lists: a hedge can reach one scorer under two names, and an export is not retried |
| A dead-letter topic refused a message, which stopped the connector at each start | The copy is compressed. If it is still refused, a message with only its reason and origin replaces it. If that is refused too, the topic counts as unavailable | Dropping it: the operator needs the origin to release the held watermark |
| A store answers 404 to the deletion of an absent key | `NoSuchKey` is success. `NoSuchBucket` is not | Any 404 |
| Zstandard frames with a large window | zstd-jni decodes the page in one call, which needs no window | |
| A fault in an unused Parquet column failed the import | A column's failure is stored, and thrown when a cell of it is read | Decoding only the used columns, which would also be faster; the readers do not declare them yet |
| Sharded exports | `DirectoryTable` concatenates parts of any one format, and adds Hive's `name=value` directories as columns | The union of differing columns: a feature that one part lacks would be missing without a word |
| fastparquet lacks the encodings of Parquet 2.0 | Exports use version 1 pages | |

Not tested: Grafana itself, for which no package was available. CI evaluates each query of the dashboard in Prometheus, against a running cluster. A broker's policy against
`max.message.bytes`, and a proxy with a public certificate, have code but no test.

## Stopping under streams and pipelines

After SIGTERM, a client that kept sending got resets, also for stored requests (stop-1). The stop waited only for the log's queue, and then closed sockets with unread input. HTTP connections were left to the exit.

Each connection now starts no further request, answers those in progress, ends its output, and waits for the client's close, for at most 3 s. The last HTTP reply has `connection: close`.
With that, the scorer's own refusal of requests only gave 503 to those that arrived in between (12 in one of three stops), and was removed.
A grace period for idle HTTP connections was not built: the client's next connection is refused anyway, so it must try another scorer in either case.

| Three stops each, with a pipelining client and a grpcio stream; 3 loaded cores | Connections that ended in a reset or without a status | HTTP 503s | Time to the exit |
|---|---|---|---|
| Before | 6 of 6 | 396 to 2,528 | 0.7 to 2.1 s |
| After | 0 of 6 | 0 | 0.6 to 2.1 s |

At this light load, neither build left a stored request without its reply. `ShutdownTest` holds the log's commit to force that case.

## Iceberg files without their table

The known issue import-2 said that nothing marks such a file. Iceberg's Java library writes `iceberg.schema` into each footer, so a directory with such a part is now refused. A single file is still read.
Other writers need only write field ids, which an ordinary export may have too.
