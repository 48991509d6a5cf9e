# K27: a CSV import trimmed control characters

- **Found by:** an independent tester, which is a model.
- **How it showed:** A label for an id that ends in U+0001 reached the payment without it.
- **Cause:** The CSV parser trims every character up to U+0020.
- **Fix:** The parser is now FastCSV, which keeps them ([reading files](../../decisions/reading-files.md)). Those that Java counts as white space are still padding. K27's hash collisions and clock allowances were not reached.
- **Test:** `LabelFileTest.keepsAControlCharacterOfAnId`. The tester's script passes.
- **Cost:** A CSV file with a noncharacter from U+FDD0 to U+FDEF is refused.
