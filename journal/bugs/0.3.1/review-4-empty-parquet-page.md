# review-4: an all-null Parquet page was refused

- **Found by:** an independent tester, which is a model.
- **How it showed:** "could not decompress page".
- **Cause:** An empty input reached the decompressor.
- **Fix:** A page of size 0 is not decompressed. A short page is now an error.
- **Test:** `ParquetCodecsTest`.
- **Cost:** None.
