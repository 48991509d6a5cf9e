# replica-7: `now` went back after every machine had rebooted

- **Found by** a model that tested 0.4.0. Every node was off for 65 s, and two zones returned without a controller. The status was 16 s of wall time behind its last value.
- **Cause.** A held clock restarts from the time on the disk, which is saved every 30 to 41 s.
- **Fix.** After a reboot it restarts from the end of that period. It is held only if the zones are a further minute ahead, so it is never ahead of them.
- **Rejected, by reasoning.** Saving more often only shortens the step, and adds syncs beside the log's.
- **Test.** `RebootScenarioTest.theStatusTimeDoesNotGoBackAfterEveryMachineHasRebooted`, at several points of the period.
- **Cost.** After every machine has rebooted, a forward step that is up to 41 s longer is taken for the outage.
