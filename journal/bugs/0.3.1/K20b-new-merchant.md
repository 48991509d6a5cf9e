# A new merchant with quick labels was scored too high for a month (part of K20)

Found by `CalendarRun`. Figures are the mean served score of all payments over their true fraud rate. The merchant joins on day 14 with 41% of the fraud, and only customers report it.

**Cause.** None of its rows has completed the later steps, so it got their usual growth, which comes from issuers and chargebacks.

**Fix.** A row keeps the source of its first fraud label. For each new merchant or string value whose sources differ significantly from the others', `SourceMixCorrection` estimates the fraud rate source by source,
and scales the exposures to match. A source whose labels are not due yet gets the mean ratio of the others. It is a compromise: the labels cannot tell yet whether chargebacks will come.

| Seed 330 | Days 16 and 17 | 18 to 21 | 22 to 44 |
|---|---|---|---|
| Before | 1.80, 1.70 | 1.65 to 1.83 | 1.19 to 1.38 |
| After | 1.80, 1.51 | 1.23 to 1.26 | 1.02 to 1.25 |

These figures precede [a correction](learning-11-12-source-estimate.md), after which days 16 and 17 have 1.80 and 1.52, and no later day has over 1.26.

**Open.** The first two to four days, until a second source's labels are due, or a week with a weekly file. `IndistinguishableCausesTest.slowLabelsEqualLessFraudUntilTheyArrive` builds both causes.

**Without history,** the steps that no row has completed gave every segment the prior's growth, although only slow sources report in them. That growth is now attributed to the sources of the last completed step,
for established segments too. `2:MERCHANT_JOINS` went from 1.27 to 1.39 on days 18 to 30 to 1.11 to 1.16, and `4:MERCHANT_LEAVES` from 1.35 to 1.38 on days 8 to 13 to 1.01 to 1.11.
The test is `CalendarTrafficTest.aYoungClusterAttributesItsOpenStepsToTheSlowSources`. I expected it to fix seed 510 too, which has a weekly file, but that stayed at 0.65 to 0.74 on days 17 to 29.

**Test.** `CalendarTrafficTest.isCalibratedOnceASlowerSourceShowsThatItOmitsANewMerchant`.

**Cost.** One more field in a sampled row, which is 0 in a row of release 0.3.0 until its next example. A fit makes up to 32 more passes over the sample.
