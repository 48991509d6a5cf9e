# learning-5: lost labels lowered the segment that only their source reports

- **Found by** an independent tester, which is a model. Release 0.3.0 has it too.
- **Symptom.** The issuer reports all fraud of a segment with 17% of the fraud, and loses 80% of its labels. Under `feed_changed`, that segment was served at 0.20.
- **Cause.** Only sources without a finding could confirm the fall of a segment. They had never reported this one, so they always did.
- **Fix.** The losing source can now contradict a fall. A candidate is refused if it lowers a segment by over 1.3, while that source's latest 96 frauds are in it as often as the anchor expects, and significantly more often than the candidate does.
  The tester's script gives 0.71 to 1.07.
- **Failed attempt.** With a factor of 1.5 the segment still fell to 0.52, since the anchor had scored it at 0.89.
- **A total loss.** The source's frauds then left the gate's sample, and nothing contradicted the fall. The gate now keeps each source's latest 96 frauds, within `retention`: up to 96 KiB of state a source.
- **Open.** A loss that no candidate follows still becomes the baseline. `aTotalLossThatHasMaturedDoesNotLowerItsSegment` is expected to fail.
- **Tests.** `PublicationGateTest.lostLabelsDoNotLowerASegmentThatOnlyTheirSourceReports`. `aTotalLossDoesNotLowerASegmentThatOnlyItsSourceReports` covers the total loss.
- **Cost.** If an attack ends while a slow source loses labels, its scores stay high until that source's latest frauds have left it.
