# core3-1: when a partition ended, an old request got the previous policy's decision

- **Found by** a model tester, on running clusters with two replica groups.
- **Symptom.** One group was cut off during `policy set`. A caller repeated an old request there until it succeeded, and got another decision than from the other group.
- **Cause.** The poll that confirms an old request's version brought the newer schedule, but ignored that the peers had a newer schema.
- **Fix.** The confirmation also needs as many timed changes as any peer has reported. It waits 200 ms for them, and then answers 503.
- **Test.** `StalePolicyTest.throughAPartitionAndItsEnd`, of which three cases with two groups failed before. Its first draft passed without the fix, since the schema arrived before the poll's replies.
- **Cost.** None while the scorer is current.
