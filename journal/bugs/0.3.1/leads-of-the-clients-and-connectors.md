# Leads on the Java client and the connectors that were not changed

Models listed these leads, and a model judged them by reading. None was run.

| Lead | Outcome |
|---|---|
| `scoreWhenReady` spins if its thread is interrupted | It does, but only until the I/O thread has taken its queue, which waits for no scorer. The result and the interrupt flag are unchanged |
| `--accept-topic-id` stays through a restore of a backup from before the topic was created again | Wrongly ruled out, on the assumption that the operator would remember the old topic. A tester then showed it as clients-82 |
| A slow consumer of `ReadExamples` is cut off | It gets `UNAVAILABLE` after 2 minutes without an HTTP/2 window update, a stated limit. The server can see no finer progress |
| A refused second group takes over after 10 s of the first one's silence | The cluster keeps the topic's offset, not the group's, so the second group continues without a gap |
| `replay` sends all labels to one partition, and reports no import | It raises all watermarks together, so no share decides a frontier during it, and it is documented as not for a cluster with other feeds |
| A topic that is added later cannot hold a partition whose watermark is already ahead | Wrongly ruled out for a watermark that no cut has yet. A tester then showed it as clients-105 |
| `findRetryDelay` ignores an unconfirmed clock | Only a confirmed clock refuses a future time, so a second scorer with a wrong clock must answer the next call. The message is then rejected and counted. Waiting instead would stop a partition at every refused message while a scorer is cut off |

A tester also saw that a UTF-8 locale turns an invalid byte of an argument into U+FFFD. The JVM does that before `main`, so it cannot be told from a real U+FFFD. Four other leads [were fixed](clients-87-four-leads.md).
