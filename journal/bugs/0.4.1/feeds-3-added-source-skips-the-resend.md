# feeds-3: after a restore, a source that was added since the backup took watermarks at once

- **Found by** a model that tested 0.4.0. It repeated `sources add` after the restore, and the sender's heartbeat got 200. All 50 lost frauds got examples with label 0.
- **Cause.** The restore marks only the sources of its backup.
- **Fix.** A source that is added while any other awaits its resend awaits one too. The runbook repeats the configuration before it resumes a source. A controller or scorer that has no facts of the new source yet applies the same rule, so a failover leaves no gap.
- **Rejected, by reasoning.** Marking every source that a restored cluster ever adds: a new one, months later, would wait too.
- **Tests.** `SourceHoldTest.anAddedSourceAwaitsAResendWhileAnyOtherDoes`, `SourceWatermarkTest.aRestoredSourceWaitsForItsResumeAndThenForItsRejectedMessages`.
- **Cost.** A source that is new in that period needs `sources resume` too.
