# files-4: an unquoted TSV value cannot start with a quote

- **Found by:** an independent tester, which is a model.
- **How it showed:** An error about an unclosed quote, whose only remedy was to edit the file.
- **Cause:** Quoting was always on.
- **Fix:** `--literal-quotes`, which the error names. It is not guessed: the same bytes are also a quoted value that was cut off.
- **Test:** `TableReaderTest.readsAnUnquotedTsvValueThatStartsWithAQuote`.
- **Cost:** None.
