# history-7: a node that could not open connections caused an election every 4 s

- **Found by** an independent tester, which is a model.
- **Symptom.** 14 to 19 elections in 60 s.
- **Cause.** `ReachabilityCheck` compared the members that a standby could call with those that could call the controller.
- **Fix.** Both counts need both directions; see [history-2](history-2-controller-without-outbound-connections.md). The tester's script now counts no election.
- **Test.** `ElectionTest.marksANodeDownWhoseConnectionsWorkInOneDirection`, and `one-way` in `checks`.
- **Cost.** A standby takes a member for cut off after 3 s instead of 2.
