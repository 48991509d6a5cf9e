# ingest-9: `payments import` filled its heap while the join was down

- **Found by** a model tester, with an unused CSV column of 12,000 characters, a heap of 1 GiB and paused joiners.
- **Cause.** The number of chunks in progress assumes 16 MiB each. A chunk was bounded by its cells, but its rows retain their whole text.
- **Fix.** A chunk also ends at about a million characters.
- **Test.** `PaymentTableTest.aChunkRetainsLittleTextOfAWideUnusedColumn`.
- **Cost.** Rows of over 1,024 characters go in smaller batches.
