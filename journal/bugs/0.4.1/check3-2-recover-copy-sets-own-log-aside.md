# check3-2: `recover-copy` set the copy's own logs aside

- **Found by** a model tester, on three processes with `--log-dir`. It came with the fix of core2-6, and was never released.
- **Symptom.** The operator restored only the data directories, started the nodes, stopped them, restored the log directories too, and followed the runbook. All three logs were set aside as newer, and the backup had 0 of the copy's 20 payments.
- **Cause.** The first start wrote the marker `cluster/newer-log` into the data directory. It described a log directory, and outlived it.

## Fix

The marker is gone. A start that has reached no controller saves each directory's history in that directory before it extends it: `cluster/own-history` as before, and `log-own-history`.
A new copy compares those two, so a restored directory brings its own evidence.

| Option | Verdict |
|---|---|
| Keep the marker, and also compare the log's history with `own-history` | Not built. A second start before `recover-copy` extends the restored log's history, which then looks newer |
| Move the marker to the log directory | Not built. If only the data directory is restored again, the copy's log has the longer history |
| **An own history in each directory** | Built |

- **Test.** `AgentStorageTest.judgesThePresentLogDirectoryAfterPrematureStarts` restores either directory and starts in seeded orders. 34 of its 100 seeds failed before the fix.
- **Cost.** One file of 8 KiB in a separate log directory, until a controller replies. Release 0.4.0 ignores it.
- **Limit, by reading.** Release 0.4.0 extends the log's history without saving it. A log that it has run on before `recover-copy` looks newer if the data directory is then restored again, or this release extends that history further.
