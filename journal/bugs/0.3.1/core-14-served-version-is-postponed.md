# core-14: a version that a scorer served got a later effective_from

- **Found by** an independent tester, which is a model.
- **Symptom.** The controller's node stopped accepting connections during a publication. Its scorer served the version for 140 payments, up to 6 s before the manifest's final time, and their retries got its parent.
- **Cause.** The fix of [K14](K14-version-announced-late.md) postpones a version that no reachable scorer has. It assumed that a peer that answers a poll has the caller's version, but polls only pulled.
- **Fix.** A scorer sends its schedule to a peer that lacks it, and only that second answer keeps it fresh. The successor postpones a version only once it is effective, or after 1.5 s.
- **Same mistake.** The successor undid a retirement that such a scorer applied. A scorer now stays fresh only once a peer has its retirement.
- **Test.** `RetryScenarioTest.onTheOnlyInformedScorerWhileItCannotBeCalled`, whose two cases failed before.
- **Cost.** One more call when a peer is behind; `models.poll` has version 3. The only scorer that has a retirement waits until a peer has fetched it, or it is undone.
