# log-10 = operator-8: an interrupted first start left a cluster that never formed

- **Found by** two independent testers, which are models.
- **Symptom.** Scores got 200, but there was never a controller.
- **Cause.** The marker was consumed before the log and ZooKeeper had stored their initial state.
- **Fix.** `first-start-pending` is written to the data and log directories before the marker is consumed, and deleted once the components have started. With it, a node that has never heard a controller repeats its first start. An emptied disk lacks it.
- **Test.** `FirstStartCheckTest.formsAClusterWithACoordinatorThatRestartedRightAfterItsCheck`. It used to assert the faulty answer, and now asserts that answer for a lost disk alone.
- **Cost.** Three more syncs at a first start.
