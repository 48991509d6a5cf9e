# Check of the scoring path of 0.4

The tester is a model that wrote none of this code. It compared the rewritten path with 4ee20148 and 0.3.1, on real processes and 4 vCPUs that other work saturated.

## Faults found and fixed

Each test failed before its fix.

| Fault | Found by | Fix | Test |
|---|---|---|---|
| A moved connection could be read on its new loop while it still used the old loop's batch scorer and flush queue, which are not thread-safe. The listener that rebinds it was added after `register`, and Netty reads a half-closed socket even while reading is off. The race could corrupt another call's record or reply | Reading; never seen under load | The promise has its listener before the registration | `LoopRegistrationTest` |
| A move stops reading and waits for the calls in progress. A unary call whose headers had arrived without its request could then never finish, so all calls of that connection waited for 50 attempts, at least 50 ms | Reading | A call that awaits its request moves with the connection | `ConnectionMovesTest.movesAConnectionBetweenACallsHeadersAndItsRequest` |
| SIGTERM with an open export logged a `RejectedExecutionException`, and the export's handler was not cancelled. Netty queues `channelInactive` after it completes a close, and the workers were shut down in between | 3 of 5 runs under load | `GrpcApi.close` waits for the loops | `GrpcCloseTest` |

## What held

| Check | Size | Result |
|---|---|---|
| Load steps on one scorer with 8 `client` threads: pipelined HTTP (half-closed without TLS), grpcio's unary calls (gzip, changing metadata, cancellations), streams, a slow export, an aggregate and SIGTERM. With TLS also a revocation and 0.3.1's Java client | Two runs of 45 s with the first two fixes, with and without TLS: 1.0 million replies, 6,001 moves | Each reply equals its record, and each record its request. No call hung, and the revoked token got no further score. Without TLS, 0.7% of the aggregate values were missing; none was wrong |
| The same with all three fixes, TLS and the real policy | One run of 36 s: 0.55 million replies | The same, and no `RejectedExecutionException`. 2.8% of the aggregate values were missing |
| Raw HTTP/2: table size updates, Huffman strings, CONTINUATION, padding, priorities, gzip, cancellations, split writes, and 15 kinds of malformed input | 1,600 seeded connections, on both versions | The same replies and errors, except that an unknown pseudo-header resets its stream, where 4ee20148 ended the connection (41 cases) |
| JSON numbers: float32 midpoints at 9 to 40 digits, exponents, long integers; 78 edge cases | 187,104 stored values, on both versions | The same exported values and the same errors |
| A model that 0.3.1 learned, after a restart of its cluster on 0.4 | 1,000 single rows, and a batch of 640 | The same scores |
| The regression scripts api-1 to api-16, and outside-7, 8, 9 and 11 | One run, before the fixes | All pass but api-12, which reads a deleted metric (regression-scripts-0.4.md) |

On saturated cores the real policy changed the thread count at most twice in a run. The two large runs therefore used a build whose `ActiveLoopCount` changes the count at every sample.

### LightGBM

Eight models of LightGBM 4.7 on 30 numeric and 5 categorical features (up to 900 categories); 4,096 rows with missing values, zeros and unseen categories.
In batches of 1, 8 and 64, all scores have the same bits as in 4ee20148 and 0.3.1, also from 0.3.1's artifacts. They differ from LightGBM's by at most 4.1e-8.
CPU µs a row with warm caches, the best pass of one run:

| Model | Greatest depth | 1 row, 4ee20148 | Now | 64 rows, 4ee20148 | Now |
|---|---|---|---|---|---|
| 100 trees, 31 leaves | 17 | 17.7 | 6.0 | 12.0 | 2.8 |
| 120 trees, 255 leaves | 31 | 45.2 | 5.4 | 36.3 | 4.9 |
| 12 trees, up to 2,000 leaves | 39 | 3.1 | 2.5 | 3.4 | 2.4 |
| 80 trees, `zero_as_missing` | 18 | 22.6 | 3.5 | 13.9 | 3.2 |
| 300 trees, 12 leaves | 10 | 35.1 | 4.9 | 28.3 | 7.0 |
| 400 trees, 2 leaves | 1 | 11.3 | 1.5 | 1.8 | 1.4 |
| 60 trees, 34 with one leaf | 2 | 1.0 | 0.4 | 0.7 | 0.5 |
| One tree with one leaf | 0 | 0.08 | 0.10 | 0.02 | 0.03 |

Loading takes up to three times as long: 160 ms instead of 96 for the 120 trees.

## Open

- At SIGTERM, a client that keeps sending on a stream or a pipelined connection can get `UNAVAILABLE` or a reset for stored requests, and must retry. One run without TLS had 400 or more such rows; one of two short runs of 4ee20148 had 201.
  The likely cause is the reset that follows a close with unread input. It was not confirmed.
- From reading: a batch that waits for capacity (`wait_on_overload`) blocks a move, which pauses live calls on the same connection for its 50 attempts.
- A malformed PRIORITY frame for an unused stream id makes the scorer ignore later streams with lower ids, as in 4ee20148.
- Not checked: latency during moves, the real policy on idle cores, aggregates of repeated keys, and the routing around a slow scorer (only read).
