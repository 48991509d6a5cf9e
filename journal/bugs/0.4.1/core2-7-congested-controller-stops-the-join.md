# core2-7: a congested link to the controller's node stopped the join

- **Found by** a model that tested 0.4.0, in 3 of 3 runs on three busy cores. With 30 kB/s to that node, no flush succeeded for 51 to 81 s. A dead link cost 9 s, and the same rate on a standby 7 s.
- **Causes.** Pings pass, so there is no election, and the controller checks its own node without the network. The rerun on real processes showed a second one, which the simulator cannot:
  ZooKeeper elects the congested server as its leader again and again, and each term then ends at its first large write.
- **Fix.** While the join is stalled, each coordinator exchanges 64 KiB with one of each other zone (`LinkCheck`). If both links fail and those two can exchange it, its own link is at fault.
  It then hands over its term, gives up ZooKeeper's leadership, and asks in its heartbeats to count as down, which moves its partitions and the trainer. It keeps scoring and voting.
  The verdict lasts 10 s unless it is renewed, which needs both other zones. So the node works again once its link recovers, or another zone fails.

| Option | Verdict |
|---|---|
| Only the joiner reports a problem | Drafted. It needs a further state entry, and leaves the trainer on that node |
| Probe only while a planned cut is not joined, or a member is down | On nine nodes the controller planned no cut, and the join stood still for 14 s. Any stall outside the idle state now counts |
| Probe always | Not built: 128 KiB a second for each pair of coordinators, between zones |
| Stop the node's ZooKeeper server | Not built. With five coordinators, the quorum may need its vote |

## Real processes

Three nodes shared two cores of a busy machine, with about 300 scores a second. `tc` limited one node's packets above 400 to 1,400 bytes to 30 kB/s in each direction, for 40 to 60 s. No score failed.

| The congested node | Longest time without a flush, on 0.4.0 | With the fix |
|---|---|---|
| ZooKeeper's leader | 38 s | 12 and 14 s |
| That leader and the controller | 34, 44 and 60 s | 7, 17 and 22 s |
| The controller alone | Not measured | 5, 5 and 6 s |
| Neither | Not measured | 3 s |

Release 0.4.0 had at most 21 flushes in a run, and the fix at least 74. The verdict needs a call over the congested link, so it can come late, and it lapsed for moments in some runs, which stalled no flush.

## Tests and cost

The four cases of `CongestedLinkTest.theJoinContinuesWhileTheLinkDropsMostLargeMessages` stand still for 13 to 21 s without the fix. Its other tests require that no node gives up its roles for one congested connection, or for all links.
`ZooKeeperServiceTest.electsAnotherLeaderIfTheLeadersLinkIsCongested` has the second cause.

The calls `node.echo` and `node.probe-link` are new, and `Heartbeat.linkCongested` is false until `upgrade finalize`. While the join is stalled for any reason, a coordinator sends and receives up to 256 KiB a second.
A node with a congested link is listed as down until 10 s after that has ended.
