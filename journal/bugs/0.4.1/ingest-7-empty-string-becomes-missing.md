# ingest-7: Parquet's empty string was stored as missing

- **Found by** a model tester. Live requests keep `""` as a value. The imported feature was missing, and its `distinct_count` 0.
- **Cause.** `FeatureParser` applied the rule of CSV, which has no null, to typed files.
- **Fix.** In Parquet only null is missing, and in a directory's name only Hive's default partition. An empty CSV cell stays missing, quoted or not, since many writers quote every cell.
- **Test.** `ImportEqualsLiveTest.inEveryFormatAndInAReplay` has `""`, `NA` and null, in a column and in directory names.
- **Cost.** None.
