# state-81: coordinators with stalled disks blocked old payments

- **Found by** an independent tester, which is a model. The fix of [state-71](state-71-faulty-coordinators-block-old-payments.md) missed it.
- **Symptom.** While fsync hung on two of three coordinators, new payments beyond the retry horizon got 503.
- **Cause.** A fault counts once it is noted again after 4 s. For a stopped server only the supervisor thread did that, and it was blocked on the disk.
- **Fix.** The periodic `ZooKeeperService.checkServer` notes a hung disk call also while no server runs.
- **Test.** `ZooKeeperServiceTest.reportsAStalledDiskAsAFaultWhileTheSupervisorIsBlocked`.
- **Cost.** None is known.
