# learning-41: an anchor outlasted the backlog that it lacked

- **Found by** an independent tester, which is a model. The fix of admin-25 caused it.
- **Symptom.** After a late source's backlog, the gate served 0.63 of the fraud rate.
- **Cause.** Labels beyond an anchor's watermarks never revised it, although its level came from the delay prior.
- **Fix.** They are ignored only under a hold.
- **Test.** `PublicationGateTest.aLateBacklogReplacesAMatureAnchorWithoutAHold` fails without the fix, at 0.65. `aLateBacklogReplacesAnAnchorWithoutAHold` passes without it, at least since the fix of learning-43.
