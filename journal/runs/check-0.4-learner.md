# An independent check of the gate's last changes

The tester is a model that wrote none of the gate. *Ratio* is the served level over the true fraud rate. Each figure is one run, on 4 cores of a loaded VM.

## The changed tests

No assertion, seed or limit in the tests of the model, the trainer or the evaluation was weakened for the [three deleted corrections](../decisions/learner-corrections.md).
But the new test that justified one deletion had a single short day, three sources, and no bound on the level.

## Further honest traffic

`GateDriver` with seed 7701, 15,000 payments a day and a calibrated candidate, so every error is the gate's. Cells are the range of the ratio over 20 days. A *backlog* is three days with a tenth of their labels.

| One source reports | Without the merge of postponed days | With it |
|---|---|---|
| A backlog, on the next day | **0.16 to 1.00**, and 0.16 at the end | 1.00 |
| The same, beside two other sources | 0.86 to 1.00, with a lasting warning | 1.00 to 1.06 |
| The same, a week before the first round | 0.20 to 3.31 | 1.00 to 2.86, and 1.00 at the end |
| A backlog of two days, on the next | 1.00 to 1.69 | 1.00 |
| The same of all three sources | 1.00, with a lasting warning | 1.00 to 1.57, and 1.00 at the end, with that warning |
| A backlog, over the next two days | Not run | 1.00 to 1.92 |
| Three days without any label, on the next | Not run | 1.00 |
| Most labels on every third day | 1.31 to 16 | 1.26 to 16 |
| A tenth of the labels in a monthly batch | 0.84 to 1.00 | 0.84 to 1.00 |
| Daily totals with a log-normal noise of 0.3 | 0.88 to 1.48 | 0.88 to 1.48 |

**The deletion was a regression, so the rule is restored.** The scenario matrix has no such traffic, which is why it showed no gain. It was not run again; its earlier comparison had 200 days off both with and without the rule.

The rest is open as gate-19, and each case has a `feed_changed`. Beside two other sources, the last five rows stay within 0.89 to 1.16. `Triangle` merges days only up to the first with many labels, and its usual count is a weekday's median, which a batch on every third day defeats.
A fix would carry the shortfall over several days, and take the usual count from whole weeks. That changes every triangle, and was not tried.

## A fault after a statement of a real change

`GateDriver` with seed 7702: fraud changes by 0.4 or 2.5, the operator states that four days later, and a source then loses 70% of its labels, by report day or by event day. The first and last rows ran without the restored rule.

| The loss begins | One source | Three sources |
|---|---|---|
| On the day of the statement, by report day | **0.30 at the end, without a warning** | 0.65 to 0.90 at the end, without a warning |
| One day later | 0.30 to 0.97 at the end | 1.00 to 1.19 at the end |
| Two days later | 0.88 to 1.14 at the end, but 0.30 on the way in one run | 0.76 to 1.18 |
| Four days later | 0.71 to 1.07 | 0.81 to 1.13 |

No fault may begin on the statement's day or earlier, and the level is free in the week before it. Before that freedom, the first cell was 0.66 to 0.70 with a warning. This is open as gate-20.

## On three processes

These two runs had the gate without the restored rule.

**Failover.** `CalendarLoad` played `HISTORY DROP DAILY_CYCLE` with seed 91001. The fall on day 24 was declared real on day 27, and the issuer lost 70% of its labels from day 31. The trainer's node was paused for 7 s on days 21, 28 and 40, and another took over each time.
From day 28 to 55 the ratio was 0.90 to 1.08, and the status named the issuer from day 33. A SIGKILL of the trainer then left the warning and the nowcast unchanged, and `models reproduce` confirmed the successor's version.

**The handbook data.** It had only amount, weekend and night, and [the 18 aggregates](../decisions/aggregates-history.md#measurements), with the customer as a `log_only` key. The rest of the configuration is that of `replay --print-config`.

```sh
bin/labeljoin replay handbook.csv --url URL --id-column TRANSACTION_ID --time-column TX_DATETIME --merchant-column TERMINAL_ID \
  --label-column TX_FRAUD --string-columns CUSTOMER_ID --label-delay 7d --batch 1d --from 2018-07-18
```

On the last 28 days the average precision was **0.766**, for a target of 0.75, and the ratio 1.01. The audit passed. In weeks 2 to 7 the ratio was 0.73 to 0.85.
