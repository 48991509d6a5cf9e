# clients-34: a rounded int64 with an exponent was imported

- **Found by:** an independent tester, which is a model.
- **How it showed:** `1.2345678901234568e+16` was stored as an exact integer.
- **Cause:** Its digits end at the units, so the check of its scale took it for an integer.
- **Fix:** An exponent marks a floating-point number, as a fraction does.
- **Test:** `ImportPaymentsTest.refusesARoundedInt64InCsv`.
- **Cost:** None.
