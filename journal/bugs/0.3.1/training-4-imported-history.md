# Imported history was held as a flood (training-4)

Found by an independent tester, which is a model. After one test payment, a past attack in imported history gave `feed_all_fraud`.

**Cause.** Old labels were compared with the payment rate at their arrival.

**Fix.** They are also compared with the payments of their own days. The script passes.

**Test.** `FeedMonitorTest.comparesImportedLabelsWithThePaymentsOfTheirOwnTime`.

**Cost.** A hold from before the upgrade still needs `models resume`.
