# leads-2: the Java client never found a cluster that had moved behind its seed address

- **Found by** a model that read the client.
- **Cause.** The first discovery replaced the seed addresses for good.
- **Fix.** Once the last attempt at every discovered address has failed, the calls use the seeds too, and the next discovery replaces all.
- **Rejected, by reasoning.** Using them after any failure could move a client to another cluster behind that name while its own still answers.
- **Test.** `JavaClientTest.returnsToItsSeedOnceEveryDiscoveredScorerIsGone`, on real servers.
- **Cost.** None while a scorer answers.
