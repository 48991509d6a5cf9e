# gRPC on HTTP/2 frames

## Problem

A unary call cost 56 µs on the `client` threads at 40,000/s from 200 connections. Of that, grpc-java and Netty's general HTTP/2 stack took 53%,
the kernel 28%, parsing 15% and scoring 3%. Each call made a stream object, a call object, a context, a deadline timer, a parsed message with a map of 40
entries, and three flushes.

## Options

| Option | Verdict |
|---|---|
| Keep grpc-java, with a marshaller that decodes in place | Removes only the parsing |
| Netty's `Http2FrameCodec`, with a child channel per stream | Not built. Its stream table and flow controller are most of Netty's share |
| **Netty's frame reader and HPACK decoder, with a stream table, flow control and frame writer of our own** | Chosen |
| A hand-written HPACK decoder | Not built. Netty's takes a tenth of the thread, and the decoder is where malformed input is dangerous |

Every method is served this way, so there is one server. Those other than scoring run grpc-java's generated service on virtual threads, behind
`WorkerCall`. Replies are written with constant header blocks, and a connection is flushed once per commit.

## Gain

`bench --connections 200` at 40,000/s with the nodes and the driver on one 8-core VM, profiled, one run each. These hosts vary by up to 1.6 times, so
`join-store`, which did not change, is the control.

| Protocol | `client` threads, µs: before, after | `join-store`, µs: before, after |
|---|---|---|
| Unary | 76 (overloaded), 26 | 8.0, 6.0 |
| Streams | 45, 27 | 5.4, 5.1 |

What remains of a unary call: the kernel 39%, the payment's decoding 12%, HPACK 10%, scoring and encoding 11%.

## Checks

`GrpcFramesTest` covers split frames, flow control, resets and malformed frames, and `PaymentFuzzTest` compares the decoder with protobuf's.
By hand, against a running cluster:

- Python's grpcio: gzip, a deadline, 5,000 concurrent calls with half of them cancelled, a malformed message, one of 17 MiB and one that
  inflates to 40 MiB, a reader that waits 5 s with 600,000 rows in flight, a cancelled stream, and a ping every second. With the service config of
  docs/api.md, 300 of 300 calls succeeded through a pause, and through a kill.
- Go, through `grpcurl`: reflection, a unary call, an error's status, and a stream of 30 batches of 10,000 rows.
- Go's client 1.33, with `checks/go_client`: gzip, deadlines that end half of 5,000 concurrent calls, a cancelled stream, a reader that waits, oversized and malformed messages, and 45 s of pings.

## Cheaper decoding

The shares are of the `client` threads, from profiles of unary calls on 8-core VMs, one before and three after.

| Change | Before | After |
|---|---|---|
| A feature's name is found by its first and last words, and a float32 entry is matched whole | 12.1% | 5.2 to 6.1% |
| Header fields go into one reused object | 3.2% | 1.1 to 1.6% |

HPACK keeps 10 to 12%. A profile put most of that on Netty's reference count, but with that check turned off the time only moved to the neighbouring loads. It is cache
misses on each connection's dynamic table, which every call's timeout changes. Huge pages for `malloc` changed nothing.

## The call in place

At 40,000/s the `client` threads still took 25 to 27 µs, three times the sockets' cost. This reverses the verdict on a hand-written HPACK decoder: the time was in the layout of Netty's table, which no subclass can change.

**Method.** Three nodes and the driver share 4 vCPUs of an EPYC VM whose other cores are busy. The same code took from 13.5 to 19 µs in different minutes, so separate runs cannot resolve 1 µs. Each node of one cluster
therefore runs another build, and the figure is its `client` threads' CPU time over 6 s, per call that it served. The cores are nearly saturated, so these runs say nothing about latency.

### Where the time goes

Unary calls from 200 gateways at 40,000/s, a tick of 4 ms, and no forest. One profile each, by `perf`, in µs. The first had saturated cores, which makes its reads larger and cheaper.

| | Before | After | Floor |
|---|---|---|---|
| Kernel: `send` with its loopback delivery, `recv`, `epoll`, wake-ups | 7.4 | 7.6 | 8.6 for a C program that only reads and answers |
| HPACK, routing and the stream | 2.2 | 0.6 | 0.3 (estimate) |
| Decoding 40 features | 1.6 | 1.2 | 0.3 (estimate) |
| The reply, until the system call | 1.4 | 0.7 | 0.2 (estimate) |
| The log's entry | 0.6 | 0.6 | 0.3 (estimate) |
| Netty's read path, frames, admission, clocks and the loop | 3.6 | 2.6 | 1 (estimate) |

The learned model adds 3.4 to 4 µs.

### Each change

| Change | Its own gain, µs | Intervals |
|---|---|---|
| `HeaderTable` with one `int` an entry, HEADERS and DATA read in place, and one flush task a loop | Unary: 3.2, 2.8, 3.5 | 3 |
| Of that, `ChannelOutput` sending straight to the socket | Unary 0.2, streams 0.8, HTTP 0.6 | 1 each |
| `FloatFieldReader`, and replies without builders | Unary: about 0.3, as the difference of two runs | 1 |
| `SingleRowReader`, with the frames and replies above | Streams: 5.9 | 1 |
| JSON names compared by words, numbers read in one loop, and the shared output | HTTP: 1.4 | 1 |
| Reads of at least 8 KiB (now 16). Netty's had shrunk to one request, so a second one was split, and went to the general HTTP decoder | HTTP: 1.5, 1.3. Unary: 0.4, 0 | 2 each |
| Columns of valid floats copied without checks for each value | Batches: 0.5 | 1 |
| `CurrentTimes`: a batch's times are checked once | Batches: about 0.3 by the profile; not measured alone | |
| One thread in place of two; see [client-threads.md](client-threads.md) | 2.1 without a model, 2.8 to 7 with one | |

### Result

With the learned model and a tick of 3 ms. Both builds have the same log, forest and driver. The nodes are sized as on a machine of 32 cores, where the old build has two threads. Three runs, with the builds rotated over the nodes.

| µs | Old | Old, with one thread | New |
|---|---|---|---|
| Unary, two intervals a run | 30.0, 26.5, 27.9, 31.2, 32.6, 28.7 | 24.2, 23.7, 23.7, 25.9, 25.6, 24.5 | 21.8, 20.2, 20.9, 23.3, 23.3, 21.0 |
| Streams | 33.3, 29.9, 32.2 | 27.1, 18.7, 25.1 | 22.9, 18.8, 22.1 |
| HTTP | 22.8, 26.0, 23.9 | 18.5, 22.0, 18.0 | 18.1, 20.0, 17.0 |
| Batches | 7.3, 7.3, 7.6 | 7.3, 7.3, 7.2 | 6.6, 6.5, 6.8 |
| The C program, after each run | | | 11.2, 10.4, 10.3 |

Two of the HTTP intervals and the second of streams had a backlog, which makes reads larger and all three builds cheaper. The gateways also send less to a node that is slow, which may explain the 18.7.

| One interval each, no forest, µs | Old | Old, with one thread | New |
|---|---|---|---|
| 200 features at 20,000/s from 100 gateways: unary | 33.2 | 28.7 | 22.9 |
| Streams | 58.4 | 50.8 | 28.2 |
| HTTP | 47.7 | 40.8 | 35.1 |
| Batches | 11.5 | 11.1 | 8.2 |
| 90,000 unary calls a second to one node, from 45 gateways | | | 6.4, of which the kernel has 2.9 |

- **TLS and tokens** add about 5 µs by the profile: 2.4 in BoringSSL, 2 in Netty's handler, and 0.5 for the token. The token is now looked up only when the tokens have changed; that gain was not measured.
- **The network workload** at 10,000/s took 59 µs in one profile: the forest 29, the kernel 11, decoding 3.8, the entry 2.5, and routing and merging aggregates about 4. The forest takes 12 alone, with warm caches.
- **Allocation** on these threads, by JFR: 500 B a unary call, 335 B on a stream, and 820 B over HTTP, of which 280 have since been removed. 107 B of each is the log's append.

### Failed attempts and wrong guesses

- **Reading all sockets before decoding any**, so that the kernel's code and ours do not evict each other. It gained 0.5 to 0.7 µs while a tick had several polls, and 0 to 0.6 (mean 0.35) with one. Every channel event would have to
  wait for the held input, so it was dropped. It is also what one clock reading a poll would need: a check is valid only for requests that arrived before it.
- **A unary path without a stream object** was not built. It needs HEADERS and DATA to be adjacent, which not every client sends, and would repeat the stream's checks, for about 0.3 µs.
- **Predicting the next feature** was expected to cost 5 ns a float. It costs 14, also with warm caches at 90,000/s.
- **Larger reads were not free.** Netty's TLS handler kept every buffer of an incomplete record, so eight clients that sent single bytes held 180 MB after 5 s. `TlsHandlers` now merges them.

### Checks

Seeded tests compare the header decoder and the frame reader with Netty's, on valid and on mutated input; `SingleRowReader` with `PaymentBatchReader`; payments and replies with protobuf's; and a batch's rows with their own times.
Python's grpcio, `checks/go_client`, and curl over HTTP/1.1 and HTTP/2 passed against a running cluster.

### What stands in the way

The goal of 14 µs is missed. At a tick of 3 ms the C program takes 10.3 to 11.2 µs here and the model 3.5, which is 14 before any byte is decoded. A read holds 1.3 calls, so nearly every call has its own `recv` and `send`.
A tick of 4 ms has a floor of 8.6, and one of 2 ms 11.0, measured on quieter cores. Our own 5 to 7 µs are flat: no method has more than 0.5.
