# join-71: a payment that was logged during a wrong step never got its early label

- **Found by** an independent tester of the fix of join-45, which is a model, on a running cluster. That fix caused it.
- **Symptom.** A wrong, corroborated step made a label unmatched, and left its later payment visible. After the correction, the label stayed held and the example 0.
- **Cause.** The payment claimed by the time of the held labels, which can fall, and a skipped claim is never repeated.
- **Fix.** Claims go by the time of deletion again.
- **Test.** `ExpiryBoundaryTest.aVisiblePaymentClaimsTheEarlyLabelThatAWrongStepMadeUnmatched`, which failed before the fix.
- **Cost.** Half of [join-45](../../decisions/expiry.md) returned, until held labels got a single time.
