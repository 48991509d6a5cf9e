# core2-4: `clock confirm` made the next attempt of a recent payment late

- **Found by** a model that tested 0.4.0. Every machine was off for 2 hours, with `dedupe_window: 1h`. A payment was scored under the held clock, and attempt 1 followed the command, 7 s later. The example kept attempt 0.
- **Cause.** The join dates a first record by its cut, whose time was held. So the outage counted as the attempt's delay.
- **Fix.** A scorer accepts no `event_time` that is over a minute ahead of the latest possible time, so a first record counts as scored no earlier than that. This changes nothing unless the clock was held.
- **Not covered.** A payment that is backdated by over `dedupe_window`, and first scored under the held clock. The cluster clock has then passed that period, as rule 3 says.
- **Rejected, by reasoning.** Storing each cut's clock lag: it changes the join's manifest too, and after a false step no attempt of those cuts would ever be late.
- **Test.** `HeldClockAttemptTest`.
- **Cost.** From `upgrade finalize` on, a cut has its protocol version, also in its hash. The rule applies only in such cuts, so both releases replay earlier ones alike.
