# Only a controller's lease proves a name unknown

## Problem

A 400 is never retried, so a scorer may refuse an unknown feature, source, partition, window or token only if it has every finished command. The [first lease](../bugs/0.3.1/history-9-stale-scorer-passes-added-partition.md)
was also renewed by peers that all lacked a controller. In simulator seed 6000730, two nodes that had both missed `sources add` renewed each other's, and refused that source's labels (lease-1).

## Options

| Option | Verdict |
|---|---|
| A controller's lease for everything | Watermarks, reads with a token and some admin calls would fail in every outage of the coordinators |
| Accept the word of a majority of the coordinators | Their agents need not have stored a change, and it does not help while they are down |
| Accept the word of all scorers | It keeps the 400 in small clusters, but is wrong if the only informed scorer was wiped, or is unknown to the others |
| **Refusals need a controller's lease, and all else the peers' entries** | Chosen. `isCurrent` and `isSyncedWithPeers` are the two levels |

A source, partition or window waits up to 4 s for the lease, so that a failover does not change a 400 into a 503. Scoring never waits. An event time that a known cut has expired needs no lease,
since no later retention returns it. That replaced the deferred refusal of expired payments, which could delay a batch.

## The watermark of a stale pair

The same two nodes logged partition 0's watermark for its whole feed, and the cut showed it for the added partition too. A test confirmed that, which had only been predicted.

The first idea was to ignore the logged watermarks of a shared feed from the cut after the resize on. But no cut is possible while such a pair is cut off, so the first one has watermarks from before and after the resize,
and ignoring the earlier ones would break `flush`. A logged watermark is always that of the feed's first partition, so the controller now stores it as that partition's. A flush then waits one more round.

## Cost

While no controller is up, an unknown name or token gets 503. The Java client's `fetchSchema` fails then, and its start waits 2 s for it.
