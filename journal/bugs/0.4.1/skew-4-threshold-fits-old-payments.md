# skew-4: `--decline-rate 0.02` declined 19% while the newest frontier lagged

- **Found by** a model that tested 0.4.0. A risky country grew from 2% to 20% of the traffic, with a shortest window of 7 days or a paused feed.
- **Cause.** Each version's threshold was fitted to the trainer's sample, which ends at the newest frontier. The check on the join's payments never ran, since each version restarted its 3 hours.
- **Fix.** `ThresholdFitter` fits a new version to the join's payments if the sample is over 3 hours old or gives no threshold, or if the model is imported. If the join fails, the sample's threshold is used.
- **Rejected, by reasoning.** A check that versions do not restart would be undone by the next round's threshold. Always scanning costs the joiners a scan in every round, also where the sample is current.
- **Tests.** `DeclineRateTest.theLearnersVersionsFollowADriftWhileTheNewestFrontierLags`, and `aRollbackGetsAThresholdWhileTheJoinIsDown`.
- **Cost.** Such a version waits for a scan of one to seven days, of up to 2 million rows each, or for 15 s if the join is down. `policy set` now repeats its request for 20 s, so without a trainer it fails that much later.
