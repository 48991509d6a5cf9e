# api-4: the Java client sent expired batches under overload

- **Found by** an independent tester, which is a model.
- **Symptom.** On links that carry 7,000 payments a second, `scoreWhenReady` fell to none, with 1.8 million timeouts and 1 GiB more memory in 180 s.
- **Cause.** Every batch went to grpc-java's unbounded queue at once. An expired one freed its slots but stayed queued, and the new ones expired behind it.
- **Fix.** Each stream has a window of unanswered bytes: 4 MiB, halved by each reply after its deadline, and widened by those in time. Other batches wait in the client,
  where they can be dropped. The newest goes first. `scoreWhenReady` blocks while batches wait for a window.
- **Rejected, by reasoning.** `isReady` with a first-in, first-out queue sends each batch just before it expires. A limit on a stream's delay, as a share of the timeout,
  slows a caller whose round trip is most of its timeout, although every call succeeds.
- **Also fixed,** from the tester's leads: `score(null)` stopped the sending thread for good, and `getClusterTime` had no time for a second scorer.
- **Test.** `BatchDispatcherTest.keepsItsGoodputUnderOverload` and `reportsABacklogWhileEveryWindowIsFull`; `JavaClientTest.refusesANullRequestAndKeepsScoring` and `readsTheClusterTimeBesideASilentScorer`.
- **Cost.** One thread sends one scorer at most 4 MiB per round trip.
