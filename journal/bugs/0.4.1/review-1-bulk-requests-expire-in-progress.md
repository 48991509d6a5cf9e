# review-1: an overloading bulk load gets fewer values than half of it (open)

- **Found by** a model that made `AggregateQueueTest` strict again. It was shown only there, with simulated copies, and not on real processes. No value is wrong, and docs/client.md tells bulk callers to limit their rate.
- **Cause, by reading.** Since [volume-3](volume-3-slow-copies-fail-scores.md), a request leaves 200 ms after its arrival. `AggregateQueue.fillWindow` sends the oldest first. Once the backlog is that old, they expire in progress, and the copies' work is discarded.

| Bulk load, with spare capacity for 50 requests a millisecond | Sent | Answered | Spare capacity until the last deadline |
|---|---:|---:|---:|
| 100 a millisecond for 150 ms | 15,000 | 15,000 | About 17,500 |
| 200 a millisecond for 150 ms | 30,000 | 13,500 | About 17,500 |
| 200 a millisecond for 900 ms | 180,000 | 35,500 | About 55,000 |

- **Tried.** Nothing. The window could skip requests whose remaining time is below the recent latency.
- **Test.** `AggregateQueueTest.anOverloadingBulkLoadGetsTheSpareCapacityUntilItsLastDeadline` is expected to fail.
