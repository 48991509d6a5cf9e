# training-12: a failed `pin` replaced a later, successful one

- **Found by** an independent tester, which is a model.
- **Symptom.** `models pin 1` got a 503 and `models pin 64` succeeded. 28 s later the model of version 1 served.
- **Cause.** Only a change of the flag cancelled a staged candidate. The 503 came from the throttle on frequent versions, which delayed operators beyond their timeout.
- **Fix.** Each command cancels the staged candidate and raises a committed number, which the second step of a command must present. Cancelling alone is not enough, since
  an earlier command that is still running stages its candidate again. An operator is throttled only from 128 selectable versions.
- **Test.** `RepeatedCommandTest.anUnfinishedPinDoesNotReplaceALaterOne` and `aPinDoesNotWaitForTheThrottleOnFrequentVersions`. Both failed before the fix.
- **Cost.** One metadata write per command. Of two concurrent commands, the earlier gets a 409.
