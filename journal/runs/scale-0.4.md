# Release 0.4.0 at scale

## Questions

One machine shares its disk, clock and network among all nodes, and holds about 20 million cards. These questions need separate machines:

1. Does a power loss, which drops unsynced writes, lose an acknowledged record at the reference workload's full rate? What does latency do meanwhile, beside the bare quorum log? Three machines and a caller.
2. Do aggregates scale to 100 million cards, and stay right through a power loss and a zone that returns empty? 18 machines of 8 cores.
3. How few machines hold 1,000,000/s, and does the join keep up while a zone is refilled (K32)?
4. Do connections and shuffle requests, which grow with the square of the nodes, show on 300 machines through the loss of a zone? On one machine, 300 nodes do not bear load.
