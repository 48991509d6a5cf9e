# The late labels of a backfill were held as a flood (training-4b)

Suspected from reading, and shown by a unit test only. A pilot's feed sends the labels of all payments. When some past days are imported, their labels match, and `feed_all_fraud` stopped publishing for good.

**Cause.** A label was compared with the payments of its label day, which were the pilot's few.

**Fix.** It is also compared with the payments of its event day.

**Test.** `FeedMonitorTest.earlyLabelsThatImportedPaymentsClaimAreNoFlood`.

**Cost.** After traffic has fallen, a flood takes longer to detect while most labels are of the busier days.
