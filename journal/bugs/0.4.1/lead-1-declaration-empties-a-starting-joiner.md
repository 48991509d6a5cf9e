# lead-1: `declare-data-lost` emptied the partitions of a joiner that was starting

- **Found by** a model that read 0.4.1 before its release. On real processes, the command came just after the only holder's node was up, and 0 of 200 intact predictions were left.
- **Cause.** A node is up before its joiner reports, and `DataLossHandler` took a silent joiner for a lost one. The log refuses in that case.
- **Fix.** The command gets 503 while a node of an unreachable partition is up without a report, and changes nothing in the join.
- **Test.** `JoinClusterTest.givesUpNoPartitionWhoseHolderIsUpBeforeItsJoinerReports`.
- **Cost.** A node whose joiner never starts must be stopped first, as the message says.
