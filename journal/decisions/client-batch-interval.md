# Batching at the client or at the writer

**In release 0.4.** The intervals hold. The writer's tick is now 3 ms, and is shared with the polling of sockets: see [commit-path.md](commit-path.md).

**Problem.** At 40,000/s the log's cost is per message, not per record (log-group-commit.md). With the client's 1 ms batches, three
writers each sent a batch to two peers every 4 ms: 1,000 gRPC messages and 1,500 appends a second. The threads for peers, commits and
clients took 29 µs of 67 per authorization.

**Options.**

| Option | Appends a second | Wait before the write |
|---|---|---|
| Client 1 ms, writer 4 ms | 1,500 | up to 5 ms |
| Client 1 ms, writer 6 ms | 1,000 | up to 7 ms. Not used: it gained nothing in two rounds of three on the log alone |
| **Client 4 ms** | 500 | up to 4 ms |

With a 4 ms interval one client reaches each of three scorers every 12 ms. Calls then do not overlap, so the writer does not linger, and
the wait moves instead of adding up. Kafka's producer does the same with `linger.ms=5`.

**Result.** One run each on a dedicated VM, µs per authorization. The second run also has huge pages and the faster scoring code, and the
first had a contended host, so the ratio overstates this change. The wake-ups, from a shared VM, are its own.

| | Peer thread | Commit thread | Client threads | Their wake-ups a second | p50 | p99 |
|---|---|---|---|---|---|---|
| 1 ms | 13.5 | 6.7 | 9.2 | 11,900 | 3.3 ms | 9.1 ms |
| 4 ms | 5.0 | 3.5 | 4.2 | 6,000 | 4.8 ms | 9.5 ms |

**Side effect.** No stream was periodic any more, so labels stopped waiting for a commit of predictions and started their own.
`CommitScheduler` now also looks at the batches of all streams together.

**Decision.** The library's default stays 1 ms: with several clients the calls overlap again and both waits add up, and a sequential
caller would pay 4 ms a call. `bench` uses 4 ms when it is the only client and sends at most 100,000/s, and prints the value.
