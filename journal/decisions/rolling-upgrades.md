# The cluster has one protocol version, which a command raises

## Problem

A node refused every peer with another `PROTOCOL_VERSION`, so an upgrade stopped the whole cluster, and refused scores for 11 s. The product is on the authorization path.

## Options

| Option | Verdict |
|---|---|
| Each connection picks the highest version of its two ends | Messages would change while a rollback is still allowed, and stored data has no connection. Two new nodes could write what the third cannot read |
| The version rises by itself once every node supports it | The last restart would end the chance of a rollback, at the moment when the release is first seen whole |
| **A version in the metadata, which `upgrade finalize` raises** | Chosen, like Kafka's `metadata.version`. A release supports a range, and peers connect if their ranges overlap |

The command asks each member for its range. A field in the heartbeat would have needed a change of the membership, which every node receives, for one call a year.
A member that does not answer blocks a raise, since it may return with the earlier release. It blocks no repetition of a command that has taken effect.

Three checks keep an earlier release out afterwards, because each misses a case:

| Check | Covers |
|---|---|
| The file `protocol-version`, read before any other | A start while every peer is down |
| A node offers its peers no version below the cluster's | An empty disk, or one that was stopped before it had the file |
| A term reads the version before the other metadata, and a node exits when it learns an unsupported one | The restore of a later release's backup |

## What is tested

`-Dlabeljoin.protocol.maxVersion=7` makes this release act as a later one with the same formats. `RollingUpgradeTest` and the check `rolling-upgrade` use it for the negotiation, the command and the refusals.

That cannot show that a release keeps the earlier formats until it is finalized. So `upgrade-rolling-*` start from a real build of 0.4.0. Under audited load, and beside a stock gRPC client that must
see no failure, they upgrade every node, roll every node back, upgrade again and finalize. Rolling all back, instead of one, makes 0.4.0 run every role on what 0.4.1 wrote.

## Version 6, of release 0.4.1

A writer asks `getProtocolVersion`, which is a lower bound: a peer may have learned of the finalization first. So a reader accepts both forms at all times.

| Change | Before `upgrade finalize` |
|---|---|
| A record's send id | The scorer drops it. A 409 would fail the scores of a client that was upgraded first |
| `lastOverdueCut` in the join's manifest, `clockLagMillis` in a backup | Written. 0.4.0 ignores both, and their absence gives its behaviour |
