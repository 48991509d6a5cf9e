# How many threads serve the clients

## Problem

A scorer had 1 `client` thread below 6 cores, 2 up to 16, and one more for each further 16. That was too many at 40,000 calls a second and too few at 400,000.

All figures are µs of the `client` threads per unary call, with 200 gateways at 40,000/s, no model and a tick of 3 ms. Three nodes and the driver share 4 vCPUs of a busy EPYC VM. Each node of
the cluster runs another variant, so a row compares them within the same seconds.

| | 1 thread | 2 threads | 4 threads |
|---|---|---|---|
| Interval 1 | 15.7 | 17.8 | 21.3 |
| Interval 2 | 17.5 | 19.6 | 24.2 |
| Context switches a second | 850 | 1,500 | 2,830 |

Each further thread costs 2 µs a call: two wake-ups a tick, cold caches, and its own append. One thread serves 90,000 calls a second at 57% of a core without a model, since a read then holds six calls.

## Options

| Option | Verdict |
|---|---|
| A fixed count, one per 3 cores | 6 µs more at 40,000/s on a node of 10 cores |
| Choose a connection's thread when it is accepted | The same 200 connections carry 40,000 or 400,000 calls a second, and they last |
| Make clients reconnect, by GOAWAY and `connection: close` | Not built. A stream never ends by itself, and the TLS handshakes would come at the moment of overload |
| One thread for the sockets, and workers that score | Not built. The socket thread would saturate near 220,000 calls a second (an estimate), and each batch needs two more wake-ups |
| Several event loops that take turns on one thread | Not built. It saves the wake-ups, but keeps the small batches |
| **One thread per 3 cores, and connections that move between them** | Chosen |

## Design

`ConnectionBalancer` reads the threads' CPU time every 100 ms. `ActiveLoopCount` uses as many threads as keep each at 38% of a core. It rises at once above 60%, to all threads above 85%, and falls after 3 s.
`MovePlanner` spreads the connections by their recent input.

`LoopBinding` moves a connection only while it has no request in a `BatchScorer` and no unsent output. So no object is ever shared by two threads, and the scoring path has no new synchronization. Netty deregisters and
registers the channel, TLS included. The tasks of worker threads go through a queue of the connection, so a health watch or an export does not pin it.

| With TLS, one interval each | Unary | HTTP | Streams |
|---|---|---|---|
| 1 thread | 21.0 | 23.1 | 23.4 |
| 4 threads, balanced | 21.6 | 23.5 | 24.1 |

## Wrong guesses

- **That a connection is quiescent now and then.** At 2,000 calls a second it never is, and only 19 of 45 moved. A move now waits 50 ms for that, and then stops reading until the last reply is sent. That delays
  those calls by about one commit, once. A move that relieves a busy thread stops reading at once.
- **That an idle thread costs nothing.** It polled at every tick. After three empty polls it now waits for an event. That is most of the 0.6 µs above, which was measured with eight.

## What stands in the way

- A load that rises within 100 ms from under 60% of one core to more than one core queues until the next sample and the moves.
- One connection never uses more than one thread.
- With one thread a poll takes twice as long as with two, about 0.5 ms at 40,000/s. What that adds to the median was not measured, since all nodes of a run answer the same gateways.
