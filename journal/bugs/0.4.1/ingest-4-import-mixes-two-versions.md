# ingest-4: an import mixed two versions of a file

- **Found by** a model tester. An export renamed a new Parquet file over the input between two passes. 85,351 of 100,000 examples had another row's aggregate, with exit code 0.
- **Cause.** Each pass opened the path again, also for each part of a directory. A CSV file stayed open, but could be overwritten in place.
- **Fix.** Every input is read through `FileSnapshot`. A single file stays open, so a rename changes nothing. Each block of 64 KiB must have the checksum of its first read, so a replaced part or an overwritten file stops the command before a changed row is used.
- **Rejected.** Comparing size and modification time misses a change between the check and the read, and refuses a file that only grew. Keeping every part open runs out of descriptors, and a copy doubles the disk space.
- **Test.** `WarehouseExportTest.noPassReadsAnotherVersionOfAFile`.
- **Cost.** A CRC32C of each pass, and 8 bytes of heap for each block.
