# replica-7: `now` goes back after every machine has rebooted (partly open)

- **Found by** a model that tested 0.4.0. Every node was off for 65 s, and two zones returned without a controller. The status was 16 s of wall time behind its last value.
- **Cause.** A held clock restarts from the time on the disk, which is saved every 30 to 41 s.
- **Tried.** Restarting from the end of that period passed the test at four points of the period. But if the zones' clocks are wrong, the cluster clock is then ahead of the true time: by 27 to 63 s in three
  cases of `ClockScenarioTest`, since each reboot adds to it, and `VersionClockTest` failed too. That expires data early, which is worse, so it was undone.
- **Not tried.** A sync before each reply with `now` would be exact only on that node. Saving more often only shortens the step, and adds syncs beside the log's.
- **Fix, for an outage of up to 10 minutes.** A controller would follow that step, so the status reports the zones' time. The clock itself stays held, and nothing expires by that report.
  If those zones' clocks are wrong and an unreachable machine has not rebooted, the stale status is ahead by that step until it is reached.
- **Test.** `RebootScenarioTest.theStatusTimeDoesNotGoBackAfterEveryMachineHasRebooted`, which failed before.
- **Cost.** A watermark of that `now` gets 503 until a controller returns, as one of the wall clock does.
- **Open.** After a longer outage the clock stays held, so a report from the end of the period would be ahead of it. A payment with that time could get another version on its retry.
  `RebootScenarioTest.theStatusTimeDoesNotGoBackAfterAnOutageThatHoldsTheClock` is expected to fail.
