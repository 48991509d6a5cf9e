# K53: two surviving scorers of different groups could not score

- **Found by** an earlier review, and shown by an independent tester; both are models.
- **Symptom.** Every write got 503, although the controller was up.
- **Cause.** A new group needed three live members, because each starts as suspect and copies from the other two.
- **Fix.** Once no group has had two usable members for 20 s, the controller forms one from two survivors and an absent scorer of the third zone. The group names the survivors' incarnations.
  Those are older than the group and change with any loss of data, so they hold all that they acknowledge in it. The third member, and a survivor that is wiped later, are suspect as usual.
  The barriers are unchanged, and watermarks wait for the old groups.
- **Left.** Without a controller it would need a group for every pair, made in advance.
- **Tests.** `DiskLossTest.logsWithTwoSurvivorsOfDifferentGroups`, which failed before the fix, and `believesNoWipedMemberOfTheGroupOfTwoSurvivors`. In a temporary variant of `FaultRun` that
  also killed all but two scorers up to three times a run, 796 of 800 seeds passed; the other four failed in that variant's own code.
- **Cost.** One more group until the others return.
