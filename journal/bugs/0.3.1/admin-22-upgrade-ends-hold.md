# admin-22: an upgrade during a hold made a skewed model the anchor

- **Found by** an independent tester, which is a model. The fix of admin-6 caused it.
- **Symptom.** While a source lost labels, the served ratio fell from 0.85 to 0.16, and stayed there.
- **Cause.** An anchor of 0.3.0 that read a retired feature was dropped with its hold. The next candidate became the anchor.
- **Fix.** Under a hold it stays, and the fraud labels per payment of its time stand for its mean score.
- **Test.** `PublicationGateTest.anUpgradeAfterARetirementKeepsAHold`.
- **Cost.** With declines, that estimate is too low, so the level may fall that far during this hold.
