# An attack could repeat its probes (training-13)

Found by an independent tester, which is a model. A blocked attack that repeated its approved payments was approved in full for six days.

**Cause.** Every version took its probes from the same range of a hash of the merchant and features.

**Fix.** Each fit takes another range. In one run of the script, 18% was approved. The request id cannot be in the hash, because `/v1/models/{version}/score` must give the served score without it.
So a repeated probe is still approved until the next fit is published.

**Test.** `LearnerTest.aRepeatedProbeIsDeclinedByLaterFits`.

**Cost.** None known.

**Superseded.** The probes and `RetirementShift` are gone; see [exploration.md](../../decisions/exploration.md). The tests of retirement are in `DeclinedOutcomesTest`.
