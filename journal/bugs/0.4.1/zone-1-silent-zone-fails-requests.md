# zone-1: a silent zone failed some of the gateways' requests

- **Found by** a model, in the runs on 18 and 300 machines: 13 to 188 requests failed in the first seconds after a zone fell silent.
- **Cause.** The caller, not the cluster. A gateway of `bench` hedged a request once. With several scorers a zone, the hedge could go to another scorer of the silent zone before that one was excluded, and the request then timed out.
  A duplicate had the same gap. The Java client hedges repeatedly, and three nodes have no second silent scorer.
- **Fix.** `ScoreDispatcher` hedges again whenever the scorer of the newest transmission is silent. docs/latency.md tells other callers the same. No limit, rate or timeout of the benchmark changed.
- **Test.** `SingleCallClientTest.hedgesAgainIfTheHedgeAlsoMeetsASilentScorer`, which timed out before.
- **Cost.** One more timer for each hedge.

## Question for separate machines

Which causes make values missing when a zone falls silent and returns empty, and do requests still fail? One machine cannot tell, since its nodes take each other's cores just then. Nine machines of 8 cores at 40,000/s have three scorers a zone, and the load per node of the 18.
They showed nothing, so 18 followed.

Each run had the network workload, without TLS, on a build that also counted each cause. A zone was cut off from second 15 to 35, and returned empty. Every audit passed. The bare quorum log was not run beside them, so the latencies have no floor to compare with.

| Machines, callers | Cards; rate | Failed | Replies without values | `on_time_share` | p50, p99, ms |
|---|---|---|---|---|---|
| 9, one | 1 million; 40,000/s | 0 | 0 | 97.3% | 12, 31 |
| 18, one | 10 million; 80,000/s | **13** | 0.028% | 66% | 16, 737 |
| 18, four | The same | 0 | 0 | 97.9 to 98.2% | 9.5 to 10.2, 23 to 26 |

The second run had stalls of about a second throughout, also before the fault, which no node's stall explained and which four callers did not have. So one caller's tunnel was presumably saturated. Its 13 failures were not traced; a hedge delay of twice such a latency leaves two hedges within the timeout of 5 s.

| Cause of a missing value | Reads of a key, in the second run |
|---|---|
| The cut-off scorers' own requests, whose replies reached nobody | About 3,200 |
| For 2 s, one returning scorer's calls to a second zone timed out, while its own zone was being rebuilt | 4,491 |
| One scorer's window was full for a moment | 27 |

The second is a further fault beside the lost zone, which leaves no quorum ([aggregates-7](../../../README.md#speed)). The 0.41% of an [earlier run](../../decisions/aggregates-rounds.md#question-for-separate-machines), on hosts that took up to 31% of the cores, did not recur, so its cause remains unknown.
