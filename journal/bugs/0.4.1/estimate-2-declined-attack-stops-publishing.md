# estimate-2, training-8: a declined attack took the nowcast to 1, and publishing stopped

- **Found by** a model that tested the estimates of 0.4.0. A young cluster with one source declined an attack from its second day. Scores rose to 2.4 times the fraud rate, and from day 21 nothing was published.
- **Cause.** The attack's approved days were most of the source's history, so the later days looked like a lasting loss. That suspect became a change of the only curve, with one or two days to fix the level's unit.
- **Fix.** No fault begins in the first week of payments, and the gate does not scale models in that week. In the matrix's 32 cold starts it had helped on no such day, and harmed on one.
  The [bound on an only source](../../decisions/gate-calibration.md#the-gate-starts-no-move-on-one-source) limits what any other error of the nowcast can do.
- **Tests.** `HiddenLabelsTest.anAttackThatAYoungClusterDeclinesIsNoLossOfLabels` and `YoungGateTest.theFirstWeeksCountsDoNotScaleAModel`. `SingleSourceTest.keepsFollowingAFallInTheFirstWeek`, a case of K11, now passes too.
- **Cost.** A feed that breaks in a cluster's first week is taken as it is, unless the operator declares the fault with `--since`.
