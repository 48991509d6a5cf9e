# The JIT compilers

## Problem

The optimizing compiler (C2) was a node's busiest thread for minutes: 40 to 46 s of CPU in the first 150 s on a 2-core machine. With
three nodes on two cores, a plain HTTP caller saw a p99 of 84 to 309 ms in the first second. Lowering the compiler's priority had
already failed ([thread-priorities.md](thread-priorities.md)).

## Three nodes on two cores

`benchmarks/plain-load.sh http 0,1 2,3 kill 1000:25` on a VM. Each figure is one run. All but the first three rows have an initial heap of
256 MB instead of 768.

| Options | `cluster start`, s | p99 of second 1, ms | Worst of seconds 2 to 10 |
|---|---|---|---|
| Default | 25 | 156 | 286 |
| Less inlining | 21 | 76 | 52 |
| First compiler only (`TieredStopAtLevel=1`) | 13 | 29 | 17 |
| The smaller heap alone | 19 | 356 | 255 |
| Less inlining, and C2's thresholds times 10 | 17, 17 | 93, 61 | 54, 59 |
| Less inlining, and thresholds times 50 | 16 | 105 | 59 |
| Thresholds times 50 | 14 | 48 | 41 |
| **First compiler only** | 13 | 61 | 23 |

High thresholds were the first guess, since they keep C2 for what is really hot. They leave the rest in profiling code, which is slow too.

The fear was that the first compiler's code could not carry a high load. In a ramp from 5,000 to 40,000 HTTP requests a second over 30 s,
both settings scored every request, with a p99 of 75 to 214 ms at the top for the first compiler (two runs) and 55 to 135 ms for both
compilers (one run). The join's threads take 2.5 times the CPU and the learner twice, so a cluster that runs for hours is better off with
C2. **A local cluster with fewer cores than nodes uses the first compiler alone.** `-XX:TieredStopAtLevel=4` undoes it.

## Less inlining

`-XX:InlineSmallCode=1000 -XX:FreqInlineSize=150 -XX:MaxInlineLevel=9`, not measured apart. Two clusters ran at once on four cores each of one
VM, at 50,000/s, and then swapped cores. µs per authorization, from about 60 to 90 s after the start:

| | C2 | Learner | All threads |
|---|---|---|---|
| Default | 5.0, 5.9 | 2.8, 2.9 | 35.6, 37.4 |
| **Less inlining** | 3.0, 3.1 | 3.2, 3.3 | 34.5, 34.2 |

The threads other than the compilers take about 3% more. It is the default of every node, since a restart is when latency suffers.
