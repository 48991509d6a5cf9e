# Aggregates: copies, and when one may answer

**In release 0.4.** The quorum and its rules for staying in sync hold. Since [aggregates-calls.md](aggregates-calls.md), one copy reads and a second only confirms it.

A value must include every prediction that was acknowledged before its request, count none twice, and survive the loss of a zone without a pause.
[The design](../../docs/internals/aggregates.md) is a quorum of three derived copies. This page has the options for each part. They were compared by argument and in the
simulator; none has been timed against another yet.

## Where the settled rows come from

| Option | Result |
|---|---|
| A second shuffle of the log, by key | It would have to repeat the join's rules for attempts and reused ids, and hold back the log's truncation. A lost copy would need a second mechanism |
| **A scan of the join for a range of cuts** | The join already knows the carried record and the labels. The scan from cut 0 is the rebuild. It cost one journal flag |

The price is that each copy's scan decodes every new record, and keeps only its own slot's. That grows with the square of the scorers, so a joiner [now computes a cut once](aggregates-calls.md#following-the-join) for all readers.

A copy stores the end of the range that it is applying, and repeats exactly that range after a crash. A longer range would leave behind a fraud span that was true only at the shorter one's end.

## A large key's answer

Two lists of rows merge by id. Two sums do not: one copy may lack a request that the other has, and the other way round, so neither the larger nor the newer is complete.

| Option | Why not |
|---|---|
| Send the rows since the last cut with the sums | 12,000 a second for the largest merchant, and without bound while the join is down |
| Version vectors by scorer; use the copy that dominates | When a zone with two scorers dies, each survivor can lack one scorer's last batch. Values are then missing after a single fault |
| **Each copy fetches what one peer has** | By the quorum, a copy and any one peer together have everything. So a copy knows by itself how far behind it can be |

That knowledge was first used only for the second that a failure allows. The 100 ms without one [must be enforced too](../bugs/0.4.0/network-1-large-key-lags-under-overload.md).

## A copy that has restarted

It has forgotten rows that it acknowledged. The wrong guess was that a flush after the restart finds them all. A request can have its two answers and still wait for the log, so it is in no cut.

| Option | Why not |
|---|---|
| Recover from both peers, with incarnation vectors | It needs both. After a restart of all three, it needs the cuts anyway |
| Ask every scorer to finish its requests | One that is cut off never answers, so this needs a time bound too |
| **A lease of 4 s from the batch to the durable record** | One rule for a restart, a peer's restart and a long partition. The log gives up after 3 s without progress, so it seldom refuses a request |

The cost is that a copy answers 4 s after its start at the earliest, and only once a cut has been joined. `/readyz` waits for that, and [for the peers' side of the gap](../runs/check-0.4-aggregates.md), for up to 20 s.

The readiness probe of a `ScoreBatches` stream waited for that too. So after all scorers had restarted while the join was down, the Java client sent no batch for 20 s, although HTTP calls were scored.
The probe now passes while no controller or no joiner is up. `/readyz` still waits (ready-1): `cluster start` on an existing cluster and rolling restarts rely on it for values that are not missing,
and a slow election looks like a controller's outage. [Release 0.4.1 separates the two.](../bugs/0.4.1/ready-1-readiness-waits-for-the-join.md)

## What the tests detect

Each line was changed in turn, and the simulated tests were run.

| Planted bug | Failing tests |
|---|---|
| Use one answer | 5 of 16 |
| Answer before the required cut | 1 of 16 |
| Fetch nothing from peers | None at first, since cuts repaired the rows within the tolerance. 2 of 19 after adding a case without joiners |
| Flush at once after a gap | None while the test restarted the node, since its log then waits 3 s too. 1 once it restarted only the role |
| Ignore the lease | None at first: the log's own timeout came first. 1 after adding a pause before the append |

## Open

- The three copies of the hottest key do all of its work.
