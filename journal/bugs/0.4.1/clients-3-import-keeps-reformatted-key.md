# clients-3: `payments import` accepted an aggregate's key that was formatted as a number

- **Found by** a model tester, on running clusters.
- **Symptom.** A CSV had `4.11111E+15` or `500000199.0` in `card_id`. With the first, 200 cards became one. With the second, live payments missed the card's history. The exit code was 0.
- **Cause.** Only `request_id` and `merchant_id` were checked as ids.
- **Fix.** The first pass applies the same two patterns to each string feature that is the key of an aggregate, so nothing is stored. A key may still be empty or `NA`.
- **Not extended** to other string features, since `10.0` is a plausible category, nor to `replay`, which checks no id so.
- **Test.** `ImportAggregatesTest.refusesAKeyThatWasFormattedAsANumber`, which failed before.
- **Cost.** One more cell is decoded for each key and row of a text file; not timed. A true key such as `10.0` now needs Parquet.
