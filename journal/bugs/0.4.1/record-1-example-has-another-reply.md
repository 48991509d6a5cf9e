# record-1: the example carried another reply than the caller got

- **Found by** a model that tested 0.4.0. Of 47,921 calls of the default Java client, 529 differed from their example, 30 of them in the decision.
- **Cause.** With aggregates, two sends of a payment are not the same record. The client took the first reply, and the join the first logged record.
- **Fix.** Each further send of the Java client has a higher `resend_number`. Among the records of one attempt and event time, the examples carry the highest, and the client returns only that send's reply.
  Other callers raise `attempt`, as `bench`'s gateways now do. No call shows the number, and sends with equal content are still one record and no revision.
- **Tests.** `ResendTest` (sends logged in any order), `BatchDispatcherTest.returnsOnlyTheReplyOfTheHighestSend`, and `AuditorTest.anExampleMustCarryTheReplyOfItsOnlyCall`.

## Options

| Option | Verdict, by reasoning |
|---|---|
| The client adds its send count to `attempt` | No server change. But a caller that follows 0.4.0's documents, and retries with `attempt` 1 and other features, would lose to the client's second hedge of attempt 0 |
| The same, and the client remembers the ids that it resent | Wrong if another process makes that retry |
| The client sends `attempt` × 1,024 + its send count | Changes the value that examples show, overflows, and outranks the retries of other clients |
| Return the first reply, and then log that it won | The caller acts before that is durable, or waits for a second append |
| **A number below `attempt`, in the record** | Chosen. It follows the decision among the derived floats, so the log's and the blocks' encodings are unchanged, and a first send spends no byte |

A record that equals the carried one is dropped, unless a send may lie between them. If sends 0 and 2 are equal and send 1 arrives last with other values, only the stored send 2 keeps it from winning.

## Costs

- A hedged call waits for its hedge, even if the first scorer answers a moment later.
- If every scorer becomes slow at once, each reply would find a newer send outstanding, and no call would ever end. So after such a reply, the next hedge waits for twice its latency.
- The number is stored only after `upgrade finalize`. Until then, and with a client of 0.4.0, the bug remains.
- A stock gRPC client's `retryPolicy` repeats `attempt`, so it cannot have this promise.
