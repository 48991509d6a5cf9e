# skew-2: a segment without exploration was approved in full after `retention`

- **Found by** a model that tested the trainer of 0.4.0. A segment with a fraud rate of 0.4 above `--explore-limit` fell to a score of 0.01.
- **Cause.** Every fit starts afresh, the segment's last labelled rows expired, and its declined rows were left out.
- **Fix.** An unmeasured row stores the current fit's score once it has passed a quarter of its time in the sample. Later fits draw its label from that score.
- **Rejected, by reasoning.** Keeping the labelled rows breaks the deadline of deletion. The served score may be a pinned model's, or that of a pattern with ten labels, and would be locked in before its labels matured.
  Imputing from the previous fit would compound the regularization 96 times a day.
- **Wrong guess.** I expected no drift between generations of rows, but 0.48 fell to 0.20 in 900 days. New scores are now scaled by what the fit takes from the stored ones, and it stays at 0.44.
- **Tests.** `DeclinedOutcomesTest.aSegmentWithoutLabelsKeepsItsScoreForSeveralRetentions`, and `HiddenLabelsTest.aSegmentAboveTheExploreLimitStaysDeclinedAfterTheRetention`.
- **Cost.** One more optional number in such a row of the checkpoint, which 0.4.0 ignores. A segment that is wrongly blocked without exploration stays blocked.
