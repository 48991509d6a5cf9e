# connectors-5: floating-point ids were accepted

- **Found by:** an independent tester, which is a model.
- **How it showed:** 1,000 payments with 18-digit ids in a Parquet column of doubles became 9 examples.
- **Cause:** The check knew only an exponent with a plus sign, and saw the text after formatting.
- **Fix:** A cell says whether its value is exact, and an id must be. `7.7451267E7` is refused in text too, and so are bytes that are not UTF-8. float16 is decoded. A double in a string feature is still formatted as `5411.0`.
- **Test:** `LabelFileTest.refusesAFloatingPointId`. The tester's script passes.
- **Cost:** Such files are refused, even if their ids are small.
