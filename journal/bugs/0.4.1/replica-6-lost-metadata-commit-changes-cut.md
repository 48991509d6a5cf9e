# replica-6: a lost commit of ZooKeeper changed a flushed cut

- **Found by** a tester, which is a model, with real ext4 volumes and reboots.
- **Symptom.** Every node lost power just after a flush, during the next fsync. The cluster resumed, and the cut that the flush had returned had another `time`.
- **Cause.** That fsync destroyed the block with the cut's transaction on every coordinator. Nodes save the zxid that they have acted on about 200 ms later, so nothing exposed the loss.
- **Fix, test and cost** are those of [replica-1](replica-1-destroyed-block-of-zookeeper-log.md). Saving that zxid before acting on it would only have turned this bug into that one.
