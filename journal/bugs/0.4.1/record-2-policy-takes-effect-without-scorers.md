# record-2: a policy took effect without the scorers

- **Found by** a model that tested 0.4.0. Two of three scorers reached only each other, and `policy set` succeeded through the third. A later payment got `approve`, and its retry after the partition `decline`.
- **Cause.** A version needs two scorers that have loaded it. A policy, a retirement or a restoration got its time without any scorer's answer.
- **Fix.** The controller probes the scorers before each change of the schema. It refuses such a change with 503 unless two zones answer, and commands retry that until their deadline. `DeliveryPoll` has the rule, which versions share.
- **Rejected, by reasoning.** Undoing an announced change that no scorer confirms: the schema is one state entry, so the scorers that had served the change would lose it.
- **Test.** `PolicyScenarioTest.retriesKeepTheirDecisionsIfTwoScorersMissAChange`, before and after the controller shows the two as down.
- **Cost.** One round trip for each change of the schema, or 500 ms while two zones' scorers are away.
- **Limit.** Scorers that are cut off after the probe, or a whole group beside a reachable one, go on with their last policy, as with their last version. Promise 5 forbids them to wait.
  Old requests [get 503](core3-2-policy-passes-undelivered-scorers.md).
