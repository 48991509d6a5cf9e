# admin-101: a restored cluster refused valid input until its first controller

- **Found by** an independent tester, which is a model. Release 0.3.0 has it too.
- **Symptom.** For the first 4 to 7 s of a restored cluster without TLS, a feature or a source partition that had been added before the backup got 400.
- **Cause.** A node starts with the configuration's features and sources, and counts its state as current if no peer has a controller, since nothing changes without one. In a restored cluster the changes precede the first controller.
- **Fix.** In a restored cluster, `ClusterAgent` is not current until it has a controller's features and sources, from a controller, a peer or its disk. Such requests get 503.
- **Tests.** `RestoredStateTest.theInitialStateIsNotCurrent` fails without the fix. `theStoredStateOfOneScorerNeedsNoController` covers promise 5. In the tester's script, two restores answered only 503 and then 200.
- **Cost.** Admin calls and watermarks get 503 too until the first controller.
