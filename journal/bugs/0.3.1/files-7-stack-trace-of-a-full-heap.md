# files-7: a full heap gave a stack trace

- **Found by:** an independent tester, which is a model.
- **How it showed:** `replay` of a file that does not fit the heap.
- **Cause:** The command line's handler sees exceptions, but no `Error`.
- **Fix:** `Main` prints one line.
- **Test:** `FullHeapTest`.
- **Cost:** None.
