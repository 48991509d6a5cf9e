# Replacing a node, a coordinator too

## Problem

A stress test by a model lost a zone for good. Its coordinator could not get a new address, so `under_replicated_count` rose from 59 to 226 in 100 s and never returned to 0,
and each restart of another coordinator stopped the join. A leaked key of a coordinator needed a new authority.

## Options

None was measured but the last.

| Option | Weakness |
|---|---|
| Tell operators to use DNS names | The old machine stays valid, and a second machine with the same id can form a second quorum |
| A new id, with ZooKeeper's `reconfig` | The coordinators' ids are in the constants, the archive's placement, the first-start check and the vote gate. Every one would have to follow a changing set |
| Change the address inside the running ZooKeeper server | The old machine's open connections are in three private classes |
| **The same id with a higher generation, on an empty disk** | The other coordinators restart their servers |

## Choice

A replaced node is, to the log, the join and ZooKeeper, a node that has lost its disk. They all handle that already. What remains is that two machines with one id never both count.

- The generation is in `NodeSpec`, the certificate's subject and each connection's hello. A node serves and calls exactly one generation of a peer. A lower one is told to exit, and a higher one to retry.
- `ReplacedNodes` writes a later generation to disk before it takes effect. The new machine counts only after a refill: from both other members of its log group, and from a ZooKeeper quorum without itself. Those have then
  given up the old machine for good, so no quorum with it is left. No timeout is involved.
- With TLS, ZooKeeper's ports accept only the current generation. Without, the vote gate stops the old machine, since it asks the elected leader over the peer network.
- Each generation keeps its position files in a directory of its own. Otherwise an old process that runs from the same path would mark the new identity as removed.
- The command is refused while the old machine is up and any copy is missing, since that disk may be the second copy. A dead machine is replaced at once; its disk can still be used with `recover-copy --newest`.
- A call with the current address is a repetition until that machine has started. From then on it is refused unless it names the generation to retire, since a late repetition must not retire the new machine
  ([restore-2](../bugs/0.4.1/restore-2-second-replacement-keeps-old-key.md)).
- A command's checks run only while no change of any member is uncommitted ([restore-4](../bugs/0.4.1/restore-4-two-replacements-at-once.md)).

A scorer outside a log group is in no such quorum, so it may not have heard of a replacement. Its [second round](log-guest-writes.md#replaced-machines) covers that.

## A bind address

ZooKeeper calls a peer back at the address that the peer announces, which is the one it has bound. `quorumListenOnAllIPs` covers only the wildcard. So the server's own entry has the bind address, and
`GatedQuorumPeer` ignores what peers announce.

## Run

Six processes on 3 shared cores, without TLS, at 500 payments a second; one run. Zone c was killed and replaced, then the two other coordinators while they ran, and then every node was restarted.

| Step | The command, with its start | From the new machines' start to 0 |
|---|---|---|
| Zone c: a scorer with a joiner, and a coordinator with a trainer | 9.1 and 9.8 s | 12 s |
| The live coordinators of zones a and b | 9.3 and 8.5 s | 6 s each |

No score failed, the slowest after the warm-up took 63 ms, and all 43,738 examples were right. The four old machines exited with code 78.
