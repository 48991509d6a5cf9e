# One tick for polling, replication and commit

**In release 0.4.** There is still one tick. It is now 3 ms, and has no polls in between: see [commit-path.md](commit-path.md).

## Problem

With gateway callers, `peer-scoring` and `log-commit` took 28 to 34 µs per call at 40,000/s on an 8-core VM, twice as much as with batches. A `client` thread polled every 2 ms and
merged what it read into one append. The writer saw appends that never overlapped, took them for a sequential caller, and sent each at once. So every scorer sent 500 unaligned batches a second.

## Changes

All runs have `bench --connections 200` and three nodes on one 8-core VM, at 40,000/s. These hosts vary by up to 1.6 times between runs.

| Change | Its own gain, µs per call |
|---|---|
| An append says how many calls it holds. The `client` threads poll just before the log's tick, and labels and watermarks share that tick | Streams, one run each: `peer-scoring` from 19.9 to 13.2 and `log-commit` from 14.4 to 6.7, with `join-store` at 5.1 and 5.2. Three nodes now commit 870 times a second |
| Chunks and acknowledgements in a fixed layout instead of CBOR | Three alternating runs: `peer-scoring` from 12.5, 12.5, 12.7 to 11.1, 12.1, 11.2. At 200,000/s, decoding CBOR had been 40% of all allocation |
| No poll when a thread wakes for its replies, and two or four polls per tick only if one would take over 0.4 ms | Not resolved: the size of the model varied more. It is kept since it doubles the rows that are [scored together](scoring-by-column.md) |

## Failed attempts

- **io_uring** for the client connections, through Netty, three alternating runs over HTTP: `client` took 25.2, 29.7 and 29.2 µs against epoll's 26.2, 25.7 and 28.2, and the median latency rose by 1.3 to 2 ms.
  The kernel's time is in TCP, and not in entering it.
- **The compiler** takes 5 to 10 µs in a run of 15 to 30 s. A recording showed 817 compilations in 26 s with no method over 4%, and few deoptimizations. It is code that runs a few hundred times a second reaching its threshold, so only a longer run lowers it.

## What remains

[commit-path.md](commit-path.md) continues from here.

A node wakes `log-commit` 3.8 times per commit and `peer-scoring` 4 times per tick. One `recv` and one `send` per call, with the loopback delivery, are half of the `client` threads.
