# check2-2: on full disks, the members of a closed group refused watermarks

- **Found by** a model tester, on running clusters.
- **Symptom.** The disks of one group of six scorers filled 30 s before the others. Its members then answered 503 to every watermark, with 235 MiB free.
- **Cause.** The controller closes a group whose members cannot write predictions. Without any group for predictions, `GroupSelector` chose the group for labels and watermarks only among the scorer's own.
- **Fix.** It chooses among the same candidates as for predictions, and prefers space for labels to membership. The search for a group that takes predictions rotates the candidates every second, so the chosen group stays among them. Otherwise each rotation would start new streams.
- **Test.** `FullLogDiskTest.theMembersOfAClosedGroupWriteLabelsAndWatermarksToAnother`, with 2, 4 and 5 groups.
- **Cost.** Such a scorer exchanges inventories with up to one more group.
