# Declines and a departed merchant looked like lost labels (user-4, user-5)

Found by an independent tester, which is a model. The false finding fixed the baseline, and the gate then held a real surge at under half its rate.

**Cause.** Expected labels were proportional to payments, whatever their risk and even if they were declined.

**Fix.** `TrafficMix` estimates each source's labels per payment from strata of score and large merchants. One risk weight for all sources would not do, since a segment's fraud can come from one source.
The gate uses the estimate only if it explains the counts better: a drifting feature, or false `declined` labels, also change the strata.
From ten days after the surge, the scripts give 0.69 to 1.00 and 0.96 to 1.02.

**Test.** `CalendarTrafficTest.followsASurgeAfterTheMixHasChanged`.

**Cost.** After a change of the mix, a finding needs a change that is 1.2 times as large, and the evidence may be computed twice.
