# api-7: unread gRPC replies filled the heap

- **Found by** an independent tester, which is a model.
- **Symptom.** 1,000 unread exports of 1 MB stopped roles, and 125 unread `ScoreBatches` streams stopped a scorer of 256 MiB.
- **Cause.** Queued replies were bounded per stream only, and had no timeout. An export released its permit when its last batch was queued.
- **Fix.** An export keeps its permit until the call ends. Other queued replies are charged to a budget, of which a connection may take a quarter. From half of that, flow control
  holds back the streams that have unread replies. A call that exceeds it, or whose client reads nothing for 2 minutes, ends with `UNAVAILABLE`.
  The timeout also frees the input that such a stream held, which was one of the tester's leads.
- **Rejected, by reasoning.** A reset reads as `RESOURCE_EXHAUSTED` or as a call that was never started, and both say that nothing was stored.
- **Test.** `UnreadRepliesTest`.
- **Cost.** 1/32 of the heap, at least 16 MiB. A client that opens more exports than the limit must read them as it goes.
- **A regression of the first fix** (detector-3), found by an independent tester, which is a model. A client that read at once lost its stream: replies with 9,000 error messages each
  completed in one append, and exceeded the connection's share. The errors of batches in progress now count towards flow control. Beyond the share, only a call that has read nothing
  between two checks ends. `UnreadRepliesTest.aClientThatReadsAtOnceGetsLargeRepliesThatCompleteTogether` shows it. Dozens of such streams at once can still exceed the whole budget.
