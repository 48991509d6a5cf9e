# clients-66: three faults of imports and exports

- **Found by:** an independent tester, which is a model.
- **How it showed:** `1.250` in a Parquet text column was stored as 1.25 with `--decimal-mark comma`. A repeated import after `features retire` logged each payment again. `--shard-count 4` alone exported a quarter.
- **Cause:** Every Parquet cell was taken for a typed number. The import left out retired features, so its requests matched no record. `--shard` had the default 0.
- **Fix:** Text cells follow the rules of CSV, retired features are sent, and `--shard` is required.
- **Test:** `ImportPaymentsTest.theDecimalMarkAppliesToTheTextColumnsOfParquet` and `aRepeatedImportKeepsTheValueOfARetiredFeature`; `FileCommandsTest.leavesNoFileWhenAnExportFails`.
- **Cost:** Two steps in the changelog.
