package labeljoin.log.replica;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.log.PeerViewReader;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.LogProtocol.RelayReply;
import labeljoin.log.protocol.LogProtocol.RelayRequest;
import org.jspecify.annotations.Nullable;

/**
 * Enforces that <b>a replica acknowledges in a group only if it cannot have forgotten that group's
 * seal</b>. Barriers skip a group that two members have sealed. If one of them lost that state, it
 * could form a quorum with the third, whose appends no cut would wait for. Use it on the log's
 * loop.
 *
 * <p>Any one of these shows that the replica's groups have the seal, if there is one:
 *
 * <ol>
 *   <li>A controller has polled this process with groups that are no newer.
 *   <li>That held, or the group was verified, earlier since the machine has booted, and the groups
 *       are as new as the runtime store requires. So a restart on a current disk waits for nothing.
 *   <li>Both other members have answered this process. One of them has sealed the group too.
 *   <li>A coordinator has answered this process, and nothing shows that the disk has lost data. One
 *       of this zone must know that it has not gone back with this machine. No barrier relies on
 *       only two seals until every coordinator has stored them. So a rebooted machine scores while
 *       another zone is away and no controller can be elected.
 * </ol>
 *
 * <p>Another member may relay an answer, which is then as fresh as a direct one. An answer counts
 * only once this node knows of every replaced machine that its sender knows of.
 */
final class SealGuard {
  /** A request for the view of {@code nodeId}. {@code relayId} is null for a direct one. */
  private record Route(String nodeId, @Nullable String relayId) {}

  private static final long RELAY_TIMEOUT_MILLIS = 2 * Timeouts.NODE_DOWN_MILLIS;

  private final NodeContext context;
  private final ClusterState clusterState;
  private final EventLoop loop;
  private final PeerViewReader viewReader;
  private final StreamCatalog catalog;
  private final RecoveryTracker recovery;
  private final RollbackDetector rollbackDetector;
  private final List<String> coordinatorIds;
  private final List<String> remoteCoordinatorIds;

  /** By node id, the generation whose view this process has adopted. */
  private final Map<String, Integer> answeredGenerations = new HashMap<>();

  /** The nodes whose replica's groups this process has adopted through a peer. */
  private final Set<String> relayedReplicaIds = new HashSet<>();

  private final Set<Route> pendingRoutes = new HashSet<>();
  private final Predicate<String> hasReplicaAnswered;
  private final Consumer<ReplicaGroups> adoptGroups;
  private boolean hasCoordinatorAnswered;
  private long polledGroupsVersion = Long.MAX_VALUE;
  private boolean knowsAllSeals;

  /**
   * Creates the guard.
   *
   * @param hasReplicaAnswered whether this process has adopted the groups of that node's replica,
   *     which may be newer than those of its agent
   */
  SealGuard(
      NodeContext context,
      ClusterState clusterState,
      EventLoop loop,
      PeerViewReader viewReader,
      StreamCatalog catalog,
      RecoveryTracker recovery,
      RollbackDetector rollbackDetector,
      Predicate<String> hasReplicaAnswered,
      Consumer<ReplicaGroups> adoptGroups) {
    this.context = context;
    this.clusterState = clusterState;
    this.loop = loop;
    this.viewReader = viewReader;
    this.catalog = catalog;
    this.recovery = recovery;
    this.rollbackDetector = rollbackDetector;
    this.hasReplicaAnswered = hasReplicaAnswered;
    this.adoptGroups = adoptGroups;
    coordinatorIds =
        context.getCluster().getInitialNodes(Role.COORDINATOR).stream()
            .map(NodeSpec::id)
            .filter(nodeId -> !nodeId.equals(context.getSelf().id()))
            .toList();
    remoteCoordinatorIds =
        context.getCluster().getInitialNodes(Role.COORDINATOR).stream()
            .filter(node -> !node.zone().equals(context.getSelf().zone()))
            .map(NodeSpec::id)
            .toList();
    updateState();
  }

  /** Returns whether the replica's groups show {@code groupId} as sealed if it has sealed it. */
  boolean knowsSeal(long groupId) {
    if (knowsAllSeals || (recovery.isVerified(groupId) && hasRequiredGroups())) {
      return true;
    }
    Group group = catalog.getGroups().findGroup(groupId);
    return group != null
        && (listOtherMembers(group).stream().allMatch(this::hasMemberAnswered)
            || (hasCoordinatorAnswered && recovery.isTrusted(groupId)));
  }

  /** Returns whether {@link #knowsSeal} holds for each group of this member that writers use. */
  boolean knowsOwnSeals() {
    return knowsAllSeals
        || listBlockedGroups().stream()
            .allMatch(group -> group.state() == ReplicaGroups.State.FORMING);
  }

  /**
   * Call it before a poll's reply is sent.
   *
   * @param reportedVersion the version of the groups whose seals the reply has
   */
  void recordPoll(long requestVersion, long reportedVersion) {
    polledGroupsVersion = requestVersion;
    rollbackDetector.raiseGroupsVersion(reportedVersion);
    updateState();
  }

  /** Call it when the groups change. */
  void updateState() {
    if (knowsAllSeals) {
      return;
    }
    long version = catalog.getGroups().version();
    if (version >= polledGroupsVersion && clusterState.isCurrent()) {
      rollbackDetector.confirmGroupsVersion(version);
    }
    knowsAllSeals = rollbackDetector.areGroupsConfirmed() && hasRequiredGroups();
  }

  /** Asks the nodes whose answer could let this replica acknowledge. Call it periodically. */
  void sendDueRequests() {
    updateState();
    if (knowsAllSeals) {
      return;
    }
    for (Group group : listBlockedGroups()) {
      List<String> memberIds = listOtherMembers(group);
      Set<String> nodeIds = new TreeSet<>(hasCoordinatorAnswered ? List.of() : coordinatorIds);
      memberIds.stream().filter(id -> !hasMemberAnswered(id)).forEach(nodeIds::add);
      for (String nodeId : nodeIds) {
        requestView(new Route(nodeId, null), /* isMember= */ false);
        if (clusterState.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1) {
          memberIds.stream()
              .filter(relayId -> !relayId.equals(nodeId) && hasAnswered(relayId))
              .forEach(
                  relayId -> requestView(new Route(nodeId, relayId), memberIds.contains(nodeId)));
        }
      }
    }
  }

  /** Returns what this replica waits for, if no controller can report that. */
  List<WaitReason> listWaitReasons() {
    if (knowsAllSeals || !clusterState.isControllerDown()) {
      return List.of();
    }
    String selfId = context.getSelf().id();
    return listBlockedGroups().stream()
        .filter(group -> recovery.isUnverified(group.id()))
        .map(
            group ->
                WaitReason.Code.LOG_DISK_UNVERIFIED.createReason(
                    selfId,
                    group.id(),
                    selfId + " reaches no coordinator, and takes no scores or labels either"))
        .toList();
  }

  private void requestView(Route route, boolean isMember) {
    if (!pendingRoutes.add(route)) {
      return;
    }
    RelayRequest request =
        new RelayRequest(route.nodeId(), getGeneration(route.nodeId()), isMember);
    String relayId = route.relayId();
    loop.onComplete(
        relayId == null
            ? viewReader
                .readView(route.nodeId(), loop)
                .thenApply(view -> new RelayReply(view, null))
            : context
                .getNetwork()
                .call(relayId, LogProtocol.RELAY_VIEW, request, RELAY_TIMEOUT_MILLIS, loop),
        reply -> {
          pendingRoutes.remove(route);
          handleReply(request, reply);
        },
        _ -> pendingRoutes.remove(route));
  }

  private void handleReply(RelayRequest request, RelayReply reply) {
    String nodeId = request.nodeId();
    PeerViewReader.View view = reply.view();
    Stream.of(view.groups(), reply.replicaGroups()).filter(Objects::nonNull).forEach(adoptGroups);
    if (view.members().stream()
        .allMatch(member -> member.generation() <= getGeneration(member.id()))) {
      answeredGenerations.put(nodeId, request.generation());
      if (reply.replicaGroups() != null) {
        relayedReplicaIds.add(nodeId);
      }
      hasCoordinatorAnswered |=
          view.groups() != null
              && coordinatorIds.contains(nodeId)
              && (view.groupsConfirmed() || remoteCoordinatorIds.contains(nodeId));
    }
  }

  private List<Group> listBlockedGroups() {
    return catalog.getGroups().groups().stream()
        .filter(
            group ->
                group.nodeIds().contains(context.getSelf().id())
                    && !group.state().isSealed()
                    && !knowsSeal(group.id()))
        .toList();
  }

  private List<String> listOtherMembers(Group group) {
    return group.nodeIds().stream().filter(id -> !id.equals(context.getSelf().id())).toList();
  }

  private boolean hasMemberAnswered(String nodeId) {
    return hasAnswered(nodeId)
        && (hasReplicaAnswered.test(nodeId) || relayedReplicaIds.contains(nodeId));
  }

  private boolean hasAnswered(String nodeId) {
    return answeredGenerations.getOrDefault(nodeId, -1) == getGeneration(nodeId);
  }

  private boolean hasRequiredGroups() {
    return catalog.getGroups().version() >= rollbackDetector.getGroupsVersion();
  }

  private int getGeneration(String nodeId) {
    return context.getNetwork().getGeneration(nodeId);
  }
}
