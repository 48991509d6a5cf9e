# quality-3: a source's closed days biased a week's fraud rate

- **Known** from the models that built the report. Without a declared calendar, the last 7 days had 0.52 to 1.18 of the true rate, and with one down to 0.79.
- **Cause.** One delay curve served every weekday, and a calendar corrected only the mean wait.
- **Fix.** Each age's share is scaled to what the older frauds had a whole number of weeks ago (`DelayCurve.applyWeekdayFactors`). That needs no declaration, covers weekly files too, and its variance is in the intervals. The correction of the mean is deleted.
- **Test.** `QualityReaderTest.aClosedWeekendDoesNotBiasAShortPeriod`, now also without a declaration and with equal delays.
- **Cost.** A factor has a seventh of the references, which widens the intervals of short periods. A holiday still needs a declaration.
