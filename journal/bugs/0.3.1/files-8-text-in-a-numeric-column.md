# files-8: an error did not name `--string-columns`

- **Found by:** an independent tester, which is a model.
- **How it showed:** A column of postal codes, first numeric and then not, was refused as "not a number".
- **Cause:** The message gave no remedy.
- **Fix:** It names the option.
- **Test:** `CellParsersTest.textInANumericColumnNamesTheOption`.
- **Cost:** None.
