# Independent check of live aggregates

A model that wrote none of the code checked rule 14, without its history and without changes of the declarations.

## Real processes

Three nodes shared three cores with the client, on a busy machine. They had 12 aggregates, of all seven functions, over a card and a merchant, with windows of 10 s and 90 s of wall time.

- **Traffic:** about 80 HTTP calls a second. Of the payments, 15% were hedged, 10% retried, and 10% sent again with a higher attempt, another amount and often another card. Times were up to 3 s behind or 2 s ahead.
  Half went to one large merchant, and some lacked the card or the amount. Two sources sent about 600 frauds, reversals and overrulings. Two gRPC batches had 5,000 and 10,000 rows.
- **Faults, in order:** a kill as `cluster start` returned; a kill of the next node as the first was back; a restart on an empty directory; a pause, with the first batch in it;
  `cluster stop` and `start`, and a kill at once; a backup, a restore, and a kill 2 s later.
- **Oracle:** written from the contract. For each value of each reply, it computes the bounds from the predictions and labels that must count and those that may. A cut counts as applied 5 s after a flush.

| Run | Replies | Values | With one right answer | Wrong | Missing |
|---|---|---|---|---|---|
| Speed 1, before the fix | 20,822 | 248,424 | 137,487 | 0 | 0 |
| Speed 3,600, before the fix | 20,838 | 248,792 | 137,622 | 0 | 0 |
| Speed 720, after the fix | 20,782 | 248,176 | 137,076 | 0 | 0 |
| Speed 60, before the fix: seven kills in turn, each as the last node's `/readyz` gave 200 | 7,445 | 87,380 | 65,027 | 0 | 0 |

With every 50th id hidden from the oracle, it rejected 7,869 values of the last run, so it can fail.
Not tried on real processes: more than three nodes, partitions, the loss of all joiners, the Java client, attempts with another `event_time`, and new requests to a paused node. Logged records were not compared with the replies.

## Fixed: a node was ready before its peers could rely on it

A restarted copy made its scorer ready once it was in sync with one peer. But a gap has two sides, and each closes its own, 4 s after noticing it, with its own flush.
If the third node died in between, a survivor's flush waited for the failover, only one copy answered, and values were missing, for 1.3 s in the first case.
This was found by reading. The real nodes above did not show it, probably because their warm-up on three cores outlasted the gap.

| Ready when | Seeds of `AggregateFaultTest.noValueIsMissingIfANodeIsLostOnceARestartedOneIsReady` with missing values |
|---|---|
| In sync with one peer, as before | 6 of 6 |
| In sync with every reachable peer | 2 of 2 |
| **And each of them says that it is in sync with this incarnation** | 0 of 6 |

The flag is in the request that peers send every 100 ms. An unreachable peer delays nothing, so a node still starts promptly while a zone is down.

## The lease has a test

Delaying the log never reached the lease, since the log's own timeout is shorter. A pause between the call of the copies and the append does.
`aRequestFailsIfItIsLoggedAfterTheLeaseOfItsAggregates` expects a score after 3 s and a 503 after 5 s, and fails without the check in `BatchScorer.finishAppend`.

## Wrong values that it found

Each had expected-to-fail tests in `AggregateRulesTest`, which were seen to fail on the value itself. All three were [fixed later](../decisions/aggregates-storage.md#three-wrong-values).

| ID | Observed | What a fix needs |
|---|---|---|
| aggregates-2 | After an attempt with another `event_time`, a key of 300 predictions gave 301, and 300 to that attempt. New: a *small* key with 100 frauds gave that attempt 100, its own included | A look-up by id, since a tree finds a row only by its time. Visiting every fraud of the last `dedupe_window` instead would cost a large merchant that scan on each request |
| aggregates-3, new | A prediction got a fraud label shortly before it expired. Once the join had deleted it, `fraud_count` was 1 on the running copies and 0 on rebuilt ones | Either the join keeps frauds for the longest window, or every copy drops them at expiry. By reading, a window as long as `retention` can lose its oldest payments in the same way |
| aggregates-4 | After 100 attempts with 100 cards, a replaced card still counted 1. After 101 label events, a fraud counted at a time when it was reversed | Reading the overflow lists by cut, without a scan of the whole list in each cut |

## Changed tests

The comparison is with release 0.3.1, by reading.

| Test | Verdict |
|---|---|
| `ExtremeValuesTest` | As strict. Rule 3 now holds a label that is dated centuries early, unless it has `event_time`. The extreme times and the assertion are the same, and `ExpiryBoundaryTest` covers the limit of 2 days |
| `RunningClusterTest` | As strict. No assertion changed, and the aggregates' metrics must exist too. It no longer shows that the other metrics exist without aggregates |
| `ColdRetryTest` | As strict. The restart only sets up the case, and the test still asserts that the join waits for the bucket. Its two other changed tests now demand the first answer, where they allowed a failure |
| `PeerNetworkTest` | As strict for what remains. The refusal covers four versions instead of one. Detection covers 0.3.1's frame and a refusal by the same release, with equal code and text. The advice `Upgrade node` and the greeting of 0.3.0 left the product with their checks |
