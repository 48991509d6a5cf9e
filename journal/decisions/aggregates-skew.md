# Aggregates: hot keys and floods

**In release 0.4.** The bounds hold, but the findings on RocksDB and the figures predate [the present store](aggregates-storage.md#a-store-of-our-own). [Shedding](aggregates-calls.md#overload) has
replaced the behavior under overload.

The question was whether one merchant with 15%, a device with 1,000 payments a second, or keys that never repeat make a node hot or its memory unbounded. A model read the code for unbounded state, and then measured.

## Found by reading

| Problem | Fix |
|---|---|
| A scorer goes on with two answers, so a slow third copy's queue had no bound on its own node. From other nodes it stopped the reading of the connection that the log's appends share | The copy refuses batches while one has waited for longer than the deadline. Its peers repair what it has refused |
| The sweep visited at most 3,200 keys a second, so a faster flood would fill the disk | Eight further visits for each new key. `OverloadTest` holds 10,000 new keys a second within 1.35 windows |
| RocksDB kept every file's index and filter outside its cache, at over 10 bits a key | Both are partitioned and cached |
| Deleted rows stayed in files for a day of wall time, which a short `retention` or a fast clock does not allow | The age follows `retention` |

On a cluster at speed 3,600, the bytes of 199 of 200 amounts were found in the copies' files, and none 80 s after the payments, whose window lasted 24 s. No card id was ever found.

## Measured

`bin/benchmark skew DIRECTORY TRAFFIC 3000 20`, once each, with the starter set on `cluster start --nodes 12`: six scorers with heaps of 1 GB, and two slots. All shared four cores with the client.

| Traffic | CPU of each scorer's copies, in % of a core | Payments with a missing key |
|---|---|---|
| `even` | 12.8 to 13.0 | 0 |
| `hot` | 13.9 to 16.4 | 0 |
| `flood` | 17.6 to 18.8 | 0 |

The busiest scorer had 1.08 times the mean, although the hot device had a third of this traffic. So the planned views of the hottest keys on every scorer are not built. They will be needed
once a key's share exceeds a scorer's, at some tens of scorers; that was not measured.

At 6,700 a second the four cores were saturated. No request failed, but 70 to 99% lacked values: every copy must store every row, so an overload loses nearly all values, not its excess.
With every joiner and coordinator killed, a flood of 603,000 such payments left a scorer with a live heap of about 75 MB. One copy lost its peers' history in that overload, and answered again only after the join had returned.
