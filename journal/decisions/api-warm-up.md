# Warming up the scoring path

**In release 0.4.** The warm-up still uses the real servers. It now also [warms the log, for up to 6 s](thread-priorities.md#warm-up), and [a private index of aggregates](aggregates-interfaces.md).

## Problem

In a probe made before the design, a cold JVM under full load had a p99 of 600 ms for 3 s. A restarted
scorer must not report ready in that state, and its warm-up must log nothing.

## Options

Only the last was built.

| Option | Weakness |
|---|---|
| Call the parser and the model in a loop | Netty, HTTP/2 and gRPC stay cold |
| Send marked requests to the public port | A way to get a score without a record, on a public port |
| A second listener on loopback | Another port, which other processes can reach |
| **The real servers on Netty's in-process channels, with a log that discards** | Chosen. It does not warm the socket transport, TLS or the log |

The dry run ignores the freshness of the model schedule, so it overlaps with the wait for a peer.

## Measurements

With three nodes starting at once, on a machine with a load average of 40, each answered 64,000 to
68,000 generated requests before the limit of 3 s, and `cluster start` took 6.8 s. The gain in latency
after a restart has not been measured. [late-seconds.md](late-seconds.md#a-returning-node) has a later change. `-Dlabeljoin.warmup=false` skips the warm-up.
