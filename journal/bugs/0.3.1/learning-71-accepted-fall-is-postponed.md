# learning-71: an accepted real fall was postponed by ten days

- **Found by** an independent tester, which is a model. The fix of admin-26 caused it.
- **Symptom.** Fraud fell to a fifth, and after `models resume` the gate served 2.6 times the fraud rate.
- **Cause.** A slow source counted as unchanged although none of its labels since the change was due.
- **Fix.** The limit rests only on labels that have arrived, and is 0 without any.
- **Test.** `AcceptedFeedsTest.followsAnAcceptedFallBeforeASlowSourcesLabelsAreDue`.
- **Cost.** admin-26 remains until another source has labels on the payments since the change.
