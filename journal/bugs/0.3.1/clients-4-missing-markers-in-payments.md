# clients-4: `payments import` stored markers of missing values

- **Found by:** an independent tester, which is a model.
- **How it showed:** `\N` became a string feature's value, and three rows with the id `NULL` became one example.
- **Cause:** Only `labels import` had these rules.
- **Fix:** In a text file, a marker as an id is refused, and `\N` is a missing string. `NA` and `NULL` stay strings, since one is a country's code and either can be a real value.
- **Test:** `ImportPaymentsTest.aDatabasesNullIsAMissingString` and `aBadLastRowStoresNothing`.
- **Cost:** None.
