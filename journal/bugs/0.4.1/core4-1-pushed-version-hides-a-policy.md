# core4-1: a pushed version hid a missing policy

- **Found by** a model tester, on six scorers. The author of [core3-2](core3-2-policy-passes-undelivered-scorers.md)'s fix had seen the gap by reading, and had left it.
- **Symptom.** Two scorers could call only each other. After a policy, a retirement and a rollback, they approved an old retry that had been declined, and logged the retired feature.
- **Cause.** A scorer took a later version as proof that it had every earlier change of the schema. A poll's reply names the peer's count of changes, but a schedule that a peer pushes, or that is read from disk, named none.
- **Fix.** The schedule itself carries the controller's count, and the time of its announcement. It vouches only for requests up to that time, and only if the scorer's schema has that count.

| Option | Why not |
|---|---|
| Always poll a quorum | After a reboot with a zone away, every old request would get 503, and not only those of the newest version (schedule-2) |
| Put the count into the push | A restart, or a peer that was itself pushed to, would lose it |
| Vouch until `effective_from` | A policy that is being committed during the announcement can take effect before that |

- **Test.** `StalePolicyTest.aVersionThatAPeerPushesProvesNothingOfTheSchema`, whose four cases failed before. Its first draft passed without the fix, since the scorers could not fetch a newly trained model. The tester's script passed three times.
- **Cost.** Old requests of the 1.5 s before the newest version need a later cut or a quorum. The schedule has the field only after `upgrade finalize`, so until then the bug remains.
