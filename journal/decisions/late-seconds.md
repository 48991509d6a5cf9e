# Naming what held a late second

## Problem

Most runs that missed the 25 ms bound were "not traced". Tracing needed a build with probes, collector logs and a script, so a
stray second could not be explained afterwards.

## Options

Only the last was built.

| Option | Weakness |
|---|---|
| Read the histograms of `/metrics` every second | A 30 ms sync and a late request in the same second need not overlap |
| Flight Recorder events | A file or a stream per node, which `bench --url` cannot reach |
| Stage times in every reply | It changes the API, and costs every request |
| **Each process keeps its last 4,096 stalls with their times, and `bench` intersects them with its late requests** | Chosen |

Syncs and appends were timed already, so they cost one comparison. Pauses need a thread that wakes every 4 ms, which runs only while
`/stalls` is being read. It was not among a node's nine busiest threads in two runs, so it costs under 1.7 µs per authorization at 40,000/s and
0.5 µs at 200,000/s. Its cost was not measured more closely.

The attribution is evidence, not proof. A pause of one node is named even if a hedge could have avoided it, and `safepoint` is
whatever remains after the collector, the run queue and steal.

## What it showed

| Machine | Late requests were attributed to |
|---|---|
| 32 idle vCPUs, `kill` at 40,000/s, four runs | The second of the kill: 2,087 of 3,433, nearly all with no stall on any node. Appends in the two seconds after it: 1,346. None to the node's return |
| 32 idle vCPUs, 600,000/s | Syncs of the log, on the disk that the nodes share |
| 8 vCPUs, `kill` at 40,000/s in batches | Mostly syncs on all nodes 3 to 6 s after the restart, while the node catches up on the shared disk. Then CPU pressure; the collector in a few seconds |
| 8 vCPUs, gateways | CPU pressure: the nodes and the client need 5 to 6.5 cores |

## The second of the kill

No stall on a node pointed at the client. `-Xlog:class+load` showed two things:

1. The sockets of a killed node close 47 and 70 ms after the signal (two runs). Linux frees the address space first. So a kill begins as a pause,
   and hedges must cover it.
2. The client then loaded classes for 12 ms (batches) and 21 ms (gateways), on the threads that carry all requests. A gateway thread serves 50 connections.

Three changes followed:

- The Java client loses one spare connection when it starts (`FailoverWarmUp`), and each pool of gateways loses its first.
- `javac` compiles string concatenation inline. A survivor generated 13 method-handle classes within 100 ms of a kill; concatenation is the likely cause.
- A separate process sends the signals and restarts the node.

They were measured together, with the gateways' hedge delay of 12 ms instead of 8. The gateways still had a saturated client thread at the kill: a pool listed
a connection once for each of its 256 free slots, and scanned that list for each lost connection. A fourth change lists each once.

`bench --pending 0 --speed 2000 --seconds 9 --fault kill` on VMs of 8 vCPUs, with each node killed in turn on two VMs. The figures are the requests over 25 ms
in the second of the kill. The first two columns alternated; the third ran after them.

| Callers | Before | The three changes | And the fourth |
|---|---|---|---|
| Batches, 40,000/s | 104, 313, 96, 1,647, 0, 313 | 0, 0, 497, 0, 0, 0 | |
| Gateways, 20,000/s | 1,436, 2,205, 1,858, 1,029, 788, 1,604 | 1,257, 1,715, 1,641, 933, 534, 604 | 286, 19, 592, 1,198, 29, 87 |

Over the whole runs, which end 3 s after the restart, the batches had 326 to 17,536 late requests before and 0, 0, 0, 195, 750 and 9,214 after. The gateways
still had 808 to 10,149; these machines lack the cores for them.

## A returning node

The warm-up drove gRPC through grpc-java, whose cold client took most of its 3 s. With frames written directly, and four unary calls a round
instead of one, a node on 8 busy vCPUs answered 20,000 and 27,000 requests instead of 4,400 and 9,000. On 32 idle vCPUs it answers 96,000 to 112,000.
No gain in late requests was resolved: three alternating pairs on 8 vCPUs were all limited by CPU pressure.

## The gateway driver

A profile gave Netty's HPACK encoder 20% of the driver's threads, since each call's timeout is a new table entry and it searches the table
for every field. Its stream objects and flow controller took about as much. The driver now writes the same kinds of frames itself,
with the same churn of the table, and uses epoll.

| Unary calls, µs of client CPU a request | Before | After |
|---|---|---|
| 40,000/s on 8 vCPUs; not alternated | 62, 69, 71, 73 | 43, 45, 49, 51 |
| 40,000/s on 32 idle vCPUs | | 50, 53, 54 |
| 200,000/s on 32 idle vCPUs | | 35 |

- **Failed:** one thread per 20,000 requests a second. At 45 µs a request those threads saturated, which `bench` itself reported.
- **Rejected:** giving all requests of a sender's tick to one thread. It saves wake-ups, but sends bursts to a few connections, which is an easier workload.
