# history-2 = log-2: a controller that could not open connections was never replaced

- **Found by** two independent testers, which are models.
- **Symptom.** No cut or `flush` for as long as the fault lasted, while every node was `up`.
- **Cause.** Pings and heartbeats all run towards the controller.
- **Fix.** The controller calls each member whose heartbeats arrive, every 2 s, and marks one down that has not answered for 3 s more. A standby's probe requires a call back,
  so a standby reaches more members than such a controller, and takes over. In the tester's script `flush` works again 10 s after the fault begins.
- **Rejected, by reasoning.** A controller that resigns by itself would be followed by one election after another if a firewall kept every coordinator from the other nodes.
- **Failed attempt.** Calls every 2 s broke `MembershipTest`'s limit of two requests a second for each of 300 idle nodes, so from 24 members they are 4 s apart.
- **Test.** `ElectionTest.marksANodeDownWhoseConnectionsWorkInOneDirection`, the simulator's `ONE_WAY_CONNECTIONS` and two permanent faults, and `one-way` in `checks`.
  `HungDiskTest.deposesNoNodeOfAnOverloadedMachine` tests the opposite error.
- **Cost.** A call to each member every 2 or 4 s, and a thread. Every other member is listed as down for 2 to 4 s before that takeover.
