# check9-4, check9-1: `declare-data-lost` emptied a node that counted as congested

- **Found by** a model that tested the fix of [core2-7](core2-7-congested-controller-stops-the-join.md), which caused both.
- **check9-1.** After the other two zones were paused, or a partition healed, a healthy coordinator gave up its roles for 10 s, in 10 of 10 cases. Its failed probes were of the outage, and its peers' successful one of the time after.
- **check9-4.** A congested node counts as down. With the other zones' joiners lost, the command emptied its intact partitions: 100 of 100 predictions.
- **Fix.** A verdict needs a round of failed probes that began after the peers had reached each other. The command gets 503 while any node sends heartbeats and is down, which also covers a node that the controller cannot call.
- **Tests.** `CongestedLinkTest.theEndOfAnOutageIsNoCongestion` and `noDataIsDeclaredLostWhileACongestedNodeMayHoldIt` failed before. The tester's two scripts and its healed partitions passed once. With no false verdict, check9-4's script no longer reaches the refusal, so only the simulator shows that.
- **A first version** asked the peers only after two failed rounds, and used each answer once. Under random loss, one of `CongestedLinkTest`'s cases then stalled the join for 11.3 s. They are now asked after one round, and an answer lasts 3 s. All of 30 further seeds pass, of which one failed with core2-7's own code.
- **Cost.** A verdict comes about 1 s later. Such a node must be repaired or stopped before the command.
