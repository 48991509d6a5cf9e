# clients-47: the resume after a restore also ended a hold for rejected messages

- **Found by:** an independent tester, which is a model.
- **How it showed:** A connector rejected 100 labels after the restore. The runbook's `sources resume` let the watermark pass them.
- **Cause:** One command ended both holds, although the operator had dealt with one.
- **Fix:** With both holds, the command gets 409 and names the cause, unless it has `--accept-rejected`.
- **Rejected:** Ending one hold for each call. A repeated call would end both, as in training-11.
- **Test:** `SourceWatermarkTest.theResumeAfterARestoreEndsNoHoldForRejectedMessages`. The tester's script requires the command to succeed, and so now ends with a set-up error.
- **Cost:** One more option.
