# workflow-3: `feature_drift` was always on for a large merchant's aggregates

- **Found by** a model that tested 0.4.0, with the starter aggregates on stationary traffic whose largest merchant has 15%. The indexes were 0.3 to 2.2.
- **Cause.** The monitor took 500 payments for 500 independent values. All payments of a large key share one slowly moving value, which falls into one of the week's bins.
- **Fix.** Chance gives an index in proportion to the inverse of the number of independent values. So an aggregate's limit is 0.25 × (1 + 500 p), where p is the probability that two of the week's payments have the same key.
  That is 0.25 for cards, and about 3 for one merchant with 15%.
- **Rejected, by reasoning.** No warning for any aggregate would miss a card id whose format changed. Wider bins still cut a cluster of values, and do not help a small `fraud_count`. Leaving out the large keys can leave a dozen others.
- **Tests.** `FeatureProfileTest.doesNotWarnOfTheStationaryAggregateOfALargeMerchant` and `doesNotWarnOfStationaryCountsAtAnyConcentration`, which both fail with the former limit. The first now uses a real aggregate and merchant ids.
  `warnsOfTheAggregateOfManySmallKeys` keeps the warning.
- **Cost.** An aggregate of a few large keys gets no warning, though its inputs do. `features stats` still prints the plain index. A merchant statistic that the caller computes has no known key, and keeps the limit of 0.25.
