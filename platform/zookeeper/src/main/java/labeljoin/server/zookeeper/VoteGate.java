package labeljoin.server.zookeeper;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.agent.Broadcast;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.MetadataHistory;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.RetryPolicy;
import org.apache.zookeeper.server.util.ZxidUtils;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a server that may have come back on an older disk from forming a quorum that lacks
 * committed transactions.
 *
 * <p>{@link DiskVerifier} lists what each state of a disk requires. The check applies to the
 * election's winner, and not to "some peer", because the peer that holds the zxid could die between
 * the check and the vote.
 *
 * <p>Its methods block, and are called on the server's thread.
 */
final class VoteGate {
  private static final long CALL_TIMEOUT_MILLIS = 500;
  private static final long LEADER_TIMEOUT_MILLIS = 2000;

  /** Twice what the three broadcasts of {@link #findRefusalReason} take beside a silent node. */
  private static final long LEADER_GATE_TIMEOUT_MILLIS = 6 * CALL_TIMEOUT_MILLIS;

  /** How long a start waits for an absent coordinator, with and without a majority of the nodes. */
  private static final long MIN_WAIT_MILLIS = 3000;

  private static final long MAX_WAIT_MILLIS = 10_000;

  /**
   * A server's state.
   *
   * @param zxid how far its history reaches; negative if it has lost its database
   * @param digestUnconfirmed whether a recent transaction did not match the digest of its leader
   * @param history that of its database
   * @param gatePending whether it must still pass {@link #findRefusalReason} before it leads
   * @param current whether its database is known to hold all that it has acknowledged
   */
  record ServerStatus(
      long zxid,
      boolean serving,
      boolean digestUnconfirmed,
      MetadataHistory history,
      boolean gatePending,
      boolean current) {
    /** That of a server which is stopped until a quorum can refill its damaged database. */
    static final ServerStatus DAMAGED =
        new ServerStatus(-1, false, false, MetadataHistory.NONE, false, false);
  }

  static final Endpoint<Empty, ServerStatus> STATUS =
      new Endpoint<>(
          "zookeeper.status", 1, Empty.class, ServerStatus.class, Endpoint.TrafficClass.CONTROL);

  private final NodeContext context;
  private final ClusterState state;
  private final DiskVerifier disk;
  private final EventLoop loop;
  private final List<String> coordinatorIds;
  private long actedZxid;

  VoteGate(NodeContext context, ClusterState state, DiskVerifier disk, EventLoop loop) {
    this.disk = disk;
    this.context = context;
    this.state = state;
    this.loop = loop;
    coordinatorIds =
        context.getCluster().getInitialNodes(Role.COORDINATOR).stream().map(NodeSpec::id).toList();
  }

  /** Waits for the nodes that may know a higher zxid, which after a power loss are starting too. */
  void awaitNodes() throws InterruptedException {
    long startMillis = context.getClock().getMonotonicMillis();
    while (true) {
      Map<String, ServerStatus> servers = callNodes(coordinatorIds, STATUS);
      long waitedMillis = context.getClock().getMonotonicMillis() - startMillis;
      if (servers.size() == coordinatorIds.size()
          || hasMajority(servers, ServerStatus::serving)
          || waitedMillis >= MAX_WAIT_MILLIS
          || (waitedMillis >= MIN_WAIT_MILLIS
              && probeMembers() * 2 > state.getMembership().members().size())) {
        return;
      }
      Thread.sleep(RetryPolicy.CALL.firstDelayMillis());
    }
  }

  /** Returns whether a quorum serves. Call it while this node's server is stopped. */
  boolean isQuorumServing() throws InterruptedException {
    return hasMajority(callNodes(coordinatorIds, STATUS), ServerStatus::serving);
  }

  /** Returns whether a majority serves, and agrees on the content at {@code minZxid} or later. */
  boolean canQuorumRefill(long minZxid) throws InterruptedException {
    return hasMajority(
        callNodes(coordinatorIds, STATUS),
        server -> server.serving() && !server.digestUnconfirmed() && server.zxid() >= minZxid);
  }

  /** Returns whether {@code leaderId} and a majority serve in epochs below {@code epoch}. */
  boolean isServingBeforeEpoch(String leaderId, long epoch) throws InterruptedException {
    Map<String, ServerStatus> servers = callNodes(coordinatorIds, STATUS);
    Predicate<ServerStatus> servesBefore =
        server -> server.serving() && ZxidUtils.getEpochFromZxid(server.zxid()) < epoch;
    ServerStatus leader = servers.get(leaderId);
    return leader != null && servesBefore.test(leader) && hasMajority(servers, servesBefore);
  }

  boolean isServerRunning(String nodeId) throws InterruptedException {
    return hasDatabase(callNodes(List.of(nodeId), STATUS).get(nodeId));
  }

  private static boolean hasDatabase(@Nullable ServerStatus server) {
    return server != null && server.zxid() >= 0;
  }

  /**
   * One server's status proves nothing: a leader still serves just after its followers have left.
   */
  private boolean hasMajority(
      Map<String, ServerStatus> servers, Predicate<ServerStatus> condition) {
    return 2 * servers.values().stream().filter(condition).count() > coordinatorIds.size();
  }

  /**
   * Returns why following {@code leaderId} could overwrite committed transactions, or null. It
   * applies to every election: a quorum may have formed from older disks while this server was cut
   * off. Once that quorum has a controller, its nodes refuse this node's connections.
   */
  @Nullable ServerWait findForkReason(String leaderId) throws InterruptedException {
    MetadataHistory known = state.get(StateKeys.METADATA_HISTORY);
    ServerStatus leader = awaitLeaderGate(leaderId);
    if (leader == null || !hasDatabase(leader)) {
      return describeSilentLeader(leaderId);
    }
    if (known != null && known.conflictsWith(leader.history())) {
      return new ServerWait(
          "the elected coordinator " + leaderId + " has another branch of the metadata history");
    }
    return known == null || leader.history().commitCount() >= known.commitCount()
        ? null
        : new ServerWait(
            "the elected coordinator %s has %d metadata commits; a coordinator with %d must come back"
                .formatted(leaderId, leader.history().commitCount(), known.commitCount()));
  }

  /**
   * Returns the status of {@code leaderId} once it has passed its own gate or that has timed out,
   * or null if it does not answer. It opens its quorum port only then, and ZooKeeper gives up on a
   * closed port after 400 ms.
   */
  private @Nullable ServerStatus awaitLeaderGate(String leaderId) throws InterruptedException {
    long deadlineMillis = context.getClock().getMonotonicMillis() + LEADER_GATE_TIMEOUT_MILLIS;
    while (true) {
      ServerStatus leader =
          callNodes(List.of(leaderId), STATUS, LEADER_TIMEOUT_MILLIS).get(leaderId);
      if (leader == null
          || !leader.gatePending()
          || context.getClock().getMonotonicMillis() >= deadlineMillis) {
        return leader;
      }
      Thread.sleep(RetryPolicy.CALL.firstDelayMillis());
    }
  }

  /** Returns why this server must not accept {@code leaderId} as leader, or null if it may. */
  @Nullable ServerWait findRefusalReason(String leaderId) throws InterruptedException {
    Map<String, ServerStatus> servers = callNodes(coordinatorIds, STATUS);
    ServerStatus leader = servers.get(leaderId);
    if (leader != null && leader.serving() && hasMajority(servers, ServerStatus::serving)) {
      return null;
    }
    probeMembers();
    servers = callNodes(coordinatorIds, STATUS);
    leader = servers.get(leaderId);
    if (leader == null || !hasDatabase(leader)) {
      return describeSilentLeader(leaderId);
    }
    if (leader.serving() && hasMajority(servers, ServerStatus::serving)) {
      return null;
    }
    long leaderZxid = leader.zxid();
    long requiredZxid = Math.max(actedZxid, disk.getStoredZxid());
    // A transaction that only other servers have was committed only if a disk has gone back.
    if (!disk.isUnverified() || context.isCopy()) {
      requiredZxid =
          servers.values().stream().mapToLong(ServerStatus::zxid).reduce(requiredZxid, Math::max);
    }
    return leaderZxid >= requiredZxid
        ? findUnverifiedReason(servers, leaderZxid)
        : new ServerWait(
            "the elected coordinator %s has zxid 0x%x; a coordinator with zxid 0x%x must come back"
                .formatted(leaderId, leaderZxid, requiredZxid));
  }

  private static ServerWait describeSilentLeader(String leaderId) {
    return new ServerWait("the elected coordinator " + leaderId + " does not answer");
  }

  /**
   * Returns why a server that is absent or has not voted may hold a commit that the leader lacks,
   * or null.
   */
  private @Nullable ServerWait findUnverifiedReason(
      Map<String, ServerStatus> servers, long leaderZxid) {
    boolean hasCurrentMajority = hasMajority(servers, ServerStatus::current);
    List<String> awaitedIds =
        coordinatorIds.stream()
            .filter(
                nodeId ->
                    servers.containsKey(nodeId)
                        ? servers.get(nodeId).zxid() > leaderZxid
                        : !hasCurrentMajority)
            .toList();
    return !disk.isUnverified()
            || state.get(StateKeys.DISK_CONFIRMED) != null
            || awaitedIds.isEmpty()
        ? null
        : new ServerWait(
            WaitReason.Code.COORDINATOR_DISK_UNVERIFIED, String.join(" and ", awaitedIds));
  }

  /** Raises {@link #actedZxid} by what the members know, and returns how many of them answered. */
  private int probeMembers() throws InterruptedException {
    List<String> nodeIds =
        state.getMembership().members().stream().map(member -> member.spec().id()).toList();
    Map<String, AgentProtocol.Probe> probes = callNodes(nodeIds, AgentProtocol.PROBE);
    probes.values().forEach(probe -> actedZxid = Math.max(actedZxid, probe.metadataPosition()));
    return probes.size();
  }

  private <R> Map<String, R> callNodes(List<String> nodeIds, Endpoint<Empty, R> endpoint)
      throws InterruptedException {
    return callNodes(nodeIds, endpoint, CALL_TIMEOUT_MILLIS);
  }

  private <R> Map<String, R> callNodes(
      List<String> nodeIds, Endpoint<Empty, R> endpoint, long timeoutMillis)
      throws InterruptedException {
    try {
      return Broadcast.callNodes(context, nodeIds, endpoint, timeoutMillis, loop).get();
    } catch (ExecutionException e) {
      throw new IllegalStateException("a broadcast of " + endpoint.name() + " failed", e);
    }
  }
}
