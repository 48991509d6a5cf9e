# core4-2: a policy that no scorer had heard of took effect in the past

- **Found by** a model tester, on six scorers. [seals-1](seals-1-served-version-is-postponed.md)'s fix caused it.
- **Symptom.** The coordinators failed while `policy set` committed. Every scorer approved a payment and its old retry. Two scorers of a group were paused when the next term began, and the retry was then declined.
- **Cause.** Those two might have served the change, so the term kept it with its time. Nothing said that it had never been announced.
- **Fix.** The commit marks the change as unannounced, and a second one removes that mark once two zones have the [notice](core3-2-policy-passes-undelivered-scorers.md). A term undoes a marked change without asking anyone.
  It may still keep an unmarked one that nobody has served, but old requests have then got 503.

| Option | Why not |
|---|---|
| Undo it if no scorer that answers has the notice | The two silent ones may be the two that took it |
| Wait for the silent scorers, as a version does | Only a term can remove a dead scorer |
| Send the notice before the commit | A current request of the outage would still get another decision later |

- **Tests.** `StalePolicyTest.aChangeWithoutANoticeIsUndoneAlthoughScorersAreSilent` failed on its three seeds before. The tester's script passed once, in four rounds. `DeliveryScenarioTest` cuts the controller off after the last commit before the announcement, which is now the second.
- **Cost.** One more commit for each policy or retirement. The mark is written only after `upgrade finalize`.
