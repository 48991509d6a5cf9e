package labeljoin.node.role;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.control.ClusterAgent;
import labeljoin.control.election.Election;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes a coordinator give up its term and ZooKeeper's leadership, and count as down, if its link
 * passes pings, but too little data. The controller cannot find that out by calling its own node.
 * Used on its own loop.
 *
 * <p>While the join is stalled, the node exchanges a payload with a coordinator of each other zone.
 * Its own link is at fault if most probes fail for both, also after those two have exchanged it. So
 * at most one zone gives up its roles, and none for a failure of another zone or of a single
 * connection.
 */
public final class LinkCheck {
  record Payload(byte[] bytes) {}

  record ProbeTarget(String nodeId) {}

  private static final Endpoint<Payload, Payload> ECHO =
      new Endpoint<>("node.echo", 1, Payload.class, Payload.class, TrafficClass.BULK);

  /** Succeeds if the receiver's probe of the target does. */
  private static final Endpoint<ProbeTarget, Empty> PROBE_NODE =
      new Endpoint<>("node.probe-link", 1, ProbeTarget.class, Empty.class, TrafficClass.CONTROL);

  private static final Logger LOG = LoggerFactory.getLogger(LinkCheck.class);

  /** The period of the probes, and the timeout of each. */
  private static final long INTERVAL_MILLIS = 1000;

  /** A link fails if more than half of this many latest probes have. */
  private static final int PROBE_COUNT = 3;

  /** How long a verdict lasts, unless a later one renews it. */
  private static final long VERDICT_MILLIS = 10_000;

  private final NodeContext context;
  private final ClusterAgent state;
  private final EventLoop loop;
  private final Payload payload;

  /** By zone, one bit for each of the latest probes, which is set if it failed. */
  private final Map<String, Integer> failureBitsByZone = new HashMap<>();

  /**
   * A peer that has reached the third zone at {@link #connectedMillis}, while this node's probes
   * failed.
   */
  private @Nullable String connectedPeerId;

  private long connectedMillis;
  private long previousJoinedCut;
  private long unchangedRoundCount;
  private long congestedUntilMillis = Long.MIN_VALUE;

  private LinkCheck(NodeContext context, ClusterAgent state) {
    this.context = context;
    this.state = state;
    loop = context.createLoop(Loop.LINK_CHECK);
    payload = new Payload(new byte[context.getLimits().log().chunkBytes() / 2]);
  }

  public static void start(NodeContext context, ClusterAgent state) {
    LinkCheck check = new LinkCheck(context, state);
    context
        .getNetwork()
        .serve(
            ECHO,
            check.loop,
            (_, _) -> {
              check.requireUsableLink();
              return CompletableFuture.completedFuture(check.payload);
            });
    context
        .getNetwork()
        .serve(
            PROBE_NODE,
            check.loop,
            (_, target) -> {
              check.requireUsableLink();
              return check.probeNode(target.nodeId()).thenApply(_ -> Empty.INSTANCE);
            });
    check.loop.repeatMillis(INTERVAL_MILLIS, check::runRound);
  }

  /** Keeps a second zone from giving up its roles after a probe that succeeded by chance. */
  private void requireUsableLink() {
    if (state.isLinkCongested()) {
      throw ServiceException.unavailable(
          "the link of node " + context.getSelf().id() + " is congested");
    }
  }

  private void runRound() {
    setCongested(context.getClock().getMonotonicMillis() < congestedUntilMillis);
    long joinedCut = state.getJoinedCut();
    unchangedRoundCount = joinedCut == previousJoinedCut ? unchangedRoundCount + 1 : 0;
    previousJoinedCut = joinedCut;
    if (!(isJoinStalled() || state.isLinkCongested())
        || state.getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1) {
      failureBitsByZone.clear();
      connectedPeerId = null;
      return;
    }
    Map<String, String> peerIdsByZone = choosePeers();
    if (peerIdsByZone.size() != 2) {
      return;
    }
    // The end of an outage connects the peers too, so only later failures are this link's fault.
    String successorId =
        context.getClock().getMonotonicMillis() - connectedMillis < PROBE_COUNT * INTERVAL_MILLIS
            ? connectedPeerId
            : null;
    CompletableFuture<?>[] probes =
        peerIdsByZone.entrySet().stream()
            .map(
                peer ->
                    probeNode(peer.getValue())
                        .handle((_, failure) -> recordProbe(peer.getKey(), failure != null)))
            .toArray(CompletableFuture<?>[]::new);
    loop.onComplete(
        CompletableFuture.allOf(probes),
        _ -> {
          if (failureBitsByZone.values().stream().anyMatch(bits -> (bits & 1) == 0)) {
            return;
          }
          if (successorId != null
              && peerIdsByZone.keySet().stream().allMatch(this::isLinkFailing)) {
            giveUpRoles(successorId);
          }
          List<String> peerIds = List.copyOf(peerIdsByZone.values());
          comparePeers(peerIds.getFirst(), peerIds.getLast());
          comparePeers(peerIds.getLast(), peerIds.getFirst());
        },
        _ -> {});
  }

  /** An idle cluster has seconds between its cuts, so an unchanged joined cut is not enough. */
  private boolean isJoinStalled() {
    CutSummary newest = state.get(StateKeys.NEWEST_CUT);
    return (newest != null && newest.number() > previousJoinedCut)
        ? unchangedRoundCount > 0
        : (unchangedRoundCount > 1
            && !(state.isCurrent() && Boolean.TRUE.equals(state.get(StateKeys.CUTS_IDLE))));
  }

  private Map<String, String> choosePeers() {
    Map<String, String> idsByZone = new TreeMap<>();
    state.getMembership().getMembers(Role.COORDINATOR).stream()
        .filter(member -> !member.spec().zone().equals(context.getSelf().zone()))
        .sorted(Comparator.comparing(member -> !member.up()))
        .forEach(member -> idsByZone.putIfAbsent(member.spec().zone(), member.spec().id()));
    return idsByZone;
  }

  private CompletableFuture<Payload> probeNode(String nodeId) {
    return context.getNetwork().call(nodeId, ECHO, payload, INTERVAL_MILLIS, loop);
  }

  private int recordProbe(String zone, boolean hasFailed) {
    return failureBitsByZone.merge(
        zone, hasFailed ? 1 : 0, (bits, bit) -> (bits << 1 | bit) & ((1 << PROBE_COUNT) - 1));
  }

  private boolean isLinkFailing(String zone) {
    return 2 * Integer.bitCount(failureBitsByZone.getOrDefault(zone, 0)) > PROBE_COUNT;
  }

  private void comparePeers(String peerId, String targetId) {
    // The congested link delays this call too.
    loop.onComplete(
        context
            .getNetwork()
            .call(peerId, PROBE_NODE, new ProbeTarget(targetId), VERDICT_MILLIS, loop),
        _ -> {
          connectedPeerId = peerId;
          connectedMillis = context.getClock().getMonotonicMillis();
        },
        _ -> {});
  }

  private void giveUpRoles(String successorId) {
    congestedUntilMillis = context.getClock().getMonotonicMillis() + VERDICT_MILLIS;
    setCongested(true);
    // It has no effect unless this node is the controller.
    var _ =
        context
            .getNetwork()
            .call(successorId, Election.TAKE_OVER, Empty.INSTANCE, VERDICT_MILLIS, loop);
  }

  private void setCongested(boolean isCongested) {
    if (isCongested != state.isLinkCongested()) {
      state.setLinkCongested(isCongested);
      if (isCongested) {
        LOG.warn("giving up this node's roles: its link to both other zones is congested");
      }
    }
  }
}
