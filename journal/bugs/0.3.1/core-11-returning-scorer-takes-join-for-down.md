# core-11: a scorer took its own partition for an outage of the join

Since 0.4 [an old request needs no look-up](../../decisions/old-requests.md), which closes what is left open here about its score or its 503.

- **Found by** an independent tester, which is a model.
- **Symptom.** A scorer was cut off for 8 s while the join ran. Old retries around the partition's end got 200 with another version and score.
- **Cause.** `JoinMonitor` judged the join by this scorer's own connections, and those of the log recovered first.
- **Fix.** Once its own probes fail, the scorer asks its peers in other zones to probe the joiners. The join is down only if one of them has found that within 2 s, and none
  has found it up. A stalled flush counts only while the scorer holds its lease on the cluster state.
- **Rejected.** Counting the joiners' silence only while a peer answers: TCP connections recover from a partition seconds apart.
- **Not covered.** Scorers of two zones that are cut off together see what they see when only scorers run, and promise 5 has them score.
- **Test.** `RetryScenarioTest.onAScorerWhosePartitionEnds`, whose four cases failed before.
- **Cost.** A scorer that reaches its peers but no joiner answers an old request with 503 after 5 s. During an outage, a scorer with old requests calls each peer every 300 ms (`scoring.probe-join`).
