# clients-61: an Adyen dispute that was lost in arbitration kept label 0

- **Found by:** an independent tester, which is a model.
- **How it showed:** `PREARBITRATION_LOST` after `CHARGEBACK_REVERSED` was skipped.
- **Cause:** The example mapping lacked four final events.
- **Fix:** It has them, checked against a stored copy of Adyen's page on dispute webhooks. Some samples on that page have no reason code; such an event is rejected, and so is counted.
- **Test:** `LabelMappingTest.convertsTheFinalEventsOfAnAdyenDispute`.
- **Cost:** None.
