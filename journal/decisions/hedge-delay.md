# The hedge delay

**In release 0.4.** The delays of 12 and 8 ms are minimums, and the delay [follows the latency](#following-the-latency). The log's tick is now [3 ms](commit-path.md).

## Problem

A gateway's call waits for the log's 4 ms tick, so its p99 is 10 to 11 ms. A delay of 8 ms hedged ordinary calls. That costs the nodes CPU time,
and can use up the budget of one hedge per ten calls before a fault needs it.

## Measurements

Unary calls on 200 connections, under ZGC.

| Machine and load | Delay, ms | Hedged | Over 25 ms |
|---|---|---|---|
| 32 idle vCPUs, 40,000/s, `kill`; one run each, of different nodes | 8 | 2.4% | 1,396 |
| | 12 | 0.1% | 98 |
| 32 idle vCPUs, 200,000/s, no fault | 8 | 10%: the whole budget | 50 |
| 8 vCPUs under CPU pressure, 12,000/s, `pause`; two alternating runs each | 8 | 9.4%, 9.8% | 6,565; 6,704 |
| | 10 | 6.4%, 3.0% | 8,462; 1,789 |
| | 12 | 4.2%, 5.4% | 4,901; 7,281 |

The late counts do not separate the delays. The hedged shares do.

## Choice

- **Gateways: 12 ms.** A hedge then takes about 5 ms and rarely 11, which ends within the 25 ms bound. A longer delay would not. The budget stays at a tenth, with a
  burst of 1,000 a thread; a failed node needs about 220 hedges at 40,000/s (an estimate: its share of 17 ms).
- **The Java client: still 8 ms.** Its threshold already rises to twice the recent latency, and a request has waited up to one batch interval before its timer starts.
  In batches at 40,000/s it hedged 0.5% during a label replay, and 4% in runs with a kill, the cold node's batches included. Other delays were not measured for it.

## Following the latency

On separate machines the gateways' fixed 12 ms was below the median. Both clients now use `HedgeDelay`: twice the recent latency, with those values as the minimum. A reply counts from its own
transmission, so a silent scorer does not raise the delay. Its gain was not measured alone.

With a third zone 60 ms away, the gateways' p99 was 67 to 69 ms in four runs, since a third of the calls needed a hedge. Routing around that scorer gave 19 ms in one run: its 3% of probes each waited
for the hedge delay. Hedging a probe at once gave 9.7 to 11.5 ms in three, which is the p99 without the distant zone.

## A scorer that is slow, but not silent

On three machines of which one had 25 to 50% of its time stolen, that scorer kept a third of the calls. They used up the gateways' budget of hedges, and p99 was 50 to 270 ms.

`ScorerLatency` keeps each scorer's mean latency over 100 ms. One that is over twice the best, and 4 ms above it, takes a sixteenth of its turns, in the gateways and in the Java client. Replies are weighted by time and not by
count, since the thousands that follow one pause of the collector would otherwise mark a healthy scorer. A first version started the mean at the first reply, and then avoided a scorer whose connection had only been cold.

One of three nodes on 4 shared vCPUs was stopped for 30 ms of every 70, under 15,000 unary calls a second. Three alternating runs, of six seconds each:

| Gateways | p99 of each second, ms |
|---|---|
| Hedging alone | 16.5 to 17.0, and once 21.4 |
| With `ScorerLatency` | 5.8 to 9.9, and in one second of each run 13.0, 16.6 and 21.6 |

The probes are still 3% of the calls, so a p99 can fall on them. The Java client's use of it is tested only with simulated latencies.
