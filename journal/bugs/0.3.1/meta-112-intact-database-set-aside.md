# meta-112: an intact database was set aside while it could not be refilled

- **Found by** an independent tester, which is a model.
- **Symptom.** After the leader's failure, two coordinators with healthy disks formed no quorum.
- **Cause.** The first fix of [log-111](log-111-coordinator-never-rejoins.md) emptied a server whose slow disk then prevented its refill.
- **Fix.** The server keeps its database, and lowers only its accepted epoch.
- **Test.** `ZooKeeperServiceTest.followsALeaderAfterAcceptingALaterEpoch`, which failed before the fix.
