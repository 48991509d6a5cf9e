# connectors-12: imports accepted damaged files

- **Found by:** an independent tester, which is a model.
- **How it showed:** A flipped bit in a later gzip header dropped 200 of 300 labels. One in a Parquet page changed an amount.
- **Cause:** `GZIPInputStream` takes a malformed header for the end, and page checksums were not verified.
- **Fix:** The last decompressed member's trailer must end the file. Page checksums are verified.
- **Test:** `LabelFileTest.refusesADamagedHeaderOfALaterGzipMember`. The tester's script passes.
- **Cost:** A gzip file with trailing padding is refused.
