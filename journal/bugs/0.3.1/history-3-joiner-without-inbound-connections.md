# history-3 = log-8: a joiner that accepted no connections kept its partitions

- **Found by** two independent testers, which are models.
- **Symptom.** Reads and training stopped for as long as the fault lasted.
- **Cause.** A node was judged only by the calls that it made.
- **Fix.** A node is up only while it also answers the controller's calls; see [history-2](history-2-controller-without-outbound-connections.md). The status gives that reason.
- **Not covered.** A joiner that the controller can call and some other node cannot stays up: see [history-3b](history-3b-broken-link-to-one-owner.md).
- **Test.** `ElectionTest.marksANodeDownWhoseConnectionsWorkInOneDirection`, and `one-way` in `checks`.
