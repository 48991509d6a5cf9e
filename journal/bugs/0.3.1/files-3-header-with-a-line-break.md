# files-3: a header with a quoted line break was not found

- **Found by:** an independent tester, which is a model.
- **How it showed:** "has no column request_id".
- **Cause:** Each line was tried as the header by itself.
- **Fix:** The lines since an open quote are tried as one header.
- **Test:** `LabelFileTest.readsAHeaderWithAQuotedLineBreak`.
- **Cost:** None.
