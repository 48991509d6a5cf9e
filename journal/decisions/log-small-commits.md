# Small commits and idle files

## Problem

Each commit was padded to 4 KiB, so that a torn write could not damage an earlier one. While the join was down, the log therefore grew by 4,400 B a payment at 100/s and by 830 to 900 B at 1,000/s, where
the sizing table says 270 B. And an idle node with a fast clock wrote 13 MB/s: a file that was replaced for its age within 10 s counted as filled quickly, so each was zeroed at 64 MiB.

## Options

| Option | Verdict |
|---|---|
| Append inside the block, as PostgreSQL and Kafka do | It relies on a torn write leaving the unchanged bytes of a block intact. The log did not rely on that, and one power loss can reach both copies |
| Move the last block between two positions | The index and the readers have fixed positions |
| Keep the padding, and compact old files | A second write of everything, and a new path through the logic that decides what counts as damage |
| **Append inside the block, and write a copy of it to one of two slots in the same fsync** | Built: `WalFileWriter` and `TailCopies`. Readers are unchanged, and a start restores a block that differs from its copy |

A commit is still padded if that adds under a quarter, so commits of 16 KiB or more write what they wrote before. **The cost:** a smaller commit writes one block more to the device, 8 KiB instead of 4 at low rates.

The slots are the file's last two blocks, so the files of format 1 need no migration. Two cases needed a rule of their own:

- A commit that reaches the slots would overwrite the copy of the block that it also writes. An empty commit completes that block first, once per file.
- After a failed write, a slot may hold a valid copy of a commit that never counted, which a start would restore over its successor. The next commit rewrites that slot, even if it needs no copy.

The simulated disk keeps the unchanged bytes of a torn sector, so it would pass the first option too. `WalFileWriterPropertyTest` destroys whole blocks during every fsync. It fails without either rule, and with one slot.

Files now grow only if they were filled, and an idle log keeps a file that it has not written to. Zeroing in writes of 16 KiB, which avoids large folios, took a commit of 32 KiB from 119 to 113 µs of CPU
and its `write_bytes` from 1 MiB to 32 KiB, in one run of a C program. `O_DIRECT` with `O_DSYNC` took 104 µs. That was not worth a cache for the shuffle's reads.

## Result

One run each. With the join down, the log grows by 374 B a payment at 100/s and by 159 B at 1,000/s. The idle node writes 0.01 MB/s.
