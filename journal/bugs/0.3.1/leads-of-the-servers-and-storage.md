# Leads on the servers, the log and the archive that were not changed

Models listed these leads, and a model judged them. They were not run, unless a row says so.

| Lead | Outcome |
|---|---|
| Look-ups of under 256 KiB have no concurrency limit | Run: 3,000 at once of an id with 236 kB were all answered, on each of three nodes with 512 MiB of heap |
| Nor has the read of an artifact | Readers of a scheduled version share one array. Many slow readers of a large one were not tried |
| An idle gRPC stream holds 4 KiB of the label budget | It needs a valid token, and thousands of streams cause only 503s |
| `/readyz` is unconditional on a node that does not score | No client is routed by it |
| `FileDisk.getUsableBytes` is 0 after an error | The disk counts as full until the next call, which discards nothing |
| ZooKeeper's `initLimit` allows 5 s for a snapshot of up to 32 MiB | A refill needs about 7 MB/s. A longer limit would prolong a failover whose new leader stalls |
| A torn write of the log | Commits are aligned to 4 KiB, so it touches no earlier one, and each frame's checksum includes its position. `WriteAheadLogPropertyTest` covers power losses |
