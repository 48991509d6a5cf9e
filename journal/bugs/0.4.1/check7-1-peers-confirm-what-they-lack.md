# check7-1, check7-2: a peer's reply confirmed an old request that the peer itself refused

- **Found by** a model that tested the fixes of [core3-2](core3-2-policy-passes-undelivered-scorers.md) and [core4-3](core4-3-stale-membership-proves-a-schedule.md). Each fix made the quorums intersect, but the scorer in both did not say what it knew.
- **check7-1.** Two scorers had a policy's notice, and the third had missed it. All three answered its poll, which for a version proves that nobody has served it. A policy keeps its time, though, so it gave an old request the previous decision.
- **check7-2.** A scorer was paused while another was added. It then counted two whole zones in its own membership, with a peer that knew better.
- **Fix.** A reply carries the peer's open notices, which the caller adopts, and a checksum of its scorers. A peer with another checksum counts as silent, and the caller fetches the newer state.
- **Tests.** `StalePolicyTest.aScorerThatMissedTheNoticeTakesItFromItsPeers` and `aPeerWithAnotherMembershipConfirmsNothing` failed before. Both of the tester's scripts passed once.
- **Cost.** While a change of the scorers spreads, an old request that needs a poll may get 503. Both fields are sent only after `upgrade finalize`.
