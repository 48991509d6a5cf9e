# Leads on the Java client and the connectors that were not changed

Models listed these leads, and a model judged them by reading. None was run.

| Lead | Outcome |
|---|---|
| `scoreWhenReady` spins if its thread is interrupted | It does, but only until the I/O thread has taken its queue, which waits for no scorer. The result and the interrupt flag are unchanged |
| `--accept-deleted-before` stays through a restore, and accepts messages that only the lost cluster had read | It accepts what it names, and the source's watermarks are held until `sources resume`. The restore's step 5 has the operator drop it, so that the connector names the gap |
| A slow consumer of `ReadExamples` is cut off | It gets `UNAVAILABLE` after 2 minutes without an HTTP/2 window update, a stated limit. The server can see no finer progress |
| A refused second group takes over after 10 s of the first one's silence | The cluster keeps the topic's offset, not the group's, so the second group continues without a gap |
