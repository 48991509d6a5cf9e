# D6: a manual watermark passed a rejected Kafka message

- **Found by** a model that compared the README with the docs of 0.4.0. After a rejection, `labels import --watermark` released the windows without that label. The other half of the finding is [J12](J12-resume-accepts-an-unread-rejection.md).
- **Cause.** A watermark without a stream's range counted if it was higher, and usually went through the log, where no hold is known.
- **Fix.** A hold limits both kinds. While a source is held, the controller turns its logged watermarks into facts, as it does for shared feeds. They count after `sources resume`.
- **Rejected, by reasoning.** 409 from the scorer: it would refuse the batch's labels too, and a scorer may not know of the hold yet.
- **Tests.** `SourceHoldTest.aLoggedWatermarkPassesNoRejectedMessage`, and `SourcePropertiesTest`, whose histories now have such watermarks. `RejectedMessagesTest.aWatermarkWithoutOffsetsWaitsForTheResume` replaces a test that required the bug.
- **Also found.** The new histories failed the liveness property. A topic was replaced by a narrower one before its partition 0 had reported, and its position in a removed partition held that partition for good. The first report of partition 0 now removes such positions.
- **Cost.** An import does not replace `sources resume`.
