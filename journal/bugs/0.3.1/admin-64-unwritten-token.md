# admin-64: `tokens add` exited with 0 when it could not write the token

- **Found by:** an independent tester, which is a model.
- **How it showed:** With the output on a full disk, the token's only copy was lost.
- **Cause:** `PrintWriter` and `System.out` only set a flag.
- **Fix:** Every operator command checks both flags, and fails.
- **Test:** `CommandEnvironmentTest.aCommandFailsIfItsOutputCannotBeWritten`.
- **Cost:** A command whose pipe closes early fails too, as other Unix commands do.
