# restore-4: two `nodes replace` at once retired two coordinators

- **Found by** a model tester, with two calls within one metadata commit.
- **Symptom.** Both machines exited for good, no identity was written, and only a restore was left.
- **Cause.** The checks read the committed members, and only a second change of the same node was excluded.
- **Fix.** `MemberRegistry.runCommand` runs a drain, removal or replacement only while no change of any member is uncommitted. The reply lists the nodes as of its own commit.
- **Rejected, by reasoning.** Applying a change before its commit would publish members that a later term may not have. A 503 for the second call would fail the parallel replacement of a dead zone's nodes.
- **Tests.** `MembershipTest.oneOfSeveralSimultaneousReplacementsOfLiveNodesSucceeds` (20 seeds), `CommandRulesTest.isSerializableBesideEveryOtherCommand`.
- **Cost.** Such commands take one commit each, instead of sharing one.
