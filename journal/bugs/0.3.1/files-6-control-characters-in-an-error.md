# files-6: a cell's control characters reached the terminal

- **Found by:** an independent tester, which is a model.
- **How it showed:** The error about an invalid cell printed them as they were.
- **Cause:** The message quoted the cell verbatim.
- **Fix:** They are escaped.
- **Test:** `LabelFileTest.escapesControlCharactersInAnError`.
- **Cost:** None.
