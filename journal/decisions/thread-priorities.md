# Thread priorities and the first seconds

## Problem

With three nodes on two cores, a plain HTTP caller at 1,000/s saw a p99 of 0.5 to 1.8 s in the first second
after `cluster start`, and 25 to 190 ms after the tenth, with G1 and ZGC alike. The JIT compiler was the busiest
thread of a node. The warm-up's 3 s covered only about 1,000 requests there, and never touched the log.

## Options

`benchmarks/plain-http.sh` with `kill 1000:25`, on two cores of a VM without other users. The figure is the median of
the p99 of seconds 11 to 25. Rows 1 and 2 ran side by side, as did rows 3 and 4. The host was contended in round 1.

| Options | Round 1, ms | Round 2, ms |
|---|---|---|
| Neither | 50 | 18 |
| Both | 59 | 18 |
| The C2 compiler at nice 10 | 27 | 29 |
| **A time slice of 0.5 ms for the threads that requests wait for** | 13 | 12 |

The short slice helps: a waking thread preempts instead of waiting out another's slice. It needs Linux 6.12, and no privilege.

Lowering the compiler's priority was a wrong guess, and cancels that gain. Probably the scoring path stays in
slow code for longer, which costs more CPU than the compiler gave up. It was landed before it could be measured
(commit ad08ce3), and was removed afterwards.

## Warm-up

The warm-up now runs for up to 6 s on a machine that has not finished 400 rounds in 3 s, and then replicates up to 400
entries that change nothing through the real log. On two cores of a busy machine, one run each, the first request to each of the
three nodes took 175, 96 and 40 ms before, and 35, 67 and 37 ms after. The two changes were not measured apart.

## Afterwards

On two cores the first five seconds still had a p99 of 20 to 300 ms, while three JVMs compiled.
[jit-compilers.md](jit-compilers.md) continues from there.
