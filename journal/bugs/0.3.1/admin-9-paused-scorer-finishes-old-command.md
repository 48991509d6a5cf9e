# admin-9: a scorer that was paused within a command undid a later one

- **Found by:** an independent tester, which is a model.
- **How it showed:** An import was pinned 80 s after its deadline, over a later rollback.
- **Cause:** The fix of admin-1 checked the deadline once, on the scorer. The gap was taken for milliseconds, but it includes parsing a model.
- **Fix:** The deadline travels with the command, and the controller checks it. `clock confirm` is exempt, since a jump of the clock is its subject.
- **Test:** `RepeatedCommandTest.theControllerStartsNoCommandAfterItsDeadline`.
- **Cost:** The commands' messages between nodes have changed.
