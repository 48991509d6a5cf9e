# erasure-3: a record is erased before its example (open)

- **Found by** a model that compared rule 13 with promise 2.
- **Symptom.** With the defaults, a frontier that reaches a prediction over 8 days after its expiry emits no example. The manifests' counts omit it. Their `completeness` is a share of label events, so it does not show that.
- **Cause.** The fix of erasure-1 limits the wait to what the erasure deadline leaves.
- **Why no fix is possible.** The example must carry the record (promise 3), must wait for the watermark (rule 8), and the record must be gone by the deadline (rule 13). Nothing bounds a watermark's lag, so one of the three or promise 2 must fail.
  Waiting without a limit was built for training-5, and failed the erasure check. An example that late would be in no export, and the training sample would drop it. So the erasure wins, and the status warns from half of the wait.
- **Test.** `ExpiryBoundaryTest.aFrontierEmitsTheExampleAfterAnyLag`, expected to fail at 9 days. `withTheDefaultsAnExpiredRecordWaitsEightDaysForItsExample` passes.
