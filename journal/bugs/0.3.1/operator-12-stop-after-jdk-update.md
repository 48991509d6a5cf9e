# operator-12: `cluster stop` stopped nothing after a JDK update

- **Found by:** an independent tester, which is a model.
- **How it showed:** It exited with 0 while every node ran.
- **Cause:** Linux reports a replaced executable as `java (deleted)`.
- **Fix:** `NodeProcesses.find` accepts that suffix.
- **Test:** `NodeProcessesTest`.
- **Cost:** None.
