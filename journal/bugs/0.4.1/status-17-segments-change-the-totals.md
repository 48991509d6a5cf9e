# status-17: `by` changed a report's figures of the whole period

- **Found by** a model that used the pages of 0.4.0.
- **Cause.** The segments were inputs of the only fit of the delays.
- **Fix.** The totals have a fit without them. So a report with `by` fits twice, and its segments need not add up exactly.
- **Test.** `DelayMisfitTest.segmentsDoNotChangeTheFiguresOfTheWholePeriod`.
- **Cost.** A report with `by` fits twice; not timed.
