# core4-3: separated scorers did not count an added one

- **Found by** a model tester. By reading, 0.4.0 has it.
- **Symptom.** Two of three scorers reached only each other. The operator added a scorer, set a policy and imported a model. The two answered an old request with the previous version and decision.
- **Cause.** The controller counted the added scorer for its zone, and the two counted the zones of their own membership. So the quorums did not intersect.
- **Fix.** An added or replaced scorer counts for a version, a policy or a retirement only once the earlier scorers of two zones have stored a membership with it (`NewScorers`). Scorers that the operator has removed or replaced are not waited for.

| Option | Why not |
|---|---|
| Admit no scorer while those of two zones are down | It would not restore scoring either |
| Announce nothing while a replica group has two silent members | A cluster of 100 groups would poll every scorer, and one separated group would stop all publishing |

- **Test.** `StalePolicyTest.anAddedScorerCountsOnceTwoZonesKnowIt`, also through a failover of the controller. The tester's script now meets a refused `policy set`. A copy that accepts this until the partition ends passed once, and so did its control.
- **Cost.** While every earlier scorer of two zones is away, an added one restores scoring, but not publishing, until they return or are removed or replaced. A new metadata key and a field of the membership, only after `upgrade finalize`.
- **Limit.** Two machines that were both replaced, and still reach each other, go on answering by their last version. Stop a replaced machine.
