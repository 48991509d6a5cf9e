# replica-7: `now` goes back after every machine has rebooted (open)

- **Found by** a model that tested 0.4.0. Every node was off for 65 s, and two zones returned without a controller. The status was 16 s of wall time behind its last value.
- **Cause.** A held clock restarts from the time on the disk, which is saved every 30 to 41 s.
- **Tried.** Restarting from the end of that period passed the test at four points of the period. But if the zones' clocks are wrong, the cluster clock is then ahead of the true time: by 27 to 63 s in three
  cases of `ClockScenarioTest`, since each reboot adds to it, and `VersionClockTest` failed too. That expires data early, which is worse, so it was undone.
- **Not tried.** A sync before each reply with `now` would be exact only on that node. Saving more often only shortens the step, and adds syncs beside the log's.
- **Test.** `RebootScenarioTest.theStatusTimeDoesNotGoBackAfterEveryMachineHasRebooted`, expected to fail.
