# upgrade-1: nodes of 0.3.0 and 0.3.1 accepted each other

- **Found by** a review of the changes since 0.3.0, by a model.
- **Symptom.** A cluster of both releases started, although some calls between them have different formats.
- **Cause.** `Frames.PROTOCOL_VERSION` was not raised, and the check at a node's start recognized only the silence of 0.2.0.
- **Fix.** The version is 4. A starting node exits if a coordinator refuses its version. It refuses another version with `CONFLICT`, on which a node of 0.3.0
  exits once most coordinators have sent it. That node appends advice about `identity.json` to the reason, which cannot be changed, so the reason says to upgrade that node and to ignore the advice.
- **Test.** `PeerNetworkTest.refusesTheProtocolVersionOfRelease030` and `detectsRelease030ByItsRefusal`. With the built 0.3.0 and three nodes, one node of either release
  beside two of the other exited with 1 and the reason, and the cluster then upgraded.
- **Cost.** None: the upgrade could not roll before either.
