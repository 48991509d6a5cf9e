# The cost of HTTP and gRPC

**In release 0.4.** HTTP keeps these fast paths. gRPC no longer runs on grpc-java's server ([grpc-on-frames.md](grpc-on-frames.md)), sockets are polled at the log's tick
([commit-path.md](commit-path.md)), and the thread count follows the load ([client-threads.md](client-threads.md)).

## Problem

The whole pipeline has 65 µs of CPU per HTTP request and 12 µs per authorization on a gRPC stream.
The API must take a small part of each, and still apply every value rule.

All figures come from a 32-core VM that other builds and benchmarks loaded at the same time (load
average 14 to 75). CPU times are inflated and noisy, and **no latency figure here is usable**.

## Design

- A request is decoded into one reused `PredictionRecord`, scored and encoded on its socket's event
  loop. One task per loop turn appends what the turn produced. There is no timer and no hand-off.
- Every other call runs on a virtual thread in blocking style, so a stream's backpressure is a loop
  that waits for its previous write.
- gRPC batches are columnar: names and types are checked once per batch, and floats are packed.
- Netty parses HTTP and Jackson parses JSON. Only reply framing and RFC 3339 are written by hand; the
  JDK's time parser accepts another grammar.

Rows of maps in gRPC batches were not built. The last section adds fast paths before both parsers.

## The API layer alone

`ApiBenchmark` (`bin/benchmark api`) has a trivial model and a log that discards. Each row is
three consecutive intervals of one run, in µs of the server's event loop per request.

| Load | Server | Profile |
|---|---|---|
| gRPC, 330,000 to 380,000/s achieved of 600,000/s offered | 1.58, 1.59, 1.47 | Protobuf parsing 20%, columns to record 31%, record encoding 24% |
| gRPC, 13,000/s, about 13 rows a batch | 13.6, 12.4, 11.6 | Not profiled |
| HTTP, 13,000/s, 200 connections | 35.6, 33.6, 33.1 | `send` 57%, JSON 11%, HTTP parsing 3% |

Decoding a gRPC row takes about 0.8 µs. At low rates the cost is per batch, so the client's batch
interval sets it. The guess that JSON would dominate HTTP was wrong: the kernel does. A faster parser
could gain at most 4 µs.

## Event loop count and pacing, on a real cluster

`bench --protocol http`, three nodes; µs per request in the API's threads, which include the model.

| Threads per node | 10,000/s, three alternating runs | 30,000/s, one run | Whole pipeline at 30,000/s |
|---|---|---|---|
| 16 (half the cores) | 114, 119, 90 | 81 | 171 |
| 4 | 93, 104, 109 | | |
| 2 | 71, 97, 105 | 43 | 126 |
| 2, pausing the loop to one read turn per 500 µs | | 39 | 117 |

With many loops each request wakes a sleeping thread with cold caches and gets an append of its own.
At 10,000/s the noise hides the difference. At 30,000/s fewer threads halved the cost, and pacing by
itself gained 4 µs more, which is within the noise. Median latency rose in those two runs (6, 12 and
20 ms), but so did the machine's load (14, 29 and 56), so the trade-off is unresolved and neither
change is adopted. The 65 µs target is missed in every configuration.

Pacing was a task, queued by the first request of a turn, that parked the loop until 500 µs after the
turn began, if the previous turn had begun within 1 ms.

At 40,000/s with 4 threads, `send` was 25% of the API's CPU, `epoll_wait` 16%, JSON 18% and the model
7%. That run had a backlog of seconds and no hedge, which suggests a queue in the load driver.

## Correctness findings

- Of all 2.1 billion non-negative finite float32 values, exactly one, 7.038531e-26, changes when its
  shortest text is parsed as a double and then narrowed. It is printed with a double's digits.
- gRPC reports an exception from a marshaller as `UNKNOWN`, even a `StatusRuntimeException`. The first
  version of the field-count limit threw one, so clients would have retried a hopeless request.
  `BoundedParsing` now returns its refusal as the message.
- Unknown JSON fields: refusing them stops a record from being posted back, and ignoring them lets
  `revison` store a wrong label. Only names within one edit of a known one are refused.
- A client that sent two requests and shut down its output sometimes got no reply. At the end of the
  input Netty 4.2.21 removes the socket from epoll, and resuming reads then fails with `ENOENT` and
  closes the channel. Reads no longer resume. A 25 MB stream to such a client is still reset when the
  socket's buffer fills, probably because waiting for writability fails in the same way. That is not fixed.

## HTTP at 40,000/s

The threads that serve HTTP took 46 µs of a request's 96.5. Their profile had `send` at 27%, `recv` and `epoll_wait` at 11%, parsing the body at
17%, Netty's decoder and routing at 8% and building the reply at 6%. Each thread serves only 7 requests per wake-up, so all of this runs on cold
caches, at several times its cost in a loop. The floor is the three system calls, about 12 µs, and 4 for the model.

The first three rows are `bin/benchmark api http 7000` with that one change off, in three alternating runs on a busy VM. With all on, it took
39.3, 40.0 and 38.2 µs. That benchmark does not coalesce polls, so its totals are higher than a cluster's.

| Change | Its own gain | How it was measured |
|---|---|---|
| A head that repeats the connection's last one, but for its length, is not decoded (`KnownHead`) | 3 µs | Off: 41.7, 44.9, 40.1 |
| A parser for plain bodies that predicts the next feature's name, and gives up on all else (`PlainScoreParser`) | 5 µs | Off: 46.8, 44.4, 41.1 |
| Replies are flushed together after the turn | None that could be measured | Off: 39.4, 38.1, 39.9. Kept, since it removes a branch |
| Replies are written without Jackson or string concatenation | From 6% of these threads to 1% | Profiles |
| Those four together | 49.3 to 36.2 µs in these threads | A cluster, one run each, with a profiler, on a busy VM |
| Netty's leak detector is off | 3% of these threads | Profile |
| A thread with over 5,000 events a second polls every 2 ms instead of 1 | 29.5, 30.6, 31.3 µs to 26.5, 28.4, 26.4; the pipeline from 66.6, 72.0, 70.6 to 62.7, 67.6, 66.3 | Alternating, on a dedicated VM |

The longer interval costs latency: the median rose from 4.8 to 5.1 ms, the p99 from 8.7 to 9.3 ms to 9.5 to 10.0, and the hedged share from 0.4% to 0.9%.

A profile seemed to show that flushing together had cut `send` from 27% to 6%. Its share in fact moved between 2% and 35% from one interval to
the next, probably because the profiler's 4 ms timer beat against the log's 4 ms commits. Shares of periodic work need another interval.

Both fast paths accept only a subset, and leave the rest and every error to the general decoders. A caller whose headers change with each
request, as with a trace id, takes Netty's decoder. One that escapes characters or sends non-ASCII text takes Jackson.
