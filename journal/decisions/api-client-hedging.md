# Hedging in the Java client

**In release 0.4.1.** The client hedges as described, but uses only its last send's reply: see [record-1](../bugs/0.4.1/record-1-example-has-another-reply.md). It also sends fewer batches to a scorer that is slow but not silent: see [hedge-delay.md](hedge-delay.md).

## Problem

A paused scorer keeps its connections open, so only the caller can avoid it. The target is at most 100
requests over 25 ms at 40,000/s when one of three nodes fails. Hedging must not double the load of a
cluster that is merely busy.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Weakness |
|---|---|
| Hedge every request after a fixed delay | Near saturation most requests pass the delay, so the load doubles when it hurts most |
| The same with a token bucket | A stall of all nodes empties the bucket, and a pause just after it is not hedged |
| Heartbeats and a failure detector | Extra traffic, and it misses a node that answers heartbeats but has a stalled log |
| **Use the age of each scorer's oldest unanswered batch** | Chosen |

That one measure shuns a scorer, triggers a hedge and selects its target. A silent scorer gets nothing
new after one threshold, which bounds the hedges without a budget. The threshold is the larger of the
hedge delay and twice the recent latency of winning replies, so it rises when all scorers are slow and
not when one is. Whole batches are hedged, so nothing is encoded twice.

## Measurements

The machine had a load average of 60 to 75 on 32 cores.

- One run of `bench --rate 40000 --seconds 15 --fault pause`: no request failed, 2.0% were hedged, and
  the audit passed. The p99 of the five seconds of the pause, which starts in the sixth, was 12, 36, 12,
  17 and 21 ms. Three earlier seconds without any fault had 90 to 159 ms, and 31,143 requests took over
  25 ms in all. The target is **not shown**; it needs a quiet machine.
- `ApiBenchmark grpc 600000 2` reached 330,000 to 380,000/s, at 2.6 to 3.5 µs per request in the I/O
  threads and 1 µs in the caller. Completing futures took a third of the I/O threads' time, and
  encoding columns 40%. By that cost 600,000/s needs three threads; it was not reached in this run.

## The rules of release 0.3.0

The client asks for the scorers and the features every 2 s, and stops using a scorer that drains.
Batches rotate over the scorers. The hedge threshold is the hedge delay, or twice the recent latency if
that is longer, so a cluster that is slow as a whole gets no extra load.

| A scorer | The client |
|---|---|
| Leaves a batch unanswered beyond the threshold | Sends that batch to another scorer too, and takes the first reply. It sends the slow scorer nothing new until that has caught up. After three unanswered sends, each further one waits ten thresholds |
| Closes its connection | Sends its batches to another scorer at once, and reconnects every 250 ms |
| Answers `UNAVAILABLE` | Sends that batch to another scorer, and probes with an empty batch every 20 ms |
| Has just started | Probes until it is warm and has a peer |
| Has reconnected | Hedges its batches at once, until 200 consecutive replies came within the threshold, or for 4,000 batches. A restarted scorer thus warms up without delaying a request |
| Is silent for 5 s | Replaces the connection |

The first client of a process opens one spare connection and drops it, so that the code of a failover is loaded before a scorer fails.

Retries and hedges are safe because [scoring is idempotent](../../docs/semantics.md#2-model-version): both
scorers log the same record, and the join keeps one.

## Additions of release 0.4.0

A scorer whose recent latency is over twice the best one's, and 4 ms above it, gets a sixteenth of its share, hedged at once, until it recovers.

An old payment may wait for its version to be loaded, and its batch with it. The client therefore opens further threads and connections for such payments. A caller that builds its own `ScoreBatches` messages should separate them too.

Each scorer is sent at most about 4 MiB of unanswered batches, and less once its replies come after the timeout. Further batches wait in the client, where the newest is sent first and
an expired one is dropped. Under overload `scoreWhenReady` therefore slows down, and `score` keeps succeeding at the rate that the scorers allow.
