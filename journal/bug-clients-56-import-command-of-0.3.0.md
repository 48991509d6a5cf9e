# clients-56: 0.3.0's import command brings training-2 back in a new cluster

- **Found by:** an independent tester, which is a model.
- **How it showed:** 60 of 120 frauds got label 0, with a stated completeness of 0.999.
- **Cause:** That command does not report its import, and since clients-48 a new cluster infers none.
- **Fix:** A label that names no partition counts for all of them, and so does the history of earlier releases: see [source-facts.md](source-facts.md#labels-without-a-partition).
- **Test:** `ImportedSharesTest`. That command's partition 0 is absent on the wire, like that of today's.
