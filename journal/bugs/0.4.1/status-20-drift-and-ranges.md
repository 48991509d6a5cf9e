# status-20: a stable id had a drift of 1e-27, and ranges were unsorted

- **Found by** a model that used the pages of 0.4.0.
- **Cause.** Sums of shares differed by their rounding errors, and the page kept the order by size.
- **Fix.** Shares within 1e-9 are equal, and the page sorts numbers and ranges.
- **Test.** `FeatureProfileTest.aStableIdHasNoDrift` and `StatusPageTest.modelPageOrdersTheRangesOfANumber`.
- **Cost.** None for scoring, and no format changed.
