# A retired feature still quartered the scores after an upgrade (admin-6)

Found by reading, and shown on a running cluster by an independent tester, which is a model.

**Cause.** The fix of training-1 needs an anchor's mean score, and the anchors of 0.3.0 have none.

**Fix.** The first review computes it. If such an anchor already reads a retired feature, the anchors are dropped.

**A related fault, found by reading.** Any change of the schema, even an unused feature, ended the gate's check of the ranking during a broken feed. Now only a retired feature that the anchor reads does.
A new feature that moves the scores ends it only for a change in volume.

**No fault, by reading.** `HighScoreGuard` has no daily counts of low scores after an upgrade. It then behaves as in 0.3.0, until the next rounds have filled them.

**Tests.** `PublicationGateTest`: `anAnchorOfAnOldReleaseDoesNotSkewTheLevelOnceItsFeatureIsRetired`, `anUnusedNewFeatureDoesNotEndTheCheckOfTheRanking`.

**Regression.** Dropping the anchors also ended a hold: see [admin-22](admin-22-upgrade-ends-hold.md).
