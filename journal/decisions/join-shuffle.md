# Shuffle: owners pull from the replica in their own zone

## Problem

Each cut's entries must reach the partition owners in log order, in bounded memory, at well under 1 µs a record. With 150
scorers and 150 joiners, one message per stream and owner is 22,500 messages a cut.

## Options

| Option | Requests per cut, 150 + 150 nodes (computed) | Log reads per record | Built |
|---|---|---|---|
| Scorers push | 22,500 | 1 | No: it needs per-owner state and flow control on the scorer, and a second path for replay |
| Owners pull from each stream's first holder | 22,500 | 1 | No |
| Owners pull from the holder in their own zone | 7,500 | 3 | Yes |
| Relay in two levels | about 3,700 | 1 | No: every record crosses the network twice |

A replica group has one member per zone, so asking that member puts the group's three streams into one request. No
shuffle traffic crosses zones, and on three nodes none uses the network. The price is that each record is read and indexed
three times. The first-holder variant has **not** been measured against it; to try it, return 0 for the zone and the local
term in `SegmentFetcher.rankHolder`, and always cache in `ShuffleSource`.

## Splitting a chunk

Throwaway loop over 200 cold chunks of 1,730 records, on a busy 32-core VM; ns per record in one zone, three runs each:

| Ranges served from the chunk | Scan it twice per range | Index once by the hash's high byte (`LogChunk`) |
|---|---|---|
| 4 (three nodes) | 137, 141, 148 | 147, 150, 180 |
| 100 (300 nodes) | 1,221, 1,225, 1,244 | 152, 153, 156 |

The index gains nothing on three nodes and 8 times at scale, so it is the only path.

In `bench --rate 40000 --pending 3000000` on three nodes, at a load average of 50, the threads used per authorization, summed
over the nodes: log read 0.76 µs, shuffle 0.38 µs, feed and reports 0.48 µs, file copies and scrubbing 1.24 µs. That misses
the goal of well under 1 µs for the shuffle with its log read. The read copies each record more than once, in each zone, and is
the first thing to fix.

## One feed per node

A feed per partition would multiply the requests, and merging a replaying feed into a live one is intricate. Instead one
feed restarts from the lowest position when a partition is added. The partitions that are ahead pause, but the joined cut
waits for the replaying one anyway.

Updates first went straight onto the store's loop, so a look-up could wait behind the whole backlog, and merges needed a
separate time credit. `TimeSlicedQueue` replaced both. This came from reading the code; its gain is not measured.

## Catch-up and the scorers' latency

After a 10-minute outage of the join, catch-up had raised the scorers' p99 by about 10 ms. The guess was bursts: three replies of up to 4 MiB per joiner.

| Option | Verdict |
|---|---|
| Limit the log bytes that a scorer reads a second | Not built. Joiners that drift apart miss the cache and each read the whole log, so a limit could keep them behind for ever |
| Limit a joiner to some cuts a second | Not built. It always converges, but a cut of an outage is 11 MB, so the bursts remain |
| One request of 128 KiB in flight, for cuts older than 20 s | Chosen. A failover replays at most about 14 s, and is not slowed |
| The same, with a pause of 4 ms after each reply | No better |

Nine VMs (2 cores for scorers and joiners), 40,000/s, one run in which every joiner was killed for 70 s six times, with the variants in turn.
The audit passed. The p99 is the mean of the seconds of catch-up, against the median of the outage before it:

| Variant | p99, ms | Seconds over 25 ms | Catch-up, s, start-up included |
|---|---|---|---|
| Three requests of up to 4 MiB | 20.2 against 15.9; 16.3 against 13.6 | 5; 2 | 18; 24 |
| One of 128 KiB | 16.4 against 15.0; 15.5 against 14.6 | 1; 0 | 28; 24 |
| With the pause | 16.6 against 15.1; 16.9 against 13.6 | 1; 0 | 29; 29 |

The unlimited variant cost 3 to 4 ms here, not 10: the collector and the log's read path had changed since, and a backlog of 70 s is still in the page cache.
The 10-minute outage was not repeated. A node's own log is read without the limit, since no network is involved.
