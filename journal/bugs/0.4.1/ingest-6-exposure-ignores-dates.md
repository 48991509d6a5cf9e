# ingest-6: `exposure` ignored `date_only`

- **Found by** a model tester. With only dated labels, the windows 1h and 12h had an exposure of 0.60 and 0.85, and showed 0 of 1,365 frauds.
- **Cause.** Every window's share came from the label changes of the longest window, which dated labels enter.
- **Fix.** A second sample has the labels of a window just under a day. A shorter window's share is multiplied by the ratio of the two samples' frauds at its length.
- **Rejected.** A flag in `SampledPrediction` changes a message that joiners of 0.4.0 send.
- **Test.** `ImportEqualsLiveTest.theExposureOfAShortWindowOmitsLabelsWithOnlyADate`.
- **Cost.** A read of the window `newest` takes two concurrent samples, if windows are both shorter and longer than a day.
