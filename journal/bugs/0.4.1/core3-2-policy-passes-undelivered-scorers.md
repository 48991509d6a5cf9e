# core3-2: `policy set` succeeded although two of three scorers could not learn of it

- **Found by** a model tester, on running clusters. It is the rest of [record-2](record-2-policy-takes-effect-without-scorers.md).
- **Symptom.** Two scorers could be called, but could call nobody else. They answered the controller's probe, never got the policy, and decided even old requests by the previous one.
- **Cause.** The probe told them nothing. For a version, it says that one is committed.
- **Fix.** After the commit and before the announcement, scorers of two zones must take a *notice*: the schema's count of timed changes, and the time. Otherwise the controller withdraws the change, which nobody has seen, and answers 503.
  A scorer with a notice refuses old requests after that time, and confirms no peer's, until it has the schema or a later cut. Every quorum of a confirmation includes such a scorer.

| Option | Why not |
|---|---|
| Wait after the announcement until two zones have the policy | The command would fail, but the policy would still take effect for some |
| Send the schema in place of the notice | That is an announcement, which could not be withdrawn |

- **Tests.** `StalePolicyTest`: both one-way cases with three scorers, and the withdrawal, failed before. `DeliveryScenarioTest` killed the controller 2 ms after the commit, by when it used to have announced; core4-2 changed that trigger.
- **Cost.** One more round trip for each policy or retirement. A new message, and a value on tmpfs, only after `upgrade finalize`. If the controller dies between notice and announcement, old requests after that time get 503 until the next one starts.
- **On processes.** With one and with two groups, 0.4.0 gave 627 and 96 wrong decisions among about 3,000 retries. This build gave none in two runs each.
