# Constants, tokens and removed nodes

**In release 0.4.** Constants, tokens and removed nodes work as described. Any node can now be [replaced](node-replacement.md), the [configuration has versions](versioned-configuration.md), and
releases from 0.4 on [can run together](rolling-upgrades.md).

## Problem

Reviews showed three faults with one cause: what the cluster must agree on lived in a file that operators edit, or nowhere. Rotating a token with jq 1.6
rounded the id hash key, after which 60 of 60 payments were 404. `init --add` revived a revoked token. A removed node kept scoring and sending watermarks.

## Constants

| Option | Verdict |
|---|---|
| One hash of `identity.json` | Cannot name the field, and a reformatted comment changes it |
| Compare in the heartbeat | Too late: scorers replicate to each other without a controller |
| **A digest per parsed field, in each connection's hello and in the data directory** | Chosen |

A mismatch does not say who is wrong. A node with stored constants yields only to a majority of the coordinators. The first version applied that rule to every
node, but ZooKeeper's ports have no hello: a coordinator with an empty disk, an edited identity and one peer down could be elected. So a node without stored
constants yields as soon as more coordinators refuse it than accept it. The file is written only after a controller has accepted the node, so that a wrong
identity cannot pin itself on an empty disk.

## Tokens

| Option | Verdict |
|---|---|
| Keep the initial hashes in the identity, and only changes in the metadata | A node with an empty disk accepts a revoked token until it hears a peer |
| **The first controller commits the initial hashes, and no node reads them again** | Chosen. A node without the section answers 503. The section is durable and passes between peers, so scoring still restarts without a coordinator |

Two paths kept a grant for the life of a connection: the HTTP fast path for a repeated head, and `ScoreBatches`. A grant now looks its hash up at each check.
Editing the identity was also the way back from a lost admin token; `recovery.token` replaces that, and is never copied to another node.

## Removed nodes

Certificate revocation lists need distribution and an authority that is online. The removed ids are a durable section instead, and the hello's sender must be the
certificate's common name. A node that lacks the section serves only coordinators, which cannot be removed. ZooKeeper's trust manager takes the same list of coordinators.

## Mixed releases

A 0.2.0 node closes a connection with another protocol version without a word, which looks like a node that is down. So a starting node follows silence with a
hello in the old version, and exits before any component has opened its data if that is answered.

## A change of the tokens in release 0.4

Each change has reached the live nodes when the command returns, and others get it when they reach any peer. Until then they check only scoring, the status and the metrics by their old tokens, and answer other calls with 503. A scorer that reached no other scorer for a second fetches the tokens before it scores again. A revocation also ends the calls in progress:
a request whose body has not arrived, a stream of batches after its pending replies, any read, and a [command](operator-commands.md) that has not been committed. `AccessCheck` does so for HTTP and gRPC. A node with an empty disk answers 503 until it has received the tokens.
