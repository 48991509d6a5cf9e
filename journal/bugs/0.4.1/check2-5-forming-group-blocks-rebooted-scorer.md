# check2-5: a forming group stopped a rebooted machine from scoring in its intact group

- **Found by** a model tester, on four processes. It came with the fix of replica-4, and was never released.
- **Symptom.** A scorer was added to zone c. While its group was `FORMING`, zone c failed and a member in another zone rebooted. Both live scorers answered 503, and no controller could be elected to drop the group.
- **Cause.** A replica reports one `writable` flag, which required `SealGuard`'s proof for every unsealed group. A coordinator's answer is a proof only where the replica is trusted, and in a forming group it is not yet.
- **Fix.** The flag ignores `FORMING` groups, which no writer uses. Each append still needs the proof for its own group, so safety is unchanged.
- **Rejected, by reasoning.** A flag for each group changes `SyncReply`. It would also cover a rebooted replica that is not yet trusted in one of several open groups, which still reports that it accepts nothing.
- **Test.** `LostSealTest.acknowledgesAfterARebootWhileAnotherGroupIsForming`; its 5 seeds failed before the fix.
- **Cost.** None.
