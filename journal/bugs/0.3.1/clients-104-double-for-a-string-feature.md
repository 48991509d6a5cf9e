# clients-104: `payments import` changed string values

- **Found by:** an independent tester, which is a model.
- **How it showed:** A Parquet `DOUBLE` column gave a string feature `5411.0` and `NaN`. Quoted CSV values lost their trailing spaces.
- **Cause:** Only ids were checked for floating-point numbers. The trimming is intended, but was not documented.
- **Fix:** Such a number is an error, and NaN is missing. `replay` still accepts a column that it infers or is given as a string. [Reading files](../../decisions/reading-files.md) covers the trimming, and retired features.
- **Test:** `ImportPaymentsTest.aStringFeatureTakesNoFloatingPointNumber`.
- **Cost:** None.
