# K64, K65: checks that were loosened after a failure

A model compared each allowance with the contract.

| Allowance | State |
|---|---|
| An earlier version after a coordinator's failure | Removed with [K14](K14-version-announced-late.md) |
| An earlier version while the only informed zone is paused, and in audits under partitions | Stays: it is rule 2's exception. Without it the simulator passed seeds 7100000 to 7100399 too |
| Either version for 250 ms at the retry horizon | Stays: scorers' clocks differ, so an exact boundary would break rule 2 just within it |
| A cut's time may fall once | Stays, in `clock-all-ahead` alone. Otherwise the corrected clock would stand still for two years |
| `cold-storage` accepts either report of a lost object | Stays: it demands the object's prefix, which the first check did not |
| The first 503 with one zone left may take 4 s | Stays: the log's timeout equals the client's 3 s, so the two raced. The next call has 3 s |
| The later deadline of `expiry` | Stays: it is rule 1's |
| A version of an earlier release may be refused by `models reproduce` | Stays: the learner has changed. A wrong hash is never accepted |
| 1 s of skew in the simulator | Applies only under a clock fault, in which a scorer may follow its own clock for 750 ms |

## What led to them

| Allowance | Failure |
|---|---|
| After a coordinator's failure | Every scorer served a committed version's parent for 3 to 23 s, in `power-loss`, `only-scorers` and `upgrade-stopped` |
| The paused zone | 682 calls of `disk-faults-9`, all during that pause |
| The retry horizon | One call that was 10.09 s old got the version of its `event_time` |
| A falling cut time | The correction of every zone's clock in `clock-all-ahead` |
| The first 503 | One score that was sent as two zones died had no reply within 3 s |
| `expiry` | Its first deadline came from the scenario's own steps. The product failed the contract's too, and was fixed |

[independent-check.md](../../runs/independent-check.md#checks-that-were-wrong) and [independent-check-0.3.0.md](../../runs/independent-check-0.3.0.md) have the runs.
