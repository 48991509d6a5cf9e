package labeljoin.control.agent;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import labeljoin.control.agent.AgentProtocol.Probe;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Lease;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/**
 * Knows whether a node has every change whose operator command has returned. Used on the agent's
 * loop, except where a method is thread-safe.
 *
 * <p>A command returns only once each node has applied its change or has lost its lease. Only the
 * controller's reply to a heartbeat renews the lease. A lease runs from the time of asking, since a
 * pause may lie between an answer and its handling.
 *
 * <p>Without a controller, a node fetches the entries of its peers. That proves nothing, since they
 * may all have missed a command, but it spreads each change that any of them has.
 */
public final class StateLease {
  /** Below {@link Timeouts#NODE_DOWN_MILLIS} by one tick of the controller's count. */
  private static final long LEASE_MILLIS = Timeouts.NODE_DOWN_MILLIS - 100;

  /**
   * A controller renews leases for this long after the start of its last commit, since it may have
   * been deposed. An idle one commits at least every 2 s.
   */
  public static final long LEADERSHIP_MILLIS = 2500;

  /** How long a round waits for a majority of the coordinators. */
  private static final long GRACE_MILLIS = Timeouts.HEARTBEAT_MILLIS;

  private static final long POLL_MILLIS = 20;
  private static final int MAX_SCORER_PEER_COUNT = 6;

  private final NodeContext context;
  private final EventLoop loop;
  private final ClusterState state;
  private final Function<String, CompletableFuture<Probe>> fetchFromPeer;
  private final Lease lease;

  /** The time for which the answers of peers that all lack a controller spare another round. */
  private final Lease peerLease;

  private final AtomicReference<@Nullable CompletableFuture<Boolean>> nextResult =
      new AtomicReference<>();
  private boolean roundRunning;
  private int roundCount;

  /** {@code fetchFromPeer} probes a node, and then applies its newer durable state entries. */
  public StateLease(
      NodeContext context,
      EventLoop loop,
      ClusterState state,
      Function<String, CompletableFuture<Probe>> fetchFromPeer) {
    this.context = context;
    this.loop = loop;
    this.state = state;
    this.fetchFromPeer = fetchFromPeer;
    lease = new Lease(context.getClock(), LEASE_MILLIS);
    peerLease = new Lease(context.getClock(), LEASE_MILLIS);
  }

  /** Thread-safe. */
  public boolean isValid() {
    return lease.isValid();
  }

  /** Thread-safe. */
  public boolean isSyncedWithPeers() {
    return lease.isValid() || peerLease.isValid();
  }

  public Lease.Start readStart() {
    return lease.readStart();
  }

  /** Call it after applying a controller's answer to a request that was sent at {@code start}. */
  public void renewLease(Lease.Start start) {
    lease.renewFrom(start);
  }

  /**
   * Completes once the lease is valid. It fails after a failover's length, or as soon as {@link
   * ClusterState#isControllerDown}. Thread-safe.
   */
  public CompletableFuture<?> awaitRenewal() {
    CompletableFuture<Boolean> result = new CompletableFuture<>();
    loop.execute(() -> pollLease(Timeouts.CONTROLLER_OUTAGE_MILLIS, result));
    return result;
  }

  private void pollLease(long remainingMillis, CompletableFuture<Boolean> result) {
    if (lease.isValid()) {
      result.complete(true);
    } else if (remainingMillis <= 0 || state.isControllerDown()) {
      result.completeExceptionally(
          ServiceException.unavailable(
              "no controller confirms this node's cluster state; retry on any scorer"));
    } else {
      loop.scheduleMillis(POLL_MILLIS, () -> pollLease(remainingMillis - POLL_MILLIS, result));
    }
  }

  /** Fetches the peers' state entries, in a round that starts after this call. Thread-safe. */
  public CompletableFuture<?> askPeers() {
    CompletableFuture<Boolean> created = new CompletableFuture<>();
    CompletableFuture<Boolean> existing = nextResult.compareAndExchange(null, created);
    if (existing != null) {
      return existing;
    }
    loop.execute(this::startRound);
    return created;
  }

  private void startRound() {
    CompletableFuture<Boolean> result = roundRunning ? null : nextResult.getAndSet(null);
    if (result == null) {
      return;
    }
    roundRunning = true;
    Set<NodeSpec> peers = choosePeers();
    Round round = new Round(result, peers.size());
    for (NodeSpec peer : peers) {
      loop.onComplete(
          fetchFromPeer.apply(peer.id()),
          probe -> round.addAnswer(peer, probe),
          _ -> round.finishCall());
    }
    loop.scheduleMillis(GRACE_MILLIS, round::endGrace);
  }

  /** Returns the coordinators, and the scorers that this node logs with or some others. */
  private Set<NodeSpec> choosePeers() {
    NodeSpec self = context.getSelf();
    ReplicaGroups groups = state.get(StateKeys.REPLICA_GROUPS);
    List<String> groupIds =
        groups == null
            ? List.of()
            : groups.listOpenGroups(self.id()).stream()
                .flatMap(group -> group.nodeIds().stream())
                .toList();
    List<NodeSpec> scorers =
        new ArrayList<>(
            state.getMembership().getMembers(Role.SCORER).stream()
                .map(Membership.Member::spec)
                .filter(node -> !node.zone().equals(self.zone()))
                .toList());
    Collections.rotate(scorers, self.id().hashCode() + MAX_SCORER_PEER_COUNT * roundCount++);
    scorers.sort(Comparator.comparing(node -> !groupIds.contains(node.id())));
    Set<NodeSpec> peers =
        new LinkedHashSet<>(context.getCluster().getInitialNodes(Role.COORDINATOR));
    scorers.stream().limit(MAX_SCORER_PEER_COUNT).forEach(peers::add);
    peers.remove(self);
    return peers;
  }

  private final class Round {
    private final Lease.Start start = readStart();
    private final CompletableFuture<Boolean> result;
    private int outstandingCount;
    private int coordinatorCount = context.getSelf().hasRole(Role.COORDINATOR) ? 1 : 0;
    private boolean otherZoneAnswered;
    private boolean peerHasController;
    private boolean graceEnded;

    Round(CompletableFuture<Boolean> result, int outstandingCount) {
      this.result = result;
      this.outstandingCount = outstandingCount;
    }

    void addAnswer(NodeSpec peer, Probe probe) {
      otherZoneAnswered |= !peer.zone().equals(context.getSelf().zone());
      peerHasController |= probe.silenceMillis() < Timeouts.LARGE_HEARTBEAT_TIMEOUT_MILLIS;
      coordinatorCount += peer.hasRole(Role.COORDINATOR) ? 1 : 0;
      finishCall();
    }

    void finishCall() {
      outstandingCount--;
      completeIfDecided();
    }

    void endGrace() {
      graceEnded = true;
      completeIfDecided();
    }

    private void completeIfDecided() {
      int totalCount = context.getCluster().getInitialNodes(Role.COORDINATOR).size();
      boolean hasMajority = 2 * coordinatorCount > totalCount;
      if (result.isDone()
          || (outstandingCount > 0 && !(otherZoneAnswered && (hasMajority || graceEnded)))) {
        return;
      }
      if (otherZoneAnswered && !peerHasController) {
        peerLease.renewFrom(start);
      }
      if (otherZoneAnswered || isSyncedWithPeers()) {
        result.complete(true);
      } else {
        result.completeExceptionally(
            ServiceException.unavailable(
                "no node of another zone confirms this node's cluster state; retry on any scorer"));
      }
      roundRunning = false;
      startRound();
    }
  }
}
