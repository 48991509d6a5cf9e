# core2-7: a congested link to the controller's node stops the join (open)

- **Found by** a model that tested 0.4.0, in 3 of 3 runs on three busy cores. With 30 kB/s to that node, no flush succeeded for 51 to 81 s. A dead link cost 9 s, and the same rate on a standby 7 s.
- **Cause.** `MemberRegistry.checkMember` checks the controller's own node without the network, so it keeps partitions that cannot fetch their entries. Pings pass, so there is no election.
- **Test.** `CongestedLinkTest`, expected to fail. In the simulator, no cut was joined for 16 to 40 s while that link dropped 70% to 100% of the calls with data, and up to half of the others.
