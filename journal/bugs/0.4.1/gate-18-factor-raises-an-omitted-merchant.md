# gate-18: the factor for a faulty source also raised a merchant that it omits (partly open)

- **Found by** a model, in seed 3042 of the [matrix](../../decisions/gate-calibration.md). A source's labels matched nothing, and it never covered one large merchant. The mean score was 1.3 times the fraud rate for 27 days.
- **Cause.** The gate had one factor. The one that repaired the covered payments doubled that merchant, whose labels had not changed.
- **Fix.** During a finding, `FaultCoverage` gives each large merchant that every such source omits an offset. Its own counts decide, between no correction and that of the other payments.

| With declarations, one run each | Before | After |
|---|---:|---:|
| Seed 3042, on which it was developed: days off by over 1.25 | 27 | 1 |
| The first 12 scenarios from seed 4201 with such a merchant and a fault of the issuer: days off | 6.5% | 6.0% |
| Their mean absolute log ratio | 0.078 | 0.074 |
| Their refused rounds | 4.3% | 6.3% |

In each row, one side replays the other's candidates. On three processes, seed 3042 stayed within 0.97 to 1.03 from the fault on day 24 until the run was stopped on day 47.

- **Tests.** `FaultCoverageTest`, and `CalendarTrafficTest.isCalibratedWhileAFaultySourceOmitsALargeMerchant`, which is no longer expected to fail.
- **Cost.** One more tree for each such merchant, and more refusals: 21 for 8 in seed 4251, mostly for a shift between risky and safe payments.
- **Open.** Both remaining triggers have a case in `CalendarTrafficTest` that is expected to fail.
  - The fraud rate drifts during a fault of the only source (0.40 in seed 3012, and 3.2 if it falls by 4% a day). Its new curve and the level are fitted to the same labels. A shorter kernel of the learner's level changed nothing.
  - A pinned model declines by a log-only feature during a fault (seed 3041, 0.52 after the pin). The counts are those of the approved payments, whereas the learner rightly spreads the declined risk over all.
    Subtracting the pinned model's scores from the exposure was rejected by reasoning, since a model that is twice too high would quadruple the level.
