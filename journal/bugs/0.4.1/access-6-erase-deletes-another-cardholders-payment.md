# access-6: `erase --feature` deleted another cardholder's payment

- **Found by** a model that tested 0.4.0. Two cards used one id two hours apart. Erasing the second deleted the first one's record and fraud label, even with `--reused-ids=keep`.
- **Cause.** Within `dedupe_window` both records are attempts of one prediction. It matched if any record did, and the check for reused ids compared only the predictions' event times.
- **Fix.** An id counts as reused if a record lacks the value and is no retry of the match. A retry has another `attempt`, and the same event time, or the same merchant and no value at all. The scan gives such a match no event time,
  which a controller of 0.4.0 also takes for a reused id.
- **Rejected, by reasoning.** Counting every record without the value: `erase` would refuse each payment whose retry changed that feature.
- **A wrong first rule** required the same event time of every retry. Two seeds of `SimulationTest` then refused an erasure, for a retry 1 ms later that omitted the feature.
  The second took any attempt without the feature for a retry, and a model that tested it erased another merchant's payment with that (check1-2).
- **Tests.** `MatchingIdsTest`, `IdSelectorTest.refusesAnIdWithAMatchOfSeveralPayments`.
- **Cost.** A retry with both a new event time and another value now needs `--reused-ids`.
