package labeljoin.log;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.log.LogReader;
import labeljoin.core.log.LogWriter;
import labeljoin.core.log.PeerViewReader;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.Segment;
import labeljoin.core.runtime.EventLoop;
import labeljoin.testkit.FakeClusterState;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;

/**
 * Scorers that run the log, a controller that runs the collector, and a join that reads every cut.
 */
final class LogCluster {
  static final String CONTROLLER_ID = "controller";
  private static final long TICK_MILLIS = 20;
  private static final long DOWN_AFTER_MILLIS = 1500;
  private static final int READ_BYTES = 8 << 10;

  /** A running scorer process. */
  private record Scorer(SimulatedProcess process, FakeClusterState state, LogNode log) {}

  final Simulator simulator;
  final History history;
  final TreeMap<String, byte[]> metadata = new TreeMap<>();
  final FakeClusterState published = new FakeClusterState();
  final Set<String> drainingIds = new TreeSet<>();

  /** The scorers that the controller's state entries do not reach. */
  final Set<String> uninformedIds = new TreeSet<>();

  /** Whether a coordinator has not stored the newest groups. */
  boolean coordinatorLags;

  /** Applies to the scorers that start afterwards. */
  int protocolVersion = ProtocolVersions.RELEASE_0_4_1;

  boolean joinPaused;
  boolean checkpointsPaused;
  private final TreeMap<String, NodeSpec> members = new TreeMap<>();
  private final Map<String, Scorer> scorers = new HashMap<>();
  private final Map<String, Long> lastHeartbeatMillis = new HashMap<>();
  private final Map<String, Long> startCounts = new HashMap<>();
  private final Map<String, Long> heardStartCounts = new HashMap<>();
  private FakeController controller;
  private int segmentIndex;
  private long segmentReadBytes;
  private int failedReadCount;
  private long readNumber;
  private long readDeadlineMillis;

  /** A scorer's zone is the first letter of its id. */
  LogCluster(long seed, String... scorerIds) {
    this(seed, List.of(Role.SCORER), scorerIds);
  }

  /** {@code scorerRoles} select the scorers' disk budget. Only the log runs on them. */
  LogCluster(long seed, List<Role> scorerRoles, String... scorerIds) {
    List<NodeSpec> nodes =
        new ArrayList<>(Stream.of(scorerIds).map(id -> createScorerSpec(id, scorerRoles)).toList());
    nodes.forEach(node -> members.put(node.id(), node));
    nodes.add(new NodeSpec(CONTROLLER_ID, "a", List.of(Role.COORDINATOR), "127.0.0.1", 7000));
    ClusterSpec template = TestClusters.createSpec(3);
    simulator =
        new Simulator(
            seed,
            new ClusterSpec("test", 1, template.clockAnchorWallMillis(), template.config(), nodes));
    history = new History(simulator);
    runTick();
  }

  /** Returns a cluster whose scorers and controller are running and healthy. */
  static LogCluster startHealthy(long seed, String... scorerIds) {
    LogCluster cluster = new LogCluster(seed, scorerIds);
    cluster.startScorers();
    cluster.startController();
    cluster.waitUntilHealthy();
    return cluster;
  }

  private static NodeSpec createScorerSpec(String nodeId, List<Role> roles) {
    return new NodeSpec(nodeId, nodeId.substring(0, 1), roles, "127.0.0.1", 7000);
  }

  List<String> getScorerIds() {
    return List.copyOf(members.keySet());
  }

  SimulatedMachine getMachine(String nodeId) {
    return simulator.getMachine(nodeId);
  }

  SimulatedDisk getDisk(String nodeId) {
    return getMachine(nodeId).getDisk();
  }

  LogWriter getWriter(String nodeId) {
    return scorers.get(nodeId).log().getWriter();
  }

  LogReader getReader(String nodeId) {
    return scorers.get(nodeId).log().getReader();
  }

  double getMetric(String nodeId, String name) {
    return scorers.get(nodeId).process().getMetrics().getValue(name);
  }

  Health getLocalHealth(String nodeId) {
    return scorers.get(nodeId).state().getHealth();
  }

  FakeController getController() {
    return controller;
  }

  List<ReplicaGroups.Group> getGroups() {
    return published.get(StateKeys.REPLICA_GROUPS).groups();
  }

  List<String> listWalPaths(String nodeId) {
    return getDisk(nodeId).listPaths().stream().filter(path -> path.endsWith(".wal")).toList();
  }

  void startScorers() {
    members.keySet().forEach(this::startScorer);
  }

  void startScorer(String nodeId) {
    getDisk(nodeId).cancelInterrupt();
    SimulatedProcess process = getMachine(nodeId).start();
    FakeClusterState state = new FakeClusterState();
    state.setValue(StateKeys.SCHEMA, process.getCluster().config().initialSchema());
    state.setValue(StateKeys.PROTOCOL_VERSION, protocolVersion);
    startCounts.merge(nodeId, 1L, Long::sum);
    scorers.put(
        nodeId,
        new Scorer(
            process,
            state,
            LogNode.start(process, state, (peerId, loop) -> readView(nodeId, peerId, loop))));
  }

  /** Answers as the agent of {@code peerId} would. */
  private CompletableFuture<PeerViewReader.View> readView(
      String nodeId, String peerId, EventLoop replyLoop) {
    Scorer peer = scorers.get(peerId);
    boolean isReachable =
        getMachine(peerId).isResponsive()
            && !simulator.getNetwork().isBlocked(nodeId, peerId)
            && !simulator.getNetwork().isBlocked(peerId, nodeId);
    return replyLoop.submit(
        () -> {
          if (!isReachable) {
            throw ServiceException.unavailable(peerId + " is unreachable");
          }
          return new PeerViewReader.View(
              (peer == null ? published : peer.state()).get(StateKeys.REPLICA_GROUPS),
              List.of(),
              /* groupsConfirmed= */ false);
        });
  }

  /** Restarts a scorer without the files whose path starts with {@code pathPrefix}. */
  void restartWiped(String nodeId, String pathPrefix) {
    getMachine(nodeId).kill();
    getDisk(nodeId).wipe(pathPrefix);
    startScorer(nodeId);
  }

  void confirmDisk(String nodeId) {
    scorers.get(nodeId).state().setValue(StateKeys.DISK_CONFIRMED, true);
  }

  void addScorer(String nodeId) {
    members.put(
        nodeId, simulator.addMachine(createScorerSpec(nodeId, List.of(Role.SCORER))).getSpec());
    startScorer(nodeId);
  }

  /**
   * Starts a scorer on a new machine, and returns the previous one, which goes on running. Only the
   * controller and {@code informedIds} learn of it.
   */
  SimulatedMachine replaceScorer(String nodeId, String... informedIds) {
    SimulatedMachine previous = getMachine(nodeId);
    NodeSpec replacement = previous.getSpec().createReplacement("127.0.0.2", 7000);
    members.put(nodeId, simulator.replaceMachine(replacement).getSpec());
    Stream.concat(Stream.of(CONTROLLER_ID), Stream.of(informedIds))
        .forEach(
            informedId -> getMachine(informedId).getProcess().getNetwork().addNode(replacement));
    startScorer(nodeId);
    return previous;
  }

  void removeScorer(String nodeId) {
    getMachine(nodeId).kill();
    members.remove(nodeId);
  }

  void startController() {
    controller = new FakeController(this, getMachine(CONTROLLER_ID).start());
  }

  void stopController() {
    getMachine(CONTROLLER_ID).kill();
  }

  /** Appends predictions and waits for their acknowledgement. */
  History.Call commitPredictions(String nodeId, int entryCount) {
    History.Call call = history.appendPredictions(getWriter(nodeId), entryCount);
    simulator.await(call.future, 5000);
    return call;
  }

  /** Appends one call every {@code gapMillis} on each of {@code nodeIds}, and returns the calls. */
  List<History.Call> runLoad(long durationMillis, long gapMillis, String... nodeIds) {
    List<History.Call> calls = new ArrayList<>();
    for (long elapsed = 0; elapsed < durationMillis; elapsed += gapMillis) {
      Stream.of(nodeIds)
          .forEach(nodeId -> calls.add(history.appendPredictions(getWriter(nodeId), 2)));
      simulator.runForMillis(gapMillis);
    }
    simulator.waitUntil(
        "the calls complete", () -> calls.stream().allMatch(call -> call.future.isDone()), 5000);
    return calls;
  }

  /** Returns whether a joined cut held all that is acknowledged now within the timeout. */
  boolean tryFlush(long timeoutMillis) {
    int acknowledgedCount = history.getAcknowledgedCount();
    int cutCount = history.getCutCount();
    return simulator.runUntil(
        () ->
            history.getJoinedCutCount() > cutCount
                && history.getFlushedCount() >= acknowledgedCount,
        timeoutMillis);
  }

  void flush() {
    History.check(
        History.Invariant.ACKNOWLEDGED_CALLS_REACH_A_CUT, tryFlush(60_000), this::describeState);
  }

  boolean isHealthy() {
    return getMachine(CONTROLLER_ID).isResponsive()
        && controller.getHealth().underReplicatedCount() == 0
        && members.keySet().stream()
            .allMatch(
                id ->
                    !getMachine(id).isRunning() || getLocalHealth(id).underReplicatedCount() == 0);
  }

  void waitUntilHealthy() {
    if (!simulator.runUntil(this::isHealthy, 60_000)) {
      throw new AssertionError(
          "the under-replicated count did not return to 0: " + describeState());
    }
  }

  String describeState() {
    return "at "
        + simulator.getNowMillis()
        + " ms "
        + history.getJoinedCutCount()
        + " of "
        + history.getCutCount()
        + " cuts are joined; "
        + controller.getHealth()
        + "; "
        + getGroups();
  }

  private void runTick() {
    simulator.scheduleMillis(TICK_MILLIS, this::runTick);
    published.setValue(
        StateKeys.MEMBERSHIP,
        new Membership(members.values().stream().map(this::describeMember).toList()));
    ReplicaGroups groups = published.get(StateKeys.REPLICA_GROUPS);
    for (String nodeId : members.keySet()) {
      if (groups != null
          && isConnected(nodeId)
          && !uninformedIds.contains(nodeId)
          && simulator.getRandom().nextBoolean()) {
        scorers.get(nodeId).state().setValue(StateKeys.REPLICA_GROUPS, groups);
      }
    }
    if (!checkpointsPaused && simulator.getRandom().nextInt(25) == 0) {
      int cut = history.getJoinedCutCount();
      published.setValue(StateKeys.JOIN_PROGRESS, new JoinProgress(cut, cut, 0, 0, 0));
    }
    if (simulator.getNowMillis() >= readDeadlineMillis) {
      readNextRange();
    }
  }

  private boolean isConnected(String nodeId) {
    return getMachine(CONTROLLER_ID).isResponsive()
        && getMachine(nodeId).isResponsive()
        && !simulator.getNetwork().isBlocked(CONTROLLER_ID, nodeId)
        && !simulator.getNetwork().isBlocked(nodeId, CONTROLLER_ID);
  }

  private Membership.Member describeMember(NodeSpec node) {
    if (isConnected(node.id())) {
      lastHeartbeatMillis.put(node.id(), simulator.getNowMillis());
      heardStartCounts.put(node.id(), startCounts.get(node.id()));
    }
    boolean up =
        simulator.getNowMillis() - lastHeartbeatMillis.getOrDefault(node.id(), 0L)
            < DOWN_AFTER_MILLIS;
    return new Membership.Member(
        node, up, drainingIds.contains(node.id()), heardStartCounts.getOrDefault(node.id(), 0L));
  }

  /** Reads the cuts in order, trying each holder in turn. */
  private void readNextRange() {
    long number = ++readNumber;
    readDeadlineMillis = 0;
    Segment segment = findNextSegment();
    if (segment == null) {
      return;
    }
    List<String> holderIds =
        new ReplicaLocator(published)
            .findHolders(segment).stream().filter(id -> getMachine(id).isResponsive()).toList();
    if (holderIds.isEmpty()) {
      return;
    }
    readDeadlineMillis = simulator.getNowMillis() + 200;
    getReader(holderIds.get(failedReadCount++ % holderIds.size()))
        .read(segment, segment.startOffset() + segmentReadBytes, READ_BYTES)
        .whenComplete(
            (entries, failure) ->
                simulator.scheduleMillis(0, () -> finishRead(number, entries, failure)));
  }

  private void finishRead(long number, byte[] entries, Throwable failure) {
    if (failure != null
        && !(ServiceException.unwrap(failure) instanceof ServiceException expected
            && expected.getCode() == ErrorCode.UNAVAILABLE)) {
      simulator.fail(failure);
    } else if (number == readNumber && failure != null) {
      readDeadlineMillis = 0;
    } else if (number == readNumber) {
      history.joinEntries(entries);
      segmentReadBytes += entries.length;
      failedReadCount--;
      readNextRange();
    }
  }

  private Segment findNextSegment() {
    while (!joinPaused && history.getJoinedCutCount() < history.getCutCount()) {
      List<Segment> segments = history.getCut(history.getJoinedCutCount() + 1).segments();
      if (segmentIndex == segments.size()) {
        history.finishCut();
        segmentIndex = 0;
        failedReadCount = 0;
      } else if (segments.get(segmentIndex).startOffset() + segmentReadBytes
          == segments.get(segmentIndex).endOffset()) {
        segmentIndex++;
        segmentReadBytes = 0;
      } else {
        return segments.get(segmentIndex);
      }
    }
    return null;
  }
}
