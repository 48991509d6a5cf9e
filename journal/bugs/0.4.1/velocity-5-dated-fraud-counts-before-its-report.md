# velocity-5: an import counted a dated fraud before its report

- **Found by** a model tester. Five frauds from 10:00 to 10:04, reported at 18:00 with only the date, had a `fraud_count` over 1 hour of 0, 1, 2, 3 and 4.
- **Cause, fix, tests and cost.** Those of [ingest-1](ingest-1-dated-label-leaks-into-fraud-count.md).
