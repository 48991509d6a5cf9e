# Throttling labels

**In release 0.4.** Replies are still delayed to limit the rate. The base rate now also falls with the join's lag, on a scorer that scores nothing too, which closes the gap in the last paragraph.

## Problem

A replay sent 8.6 million labels in 10 s, and the p99 of scoring rose to 105 ms. Labels already had their own connections and a small
share of each fsync. The harm came later: the join's threads went from 5 to 54 µs per authorization, and their allocations tripled the
number of collector pauses and doubled their length.

## Options

`bench --pending 2400000 --seconds 21 --fault replay` at 40,000/s. One run each.

| Limit per scorer | Machine | Labels in 7 s | Worst second, ms | Over 25 ms |
|---|---|---|---|---|
| None | 8 cores | 4.8 million | 102 | 106,490 |
| **40,000/s** | 8 cores | 1.2 million | 31 | 1,416 |
| 20,000/s per processor, so 200,000/s | 32 cores, contended host, 24 s | | 60 | 86,019 |

A limit that grows with the cores was a wrong guess: a pause stops a node however many cores it has.

Rejected by reasoning:

| Option | Weakness |
|---|---|
| Lower the rate when scoring's latency rises | It finds the limit by exceeding the latency bound, and the join's work comes a cut later than the labels |
| Refuse with 503 beyond the rate | The body has been parsed by then, and senders retry at once |
| Delay before the append | The waiting labels survive collections, which is the cost to avoid |
| One queue for all batches | A live feed's watermark waits seconds behind a replay |

## Choice

The batch is logged at once and its reply is delayed. A batch waits as if it shared the rate equally with the waiting ones. Each scored
request adds one label to the allowance, so live feeds stay below the limit at any scale.

A scorer that scores nothing has no limit, so that a bulk import is fast. That leaves a gap: labels sent to a scorer that gets no
payments still load the joiners of the others.
