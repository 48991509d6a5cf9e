# files-2: a database's marker for no value was an id

- **Found by:** an independent tester, which is a model.
- **How it showed:** A label for the id `\N` was stored.
- **Cause:** The marker was read as text.
- **Fix:** It is a missing value, and no id.
- **Test:** `LabelFileTest.refusesAMissingValueMarkerAsId`.
- **Cost:** An id such as `NULL` needs NDJSON.
