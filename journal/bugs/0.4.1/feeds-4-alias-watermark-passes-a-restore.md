# feeds-4: after a restore, the alias watermark passed the lost aliases

- **Found by** a model that tested 0.4.0. The alias sender's heartbeat got 200 before the aliases were sent again, and all 50 frauds got examples with label 0.
- **Cause.** Only the watermarks of labels were checked.
- **Fix.** The alias watermark gets 409 until every source is resumed.
- **Rejected, by reasoning.** Waiting only for the sources that label by alias: a source may have begun that after the backup.
- **Test.** `SourceWatermarkTest.aRestoredSourceWaitsForItsResumeAndThenForItsRejectedMessages`.
- **Cost.** A source that is never resumed keeps that watermark refused. The status names it.
