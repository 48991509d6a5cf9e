# skew-1: one busy hour made an established merchant new, and halved its scores

- **Found by** a model that tested the gate of 0.4.0. The merchant's ratio fell to 0.27 for two weeks.
- **Cause.** `TrafficMix` took the day on which a merchant became large for the day on which it joined, and the learner was told that the slow source omits it.
- **Fix.** A merchant that becomes large is dated by its oldest row in the learner's sample.
- **Test.** `HiddenLabelsTest.aSaleDoesNotMakeAnEstablishedMerchantNew`.
- **Cost.** One pass over the sample for each such merchant, and an optional field in the gate's state.
