# calendar-1: a confirmed fall was held again on every other day

- **Found by** `CalendarRun`, seed 328.
- **Symptom.** A weekly file confirmed a real fall on day 29. The ratio on days 30 to 34 was then 1.86, 1.02, 1.90, 1.23 and 1.70.
- **Cause.** The gate compared the payments of the last 5, 7, 9, 11 or 14 days. One file shows a change only in the span that starts on its day, since older payments have far more of its labels.
- **Fix.** Each of the last 14 days starts a span, for the support and for the test of whether another source shares a change. Those days now have 1.02 to 1.24.
- **Test.** `PublicationGateTest.aFallThatAWeeklyFileHasConfirmedStaysConfirmedUntilTheNextFile`. With evenly spread delays it passed without the fix.
- **Cost.** 17 spans instead of 11, so somewhat more confirmations by chance.
