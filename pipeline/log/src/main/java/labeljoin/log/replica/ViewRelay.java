package labeljoin.log.replica;

import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.core.ServiceException;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.log.PeerViewReader;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Network;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.LogProtocol.RelayReply;
import labeljoin.log.protocol.LogProtocol.RelayRequest;

/** Asks a third node on behalf of a peer's {@link SealGuard}, which cannot reach it. */
final class ViewRelay {
  private ViewRelay() {}

  static void serveEndpoints(
      Network network, EventLoop loop, PeerViewReader viewReader, Supplier<ReplicaGroups> groups) {
    network.serve(
        LogProtocol.READ_GROUPS, loop, (_, _) -> CompletableFuture.completedFuture(groups.get()));
    network.serve(
        LogProtocol.RELAY_VIEW, loop, (_, request) -> readView(network, loop, viewReader, request));
  }

  private static CompletableFuture<RelayReply> readView(
      Network network, EventLoop loop, PeerViewReader viewReader, RelayRequest request) {
    String nodeId = request.nodeId();
    if (network.getGeneration(nodeId) != request.generation()) {
      throw ServiceException.unavailable(
          "this node does not call node " + nodeId + " at generation " + request.generation());
    }
    CompletableFuture<PeerViewReader.View> view = viewReader.readView(nodeId, loop);
    return request.isMember()
        ? view.thenCombine(
            network.call(
                nodeId, LogProtocol.READ_GROUPS, Empty.INSTANCE, Timeouts.NODE_DOWN_MILLIS, loop),
            RelayReply::new)
        : view.thenApply(value -> new RelayReply(value, null));
  }
}
