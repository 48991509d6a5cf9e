# outside-14: epoch seconds as a Parquet DOUBLE were refused

- **Found by** a model tester. Data frames store an integer column with nulls as doubles.
- **Cause.** The time parser got the double's text, such as `1.7672256E9`.
- **Fix.** A double in a time column is written without an exponent. A FLOAT stays refused, since it is exact only to two minutes.
- **Test.** `WarehouseExportTest.readsEpochSecondsOfADoubleButNotOfAFloat`.
- **Cost.** None.
