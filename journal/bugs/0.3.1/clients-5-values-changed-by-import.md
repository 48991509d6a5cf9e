# clients-5: `payments import` changed four kinds of value

- **Found by:** an independent tester, which is a model.
- **How it showed:** A Parquet `TIME` column was ignored, a double above 2^53 became another int64, bytes that are not UTF-8 became U+FFFD, and a DOS end-of-file mark became part of the last id.
- **Cause:** `TIME` was read as an integer, inexact cells were refused only as ids, and the mark was dropped only on a line of its own.
- **Fix:** `TIME` is a time of day, the two inexact values are refused, and a file's last character is dropped if it is the mark.
- **Same mistake:** In CSV, `1.23457E+11` and `9007199254740992.0` became an int64 too. Both are refused; `1e+05`, as R writes it, is not.
- **Test:** `ImportPaymentsTest.refusesARoundedInt64InCsv`, `ImportPaymentsTest.refusesAParquetValueThatItWouldChange`, `TableReaderTest.dropsADosEndOfFileMarkAfterTheLastValue`.
- **Cost:** None.
