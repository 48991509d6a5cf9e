# clients-26: `payments import` appended zeros to `DECIMAL` ids

- **Found by:** an independent tester, which is a model.
- **How it showed:** The id 4400003 became `4400003.000000000`, so its later label never matched.
- **Cause:** The text kept the column's scale.
- **Fix:** A whole number has no fraction. In CSV, `payments import` refuses `4400003.0`, as `labels import` does.
- **Test:** `ImportPaymentsTest.aDecimalIdHasNoFraction`.
- **Cost:** None.
