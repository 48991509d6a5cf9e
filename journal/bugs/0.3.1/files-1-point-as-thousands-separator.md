# files-1: a thousands separator was read as a decimal point

- **Found by:** an independent tester, which is a model.
- **How it showed:** `1.250` in a file with semicolons became 1.25.
- **Cause:** A point was taken for the decimal mark unless another value contradicted it.
- **Fix:** In such a file the value is ambiguous until another shows the mark.
- **Test:** `CellParsersTest.aPointIsAmbiguousInAFileWithSemicolons`.
- **Cost:** Some files that were read before now need `--decimal-mark`.
