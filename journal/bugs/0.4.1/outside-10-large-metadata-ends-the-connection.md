# outside-10: large gRPC metadata failed its call, or ended the connection

- **Found by** a model that tried public bug reports, with 9,000 and 12,000 bytes.
- **Cause.** Netty's default limit of 8 KiB, where HTTP allows 16.
- **Fix.** The server announces and buffers 64 KiB. The limit on the decoded size is deleted, since unused fields are skipped.
- **Test.** `GrpcLimitsTest.acceptsLargeMetadata`.
- **Cost.** A connection may buffer 80 KiB. A client that ignores the announced limit and sends more still loses its connection, since the HPACK table depends on the whole block.
