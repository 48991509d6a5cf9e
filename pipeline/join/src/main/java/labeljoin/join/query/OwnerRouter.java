package labeljoin.join.query;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.partition.MemberIndex;
import org.jspecify.annotations.Nullable;

/**
 * Sends reads to partition owners. An owner keeps its partitions while the controller reaches it,
 * so if only this node's link to it is broken, another joiner relays the reads. Probes select the
 * route, so that no read waits for a relay that does not work. Used on one loop.
 */
final class OwnerRouter {
  private static final long PROBE_TIMEOUT_MILLIS = 500;

  private static final class Route {
    /** Null for the direct link. */
    @Nullable String relayId;

    long nextProbeMillis = Long.MIN_VALUE;
    int candidateIndex;
  }

  private final NodeContext context;
  private final ClusterState state;
  private final EventLoop loop;
  private final MemberIndex members;
  private final Map<String, Route> routesByOwner = new HashMap<>();

  OwnerRouter(NodeContext context, ClusterState state, EventLoop loop) {
    this.context = context;
    this.state = state;
    this.loop = loop;
    members = new MemberIndex(state::getMembership);
  }

  /** Calls one of {@link QueryProtocol#RELAYED_ENDPOINTS}. The result completes on the loop. */
  <Q, R> CompletableFuture<R> callOwner(
      String ownerId, Endpoint<Q, R> endpoint, Q request, long timeoutMillis) {
    Route route = routesByOwner.computeIfAbsent(ownerId, _ -> new Route());
    CompletableFuture<R> reply =
        sendRequest(route.relayId, ownerId, endpoint, request, timeoutMillis);
    if (route.relayId != null) {
      probeDirectLink(ownerId, route);
    }
    // A call's timeout may exceed the time for which its caller retries.
    EventLoop.Timer timer =
        loop.scheduleMillis(PROBE_TIMEOUT_MILLIS, () -> probeDirectLink(ownerId, route));
    loop.onComplete(
        reply,
        _ -> timer.cancel(),
        failure -> {
          timer.cancel();
          if (failure.getCode() == ErrorCode.UNAVAILABLE) {
            probeDirectLink(ownerId, route);
          }
        });
    return reply;
  }

  private void probeDirectLink(String ownerId, Route route) {
    if (context.getClock().getMonotonicMillis() >= route.nextProbeMillis) {
      route.nextProbeMillis = Long.MAX_VALUE;
      loop.onComplete(
          sendProbe(null, ownerId), _ -> setRelay(route, null), _ -> probeRelay(ownerId, route));
    }
  }

  private void probeRelay(String ownerId, Route route) {
    List<NodeSpec> candidates = listRelayCandidates(ownerId);
    if (candidates.isEmpty() || !members.isUp(ownerId)) {
      setRelay(route, null);
      return;
    }
    String relayId = candidates.get(Math.floorMod(route.candidateIndex, candidates.size())).id();
    loop.onComplete(
        sendProbe(relayId, ownerId),
        _ -> setRelay(route, relayId),
        _ -> {
          route.candidateIndex++;
          setRelay(route, null);
        });
  }

  /** Prefers the third zone, since all links between two zones may be broken. */
  private List<NodeSpec> listRelayCandidates(String ownerId) {
    List<String> endZones = List.of(context.getSelf().zone(), members.getZone(ownerId));
    return state.getMembership().getMembers(Role.JOINER).stream()
        .filter(Membership.Member::up)
        .map(Membership.Member::spec)
        .filter(node -> !node.id().equals(ownerId) && !node.id().equals(context.getSelf().id()))
        .sorted(Comparator.comparing(node -> endZones.contains(node.zone())))
        .toList();
  }

  private void setRelay(Route route, @Nullable String relayId) {
    route.relayId = relayId;
    route.nextProbeMillis = context.getClock().getMonotonicMillis() + PROBE_TIMEOUT_MILLIS;
  }

  private CompletableFuture<?> sendProbe(@Nullable String relayId, String ownerId) {
    return sendRequest(
        relayId, ownerId, QueryProtocol.PROBE, Endpoint.Empty.INSTANCE, PROBE_TIMEOUT_MILLIS);
  }

  private <Q, R> CompletableFuture<R> sendRequest(
      @Nullable String relayId,
      String ownerId,
      Endpoint<Q, R> endpoint,
      Q request,
      long timeoutMillis) {
    if (relayId == null) {
      return context.getNetwork().call(ownerId, endpoint, request, timeoutMillis, loop);
    }
    var relayed = new QueryProtocol.RelayRequest(ownerId, Codec.encode(request), timeoutMillis);
    return context
        .getNetwork()
        .call(relayId, QueryProtocol.createRelayEndpoint(endpoint), relayed, timeoutMillis, loop);
  }
}
