# status-1: pinned training was "running" with every frontier 12 hours behind

- **Found by** an independent tester, which is a model.
- **Symptom.** After `models pin` and the stop of a source, the page said "Healthy".
- **Cause.** The age of the model is the test of progress, and the pinned branch of `Stages` had no other.
- **Fix.** Pinned training waits unless some window's frontier is current.
- **Test.** `TrainingStatusTest.pinnedTrainingWaitsWhileEveryWindowLags`.
- **Cost.** None.
