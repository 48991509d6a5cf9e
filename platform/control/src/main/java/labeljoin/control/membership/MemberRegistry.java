package labeljoin.control.membership;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.agent.AgentProtocol.Announcement;
import labeljoin.control.agent.AgentProtocol.Heartbeat;
import labeljoin.control.agent.AgentProtocol.Update;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.control.agent.HealthReports;
import labeljoin.control.agent.MemberCheck;
import labeljoin.control.agent.StateLease;
import labeljoin.control.term.Term;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ControllerTerm;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.RemovedNodes;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.runtime.Network;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tracks the members by their heartbeats and by calls to them, and publishes {@link
 * StateKeys#MEMBERSHIP} and {@link StateKeys#HEALTH}. The metadata store holds only what differs
 * from the initial nodes: joined, draining, replaced and removed ones. Silence is counted in ticks,
 * so that a stall of the controller marks nobody down.
 */
public final class MemberRegistry {
  private static final Logger LOG = LoggerFactory.getLogger(MemberRegistry.class);
  public static final String KEY_PREFIX = "control.member.";
  private static final Envelope ENVELOPE = new Envelope("LJME", 1);
  private static final long TICK_MILLIS = 100;

  /** A coordinator that was silent before this term began has a shorter allowance. */
  private static final long SILENT_PEER_DOWN_MILLIS = 500;

  private static final long FIRST_START_DOWN_MILLIS = 5000;

  /** The time in which components notice a drain and list the node as required. */
  private static final long DRAIN_NOTICE_MILLIS = 3000;

  private static final long DELIVERY_TIMEOUT_MILLIS =
      StateLease.LEADERSHIP_MILLIS + Timeouts.NODE_DOWN_MILLIS;
  private static final long DELIVERY_CHECK_MILLIS = 10;

  /** Each this many members add a tick between publications, which every member receives. */
  private static final int MEMBERS_PER_PUBLICATION_TICK = 100;

  /** Release 0.4.0 drops {@code hasStarted}, which the next heartbeat then sets again. */
  private record StoredMember(
      NodeSpec spec, boolean draining, boolean removed, boolean hasStarted) {}

  private final Term term;
  private final Map<String, NodeState> nodes = new TreeMap<>();
  private final Set<String> removedIds = new HashSet<>();
  private final Set<String> changingIds = new HashSet<>();
  private final Map<String, Long> referenceSyncMillisByZone = new TreeMap<>();
  private final NewScorers newScorers;
  private Membership publishedMembership = new Membership(List.of());
  private CompletableFuture<?> lastCommit = CompletableFuture.completedFuture(true);
  private long tickCount;

  public MemberRegistry(Term term) {
    this.term = term;
    newScorers = new NewScorers(term);
  }

  /**
   * Loads and publishes the members.
   *
   * @param lastKnown this node's view from the previous term, which says who was up
   */
  public CompletableFuture<?> loadMembers(Membership lastKnown) {
    return newScorers
        .loadIds()
        .thenCompose(_ -> term.read(KEY_PREFIX))
        .thenAccept(
            values -> {
              for (NodeSpec node : term.getContext().getCluster().initialNodes()) {
                restoreMember(new StoredMember(node, false, false, false), lastKnown);
              }
              for (byte[] value : values.values()) {
                restoreMember(ENVELOPE.decode(value, StoredMember.class), lastKnown);
              }
              publishMembership();
            });
  }

  /** Returns the committed members, for a term that has not loaded them yet. */
  public static CompletableFuture<List<NodeSpec>> readMembers(ControllerTerm term) {
    return term.read(KEY_PREFIX)
        .thenApply(
            values -> {
              List<NodeSpec> members =
                  new ArrayList<>(term.getContext().getCluster().initialNodes());
              for (byte[] value : values.values()) {
                StoredMember stored = ENVELOPE.decode(value, StoredMember.class);
                members.removeIf(member -> member.id().equals(stored.spec().id()));
                if (!stored.removed()) {
                  members.add(stored.spec());
                }
              }
              return members;
            });
  }

  /** Starts to serve heartbeats, and tells every member of this term. */
  public void start() {
    publishHealth();
    term.serve(AgentProtocol.HEARTBEAT, this::handleHeartbeat);
    term.getLoop().repeatMillis(TICK_MILLIS, this::runTick);
    Network network = term.getContext().getNetwork();
    Announcement announcement = new Announcement(term.getEpoch());
    for (String nodeId : nodes.keySet()) {
      network.call(
          nodeId, AgentProtocol.ANNOUNCE, announcement, Timeouts.NODE_DOWN_MILLIS, term.getLoop());
    }
  }

  /**
   * Runs {@code command} once no change of a member is uncommitted, since its checks read only the
   * committed members.
   */
  public <T> CompletableFuture<T> runCommand(
      CommandGuard guard, Supplier<CompletableFuture<T>> command) {
    if (!changingIds.isEmpty()) {
      return lastCommit.thenComposeAsync(_ -> runCommand(guard, command), term.getLoop());
    }
    guard.checkConditions(term);
    return command.get();
  }

  /**
   * Throws {@code UNAVAILABLE} if a node sends heartbeats but is down, so that its data is unknown.
   */
  public void requireRunningNodesUp() {
    for (NodeState node : nodes.values()) {
      if (node.hasHeartbeats() && !node.isUp()) {
        throw ServiceException.unavailable(
            "node %s runs and may hold the data, but its link is congested or one-way; repair that, or stop the node"
                .formatted(node.spec.id()));
      }
    }
  }

  public CompletableFuture<?> setDraining(String nodeId, boolean draining) {
    NodeState node = getRemovableNode(nodeId);
    return commitMember(
        new StoredMember(node.spec, draining, false, node.hasStarted),
        () -> node.draining = draining);
  }

  /** Permanently removes a drained node. Fails with {@code CONFLICT} while it is required. */
  public CompletableFuture<?> removeNode(String nodeId) {
    if (removedIds.contains(nodeId)) {
      return CompletableFuture.completedFuture(null);
    }
    NodeState node = getRemovableNode(nodeId);
    if (!node.draining) {
      throw new ServiceException(ErrorCode.CONFLICT, "node " + nodeId + " must be drained first");
    }
    if (node.spec.hasRole(Role.TRAINER)
        && nodes.values().stream()
            .noneMatch(other -> !other.draining && other.spec.hasRole(Role.TRAINER))) {
      throw new ServiceException(
          ErrorCode.CONFLICT, "node " + nodeId + " is the last trainer; add another first");
    }
    if (node.drainingMillis < DRAIN_NOTICE_MILLIS
        || nodes.values().stream().anyMatch(other -> other.isUp() && !other.hasReported())
        || computeHealth().requiredNodeIds().contains(nodeId)) {
      throw new ServiceException(
          ErrorCode.CONFLICT, "node " + nodeId + " has not handed over its work and data yet");
    }
    return commitMember(
        new StoredMember(node.spec, true, true, node.hasStarted),
        () -> {
          nodes.remove(nodeId);
          removedIds.add(nodeId);
          term.getAgreedClock().removeNode(nodeId);
        });
  }

  /**
   * Gives a node's id to another machine, unless an earlier call has done so, and returns every
   * node that was ever replaced.
   *
   * @param basePort null keeps the node's ports
   * @param generation that of the machine to retire, if the caller names it
   */
  public CompletableFuture<List<NodeSpec>> replaceNode(
      String nodeId, String host, @Nullable Integer basePort, @Nullable Integer generation) {
    NodeState node = getNode(nodeId);
    NodeSpec replacement =
        node.spec.createReplacement(
            host, Objects.requireNonNullElse(basePort, node.spec.basePort()));
    if (isRepetition(node, replacement, generation)) {
      return CompletableFuture.completedFuture(listReplacedNodes());
    }
    List<NodeState> others =
        nodes.values().stream().filter(other -> !other.spec.id().equals(nodeId)).toList();
    for (NodeState other : others) {
      if (other.spec.sharesPortWith(replacement)) {
        throw ServiceException.invalid(
            "base_port must differ by at least %d from that of node %s, %s"
                .formatted(
                    NodeSpec.PORT_COUNT,
                    other.spec.id(),
                    other.spec.formatAddress(other.spec.basePort())));
      }
    }
    List<NodeState> otherCoordinators =
        others.stream().filter(other -> other.spec.hasRole(Role.COORDINATOR)).toList();
    if (node.spec.hasRole(Role.COORDINATOR)
        && 2 * otherCoordinators.stream().filter(NodeState::hasReported).count()
            <= otherCoordinators.size() + 1) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "node "
              + nodeId
              + " cannot be replaced until a majority of the coordinators is up without it");
    }
    long underReplicatedCount = computeHealth().underReplicatedCount();
    if (node.isUp() && underReplicatedCount > 0) {
      throw new ServiceException(
          ErrorCode.CONFLICT,
          "node %s is up and under_replicated_count is %d, so its disk may be needed; wait for 0"
              .formatted(nodeId, underReplicatedCount));
    }
    return commitReplacement(node, replacement).thenApply(_ -> listReplacedNodes());
  }

  /**
   * Once the machine at an address has started, only {@code generation} tells a repetition from a
   * further replacement at that address. Throws if the call is neither.
   */
  private static boolean isRepetition(
      NodeState node, NodeSpec replacement, @Nullable Integer generation) {
    NodeSpec spec = node.spec;
    boolean hasAddress =
        spec.generation() > 0
            && spec.host().equals(replacement.host())
            && spec.basePort() == replacement.basePort();
    if (generation == null) {
      if (hasAddress && node.hasStarted) {
        throw ServiceException.invalid(
            "node %s has already been replaced at this address, and nothing was changed; to retire that machine too, pass generation %d (--generation %2$d)"
                .formatted(spec.id(), spec.generation()));
      }
      return hasAddress;
    }
    boolean isRepeated = hasAddress && generation == spec.generation() - 1;
    if (!isRepeated && generation != spec.generation()) {
      throw ServiceException.invalid(
          "generation is %d, but that of node %s is %d"
              .formatted(generation, spec.id(), spec.generation()));
    }
    return isRepeated;
  }

  private List<NodeSpec> listReplacedNodes() {
    return nodes.values().stream()
        .map(node -> node.spec)
        .filter(spec -> spec.generation() > 0)
        .toList();
  }

  private CompletableFuture<?> commitReplacement(NodeState node, NodeSpec replacement) {
    return commitNewMachine(
        new StoredMember(replacement, node.draining, false, false),
        () -> {
          term.getContext().getNetwork().addNode(replacement);
          term.getAgreedClock().removeNode(replacement.id());
          nodes.put(
              replacement.id(),
              new NodeState(replacement, node.draining, node.toMember().incarnation(), 0));
        });
  }

  /**
   * Completes when every member that is up or may hold a lease has what was published so far, or
   * after a timeout that outlasts a lease.
   */
  public CompletableFuture<?> awaitDelivery() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    checkDelivery(term.getPublisher().getVersion(), DELIVERY_TIMEOUT_MILLIS, result);
    return result;
  }

  private void checkDelivery(
      Version version, long remainingMillis, CompletableFuture<Void> result) {
    if (remainingMillis <= 0
        || nodes.values().stream()
            .allMatch(node -> !(node.isUp() || node.mayHoldLease()) || node.hasApplied(version))) {
      result.complete(null);
    } else {
      term.getLoop()
          .scheduleMillis(
              DELIVERY_CHECK_MILLIS,
              () -> checkDelivery(version, remainingMillis - DELIVERY_CHECK_MILLIS, result));
    }
  }

  private void restoreMember(StoredMember stored, Membership lastKnown) {
    String nodeId = stored.spec().id();
    if (stored.removed()) {
      nodes.remove(nodeId);
      removedIds.add(nodeId);
      return;
    }
    Membership.Member last =
        lastKnown.findMember(nodeId).orElse(new Membership.Member(stored.spec(), true, false, 0));
    NodeState node =
        new NodeState(
            stored.spec(), stored.draining(), last.incarnation(), chooseAllowanceMillis(last));
    node.hasStarted = stored.hasStarted();
    nodes.put(nodeId, node);
    if (!term.getContext().getCluster().initialNodes().contains(stored.spec())) {
      term.getContext().getNetwork().addNode(stored.spec());
    }
  }

  /** Returns how long {@code member} counts as up in this term without a heartbeat. */
  private long chooseAllowanceMillis(Membership.Member member) {
    String nodeId = member.spec().id();
    if (nodeId.equals(term.getContext().getSelf().id())) {
      return Timeouts.NODE_DOWN_MILLIS;
    } else if (!member.up()) {
      return 0;
    } else if (member.incarnation() == 0) {
      return FIRST_START_DOWN_MILLIS;
    }
    return term.getElectionResult().silentPeerIds().contains(nodeId)
        ? SILENT_PEER_DOWN_MILLIS
        : Timeouts.NODE_DOWN_MILLIS;
  }

  private CompletableFuture<Update> handleHeartbeat(String senderId, Heartbeat heartbeat) {
    if (heartbeat.version().epoch() > term.getEpoch()) {
      ServiceException cause =
          ServiceException.unavailable("term " + heartbeat.version().epoch() + " has begun");
      term.end(cause);
      throw cause;
    }
    NodeState node = nodes.get(senderId);
    if (node == null) {
      return admitNode(heartbeat.spec())
          .thenCompose(ignored -> handleHeartbeat(senderId, heartbeat));
    }
    // The metadata of a recovered copy may predate a replacement that the identities have.
    if (heartbeat.spec().generation() > node.spec.generation()) {
      return commitReplacement(node, heartbeat.spec())
          .thenCompose(_ -> handleHeartbeat(senderId, heartbeat));
    }
    if (!node.spec.equals(heartbeat.spec())) {
      throw new ServiceException(
          ErrorCode.CONFLICT, "node id " + senderId + " already belongs to " + node.spec);
    }
    if (node.spec.generation() > 0 && !node.hasStarted && !changingIds.contains(senderId)) {
      var _ =
          commitMember(
              new StoredMember(node.spec, node.draining, false, true),
              () -> node.hasStarted = true);
    }
    if (node.acceptHeartbeat(heartbeat) && node.isUp()) {
      term.getAgreedClock().addSample(node.spec, heartbeat.wallMillis());
    }
    return term.getPublisher().awaitUpdate(senderId, heartbeat);
  }

  private CompletableFuture<?> admitNode(NodeSpec spec) {
    if (removedIds.contains(spec.id())) {
      throw new ServiceException(
          ErrorCode.FORBIDDEN, "node " + spec.id() + " was removed; a new node needs a new id");
    }
    if (spec.hasRole(Role.COORDINATOR)) {
      throw ServiceException.invalid(
          "node "
              + spec.id()
              + " cannot join with the role coordinator; init fixes the coordinators");
    }
    return commitNewMachine(
        new StoredMember(spec, false, false, false),
        () -> {
          term.getContext().getNetwork().addNode(spec);
          nodes.put(spec.id(), new NodeState(spec, false, 0, Timeouts.NODE_DOWN_MILLIS));
        });
  }

  private NodeState getNode(String nodeId) {
    NodeState node = nodes.get(nodeId);
    if (node == null) {
      throw new ServiceException(ErrorCode.NOT_FOUND, "node " + nodeId + " is not a member");
    }
    return node;
  }

  private NodeState getRemovableNode(String nodeId) {
    NodeState node = getNode(nodeId);
    if (node.spec.hasRole(Role.COORDINATOR)) {
      throw ServiceException.invalid(
          "node "
              + nodeId
              + " is a coordinator, which cannot be drained or removed; `labeljoin nodes replace` moves it to another machine");
    }
    return node;
  }

  private CompletableFuture<?> commitNewMachine(StoredMember member, Runnable applyChange) {
    if (!changingIds.contains(member.spec().id())) {
      newScorers.addNode(member.spec());
    }
    return commitMember(member, applyChange);
  }

  private CompletableFuture<?> commitMember(StoredMember member, Runnable applyChange) {
    String nodeId = member.spec().id();
    if (!changingIds.add(nodeId)) {
      throw ServiceException.unavailable("another change of node " + nodeId + " is in progress");
    }
    String key = KEY_PREFIX + HexFormat.of().formatHex(nodeId.getBytes(StandardCharsets.UTF_8));
    lastCommit =
        term.write(Map.of(key, ENVELOPE.encode(member)), Set.of())
            .thenRun(
                () -> {
                  LOG.info("committed {}", member);
                  changingIds.remove(nodeId);
                  applyChange.run();
                  publishMembership();
                  publishHealth();
                });
    return lastCommit;
  }

  /** A heartbeat shows only that the node can open a connection. */
  private void checkMember(NodeState node) {
    long referenceMillis =
        referenceSyncMillisByZone.computeIfAbsent(
            node.spec.zone(), this::computeReferenceSyncMillis);
    term.getLoop()
        .onComplete(
            term.getContext()
                .getNetwork()
                .call(
                    node.spec.id(),
                    MemberCheck.CHECK,
                    new MemberCheck.Request(referenceMillis),
                    Timeouts.ONE_WAY_DOWN_MILLIS,
                    term.getLoop()),
            node::acceptCheckReply,
            _ -> {});
  }

  /**
   * Returns the median duration of the slowest syncs of the coordinators and joiners outside {@code
   * zone}. There is none while one of them is down or slow: one zone at most may give up its roles.
   */
  private long computeReferenceSyncMillis(String zone) {
    List<Long> durations = new ArrayList<>();
    for (NodeState node : nodes.values()) {
      if (!node.spec.zone().equals(zone)
          && (node.spec.hasRole(Role.COORDINATOR) || node.spec.hasRole(Role.JOINER))) {
        MemberCheck.SyncTimes times = node.syncTimes;
        if (!node.isUp()
            || times == null
            || times.fastestMillis() >= MemberCheck.SLOW_SYNC_MILLIS) {
          return MemberCheck.NO_REFERENCE;
        }
        durations.add(times.slowestMillis());
      }
    }
    Collections.sort(durations);
    return durations.isEmpty() ? MemberCheck.NO_REFERENCE : durations.get(durations.size() / 2);
  }

  private void runTick() {
    referenceSyncMillisByZone.clear();
    for (NodeState node : nodes.values()) {
      if (node.startCheckIfDue()) {
        checkMember(node);
      }
      boolean wasUp = node.isUp();
      node.advanceTime(TICK_MILLIS);
      if (wasUp && !node.isUp()) {
        LOG.info("node {} is down", node.spec.id());
        term.getAgreedClock().removeNode(node.spec.id());
      }
    }
    if (changingIds.isEmpty()) {
      newScorers.removeKnownScorers(nodes.values());
    }
    if (++tickCount % (1 + nodes.size() / MEMBERS_PER_PUBLICATION_TICK) == 0) {
      publishMembership();
      publishHealth();
    }
  }

  private void publishMembership() {
    Membership membership =
        new Membership(
            nodes.values().stream().map(NodeState::toMember).toList(), newScorers.getIds());
    if (!membership.equals(publishedMembership)) {
      publishedMembership = membership;
      term.publish(StateKeys.MEMBERSHIP, membership);
      term.publish(
          StateKeys.REMOVED_NODES, new RemovedNodes(removedIds.stream().sorted().toList()));
    }
  }

  private void publishHealth() {
    term.publish(StateKeys.HEALTH, computeHealth());
  }

  private Health computeHealth() {
    List<Health> reports = new ArrayList<>();
    reports.add(term.getModuleHealth());
    nodes.values().forEach(node -> reports.add(node.getHealth()));
    return HealthReports.computeSum(reports);
  }
}
