# access-8: a declaration that lost nothing marked every later manifest

- **Found by** a model tester, from a lead of a design review.
- **Symptom.** After "No data had to be given up", manifests had `data_lost_until_cut`.
- **Cause.** Training recorded the cut without knowing what the other modules had discarded.
- **Fix.** `ControllerModule.acceptDataLoss` follows the declaration only if a module reported a loss. A key marks a declaration as unfinished, since after a failover its repetition finds nothing more to discard, and the trainer must still skip the lost rounds.
- **Rejected, by reasoning.** Going by the stored list of losses would mark a later cut at each needless repetition, and miss a loss whose term ended before it was listed.
- **Test.** `TrainingStatusTest.aDeclarationThatLosesNothingMarksNoManifest`. `everyManifestAfterADeclaredLossSaysThatItsCountsAreInexact` declared a loss on a healthy cluster, and so asserted the bug. It now wipes the joiners first.
- **Cost.** Two more commits, and the key `control.declared-losses-unfinished`, which 0.4.0 ignores. A declaration that a failover interrupts counts as a loss.
