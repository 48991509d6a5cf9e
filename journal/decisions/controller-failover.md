# Controller election and failure detection

## Problem

Cuts must be joined again within 5 s of a node's failure. With three nodes, the failed one can be a joiner, the controller and
ZooKeeper's leader at once, and it can be paused, so that no connection closes. The steps add up: a ZooKeeper election, a controller
election, marking the joiner down, and reopening its partitions.

## Options

| Option | Result |
|---|---|
| Curator's `LeaderLatch` on an ephemeral node | Not built. A new ZooKeeper leader gives sessions a fresh timeout, so the session timeout would start after ZooKeeper's own failover. It would not run in the simulator either |
| Compare-and-set of an epoch, timed by pings between coordinators | Built. Both elections overlap: a new term 1.3 to 1.4 s after a kill or a pause, also of ZooKeeper's leader |
| One Curator client for all servers, or one that reconnects to the local server | Not built. ZooKeeper 3.9.6 sleeps a random 0 to 1 s before each reconnect (`ClientCnxn`), 1 s more after trying every host (`StaticHostProvider`), and may choose the paused server |
| A new client whenever the local server starts to serve | Built. A new term 0.4 to 0.5 s after a kill of ZooKeeper's leader, its election included |

Curator's retries are off. Its retry loop sends a multi again after a lost connection, which turns an applied write into a
conflict. A failed write ends the term instead, which costs one election and spares every module its retry logic. Nothing is
ephemeral, so an expired session is only one more failed write.

Heartbeats are long polls that return changed sections. Separate pushes would need acknowledgements, retries and a queue per node.

## What failed

- **One-way partition.** The first version counted any heartbeat. With only the controller's replies blocked, the scorers had no
  sections but stayed up, and no standby saw a reason to take over. The simulator test found it. A heartbeat now says how long its
  sender has had no reply, and does not count after 3 s.
- **A wrong expectation.** A test demanded no election when the link between the controller and one standby breaks. The third coordinator
  took over, which is better, since it reaches every node. The test now demands exactly that one election, and another covers an isolated standby.
- **A paused ZooKeeper leader that was not the controller** was the slowest case: a flush took 2.98 and 3.06 s. The controller was
  re-elected at 1.4 s, and gave the paused node a full 1.5 s again, since only its predecessor had a short allowance. Giving 0.5 s to every
  coordinator that missed its pings brought it to 2.39 s (one run). The other cases stayed at 2.2 to 2.5 s.
- **Slower rounds when idle**, 1 s instead of 250 ms, on the guess that log polls were a third of an idle scorer's CPU. With 30 nodes, four
  scorers used 3.38 to 3.49% of a core before and 3.13 to 3.40% after (one run each, load average 65 and 36). That is within the noise, and it
  delays the first cut after a quiet spell by up to 750 ms, so it was dropped.

In those runs the agent's two threads used 0.6% of a core on a scorer and 0.9% on a joiner, without the transport's share, and the controller's loop 5%.
300 nodes ran only in the simulator, with a fake log and join: 3 to 6 requests per node and second. No election happened without a
fault in the idle runs, at load averages up to 65 on 32 cores.

## Failover on release 0.2.0

Idle clusters on 16 cores of a shared EPYC VM with a load average of 45 to 195, and 1 GiB of heap per node. A coordinator was killed or stopped:

```sh
kill -KILL "$pid"    # or -STOP
time curl -X POST "$other_scorer/v1/flush"
```

| Failed node | Runs | New term after | Flush returns after |
|---|---|---|---|
| Controller, with every role (3 nodes) | 8 | 1.3 to 1.5 s | 2.2 to 2.8 s |
| Another coordinator, with every role | 8 | None in six runs; 0.6 and 0.7 s in two | Up to 2.4 s |
| Controller, not a joiner (9 nodes) | 8 | 1.3 to 1.8 s | 1.9 to 3.2 s |

Without faults, on three fresh nodes of an idle VM, a flush takes 20 ms (p99 27 ms) and `/v1/status` 9 ms (p99 11 ms), over 200 calls of `curl`.
