# core-13: a third use of an id claimed a label that preceded the second

- **Found by** an independent tester, which is a model.
- **Symptom.** With a `retention` of 20 h and uses at 0, 35 and 43 h, a label of 30 h went to the last.
- **Cause.** The fix of join-1 measured its limit of two retentions from each later use. So the second use left the event held, and the third no longer knew why.
- **Fix.** The limit is measured from the event's time, so every later use refuses the same events.
- **Test.** `ExpiryBoundaryTest.aThirdUseClaimsNoLabelThatPrecedesTheSecond`, which failed before the fix. The reference join had the same mistake. The tester's script passes.
- **Cost.** None.
