# copies-3: a connection that was open before a fork passed the check

- **Found by** an independent tester of K2's fix, which is a model.
- **Symptom.** A paused newer node resumed with its connections open, and its ZooKeeper took the other branch's snapshot.
- **Cause.** A connection sent its history once a term, so the receiver held a prefix. Replies had none, and the gate compared only counts. The first fix had assumed that no connection outlives a fork.
- **Fix.** A request follows its sender's current history, and a reply its sender's current term; the receiver checks either against its own. The gate compares the terms in the leader's database.
- **Test.** `PeerNetworkTest.anOpenConnectionPassesNothingAfterAFork`, which failed before the fix.
- **Cost.** A small frame before a request, at most once per metadata commit and connection.
