# record-1: the example carried another reply than the caller got

- **Found by** a model that tested 0.4.0. Of 47,921 calls of the default Java client, 529 differed from their example, 30 of them in the decision.
- **Cause.** With aggregates, two sends of a payment are not the same record. The client took the first reply, and the join the first logged record.
- **Fix.** All sends of one call of the Java client have one random `call_tag`, and a rising `resend_number`. Among the records of one call, the examples carry the highest, and the client returns only that send's reply.
  Other callers raise `attempt`, as `bench`'s gateways now do. No reply shows them, and sends with equal content are still one record and no revision.
- **Tests.** `ResendTest` (sends logged in any order), `BatchDispatcherTest.returnsOnlyTheReplyOfTheHighestSend`, and `AuditorTest.anExampleMustCarryTheReplyOfItsOnlyCall`.

## Options

| Option | Verdict, by reasoning |
|---|---|
| The client adds its send count to `attempt` | No server change. But a caller that follows 0.4.0's documents, and retries with `attempt` 1 and other features, would lose to the client's second hedge of attempt 0 |
| The same, and the client remembers the ids that it resent | Wrong if another process makes that retry |
| The client sends `attempt` × 1,024 + its send count | Changes the value that examples show, overflows, and outranks the retries of other clients |
| Return the first reply, and then log that it won | The caller acts before that is durable, or waits for a second append |
| **A number below `attempt`, in the record** | Chosen. It follows the decision among the derived floats, so the log's and the blocks' encodings are unchanged |

The first version had no `call_tag`, so that a first send spent no byte. A model that tested it redelivered payments with the same `attempt`: a hedge of the redelivery outranked the record that
the caller had used, in 389 of 600 examples (check1-1). Times cannot tell two calls apart, since a send may wait in a paused scorer for any time. Two calls share a tag once in 4,095 times, and then that remains.

A record that equals the carried one is dropped, unless a send may lie between them. If sends 0 and 2 are equal and send 1 arrives last with other values, only the stored send 2 keeps it from winning.

The stricter audit of the network workload then failed in three of three runs, for 4 to 9 of 1.76 million payments. Timeouts of the gateways were a wrong guess. The workload repeats 0.5% of its payments and discards those replies,
and a hedge of such a repetition had the highest `attempt`. The first call now starts at a higher one, and so does a resend after a failed call.

## Costs

`bench --pending 2400000 --seconds 24 --fault pause --seed 5` at 40,000/s on 32 vCPUs, in three runs that alternate with 0.4.0. Every audit passed, and no request failed.
The fix's second run waited nearly three times as long for its host's CPUs as any of 0.4.0's, and is its worst in each column.

| Caller | Build | p99, ms | p99.9, ms | Worst second's p99, ms | Over 25 ms, of 960,000 |
|---|---|---|---|---|---|
| Java client | 0.4.0 | 11.2, 12.0, 11.9 | 16.6, 17.2, 17.8 | 16.9, 16.3, 19.3 | 0, 0, 0 |
| | Fix | 9.9, 11.7, 10.7 | 17.9, 18.8, 15.7 | 16.8, 23.2, 15.0 | 0, 324, 0 |
| Gateways | 0.4.0 | 11.2, 10.6, 9.2 | 19.3, 19.7, 13.9 | 19.2, 21.1, 11.3 | 197, 156, 0 |
| | Fix | 10.1, 14.0, 10.1 | 19.2, 23.9, 17.8 | 19.2, 23.8, 18.6 | 190, 694, 116 |

- A hedged call waits for its hedge, even if the first scorer answers a moment later.
- If every scorer becomes slow at once, each reply would find a newer send outstanding, and no call would ever end. So after such a reply, the next hedge waits for twice its latency.
- Each record of the Java client has 4 more bytes, of which 12 bits are random. The table predates that.
- Both are stored only after `upgrade finalize`. Until then, and with a client of 0.4.0, the bug remains.
- A stock gRPC client's `retryPolicy` repeats `attempt`, so it cannot have this promise.
