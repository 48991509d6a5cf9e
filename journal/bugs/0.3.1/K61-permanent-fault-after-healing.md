# K61: simulator seed 906938 failed

- **Found by** a run of the simulator.
- **Cause.** The harness began a permanent fault just after it had healed the cluster, and so never ended it.
- **Fix.** Such a fault no longer begins. The seed's trace has changed since, so its pass proves nothing.
- **Test.** `FaultInjectorTest.beginsNoPermanentFaultAfterHealing`.
- **Cost.** None.
