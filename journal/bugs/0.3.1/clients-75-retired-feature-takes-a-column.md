# clients-75: a retired feature took the column of its replacement

- **Found by:** an independent tester, which is a model.
- **How it showed:** With `zip_code` retired, `zipcode` was imported as missing. Also, the Parquet text `4.4E+15` was accepted as an int64.
- **Cause:** Since clients-66 a retired feature is read too, and its name matched exactly. The check for rounding went by the file, and not by the cell.
- **Fix:** A retired feature is left out if an active one would match its column. Text cells are checked.
- **Test:** `ImportPaymentsTest.aRetiredFeatureLeavesItsColumnToItsReplacement` and `refusesAParquetValueThatItWouldChange`.
- **Cost:** None.
