# feeds-6: a directory import skipped an unreadable part

- **Found by** a model tester. One of two Parquet parts was a dangling link, or had no bytes. The command stored half of the labels and sent its watermark.
- **Cause.** `DirectoryTable` took only regular files with bytes for parts, and ignored the rest.
- **Fix.** Anything else that is not hidden is an error, except an empty file that can be complete: plain text, or a marker whose extension is not that of the Parquet parts.
- **Test.** `WarehouseExportTest.refusesAPartThatIsTruncatedOrADanglingLink`.
- **Cost.** An empty marker without an extension, beside Parquet parts without one, must be removed or start with `_`.
