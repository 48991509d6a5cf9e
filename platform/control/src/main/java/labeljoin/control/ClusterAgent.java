package labeljoin.control;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.agent.AgentProtocol.Announcement;
import labeljoin.control.agent.AgentProtocol.Heartbeat;
import labeljoin.control.agent.AgentProtocol.KnownVersions;
import labeljoin.control.agent.AgentProtocol.Probe;
import labeljoin.control.agent.AgentProtocol.Update;
import labeljoin.control.agent.AgentProtocol.Version;
import labeljoin.control.agent.AgentStorage;
import labeljoin.control.agent.Broadcast;
import labeljoin.control.agent.ControllerCalls;
import labeljoin.control.agent.GroupsWitness;
import labeljoin.control.agent.HealthReports;
import labeljoin.control.agent.StateCache;
import labeljoin.control.agent.StateLease;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKey;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.TimedCommand;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Codec;
import labeljoin.core.limits.Timeouts;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Lease;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's link to the controller.
 *
 * <p>A heartbeat is also a long poll: the controller replies when an urgent state entry changes, or
 * within {@link Timeouts#HEARTBEAT_MILLIS}, and the agent sends the next one at once. One message
 * pair thus serves failure detection and publication, and a slow node skips values instead of
 * queueing them. When a heartbeat fails, the agent searches: it calls every coordinator until one
 * replies as controller, and meanwhile fetches durable state entries from its peers.
 */
public final class ClusterAgent implements ClusterState {
  private static final Logger LOG = LoggerFactory.getLogger(ClusterAgent.class);
  private static final long SEARCH_TIMEOUT_MILLIS = 2000;
  private static final long SEARCH_INTERVAL_MILLIS = 200;
  private static final long OUTAGE_SEARCH_INTERVAL_MILLIS = 1000;

  private static final int FETCH_PEER_COUNT = 3;
  private static final int STARTUP_FETCH_PEER_COUNT = 12;

  private final NodeContext context;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final long incarnation;
  private final StateCache stateEntries = new StateCache();
  private final HealthReports health = new HealthReports();
  private final AgentStorage storage;
  private final GroupsWitness groupsWitness;
  private final ControllerCalls calls;
  private final StateLease lease;
  private final Set<NodeSpec> addressedNodes;
  private Version version = Version.NONE;
  private long heartbeatNumber;
  private long lastReplyMillis;
  private long searchStartMillis;

  /** Identifies the current poll or search; the callbacks of an earlier one start nothing. */
  private long attemptNumber;

  private boolean searching;
  private volatile boolean controllerDown;
  private volatile boolean linkCongested;

  /** False in a restored cluster while this node has only the initial features or sources. */
  private volatile boolean hasRestoredState;

  private @Nullable String refusalReason;

  /** What the other coordinators have reported during the current search. */
  private Health coordinatorHealth = Health.GOOD;

  private ClusterAgent(NodeContext context) {
    this.context = context;
    loop = context.createLoop(Loop.CLUSTER_AGENT);
    random = context.createRandom();
    incarnation = random.nextLong(1, Long.MAX_VALUE);
    storage = new AgentStorage(context);
    groupsWitness = new GroupsWitness(context.getRuntimeStore());
    calls = new ControllerCalls(context, loop);
    lease = new StateLease(context, loop, this, this::probeAndFetch);
    addressedNodes = new HashSet<>(context.getCluster().initialNodes());
    lastReplyMillis = context.getClock().getMonotonicMillis();
  }

  /** Loads the durable state entries from disk and starts to send heartbeats. */
  public static ClusterAgent start(NodeContext context) {
    ClusterAgent agent = new ClusterAgent(context);
    agent.loadStateEntries();
    agent.serveEndpoints();
    agent.loop.execute(
        () -> {
          agent.fetchFromPeers(STARTUP_FETCH_PEER_COUNT);
          agent.searchController();
        });
    return agent;
  }

  @Override
  public <T> @Nullable T get(StateKey<T> stateKey) {
    return stateEntries.get(stateKey);
  }

  @Override
  public <T> void subscribe(StateKey<T> stateKey, EventLoop listenerLoop, Consumer<T> listener) {
    stateEntries.subscribe(stateKey, listenerLoop, listener);
  }

  @Override
  public <Q, R> CompletableFuture<R> callController(
      Endpoint<Q, R> endpoint, Q request, long timeoutMillis, EventLoop replyLoop) {
    return calls.callController(endpoint, request, timeoutMillis, replyLoop);
  }

  @Override
  public boolean isCurrent() {
    return hasRestoredState && lease.isValid();
  }

  @Override
  public CompletableFuture<?> confirmCurrent() {
    return isCurrent()
        ? CompletableFuture.completedFuture(true)
        : lease.awaitRenewal().thenRun(this::checkRestoredState);
  }

  @Override
  public boolean isSyncedWithPeers() {
    return hasRestoredState && lease.isSyncedWithPeers();
  }

  @Override
  public CompletableFuture<?> syncWithPeers() {
    return isSyncedWithPeers()
        ? CompletableFuture.completedFuture(true)
        : lease.askPeers().thenRun(this::checkRestoredState);
  }

  private void checkRestoredState() {
    if (!hasRestoredState) {
      throw ServiceException.unavailable(
          "this node does not have the restored cluster's features and sources yet; retry on any scorer");
    }
  }

  private void updateRestoredState() {
    if (!hasRestoredState) {
      hasRestoredState =
          context.getCluster().restorePoint() == null
              || stateEntries
                  .getDurableVersions()
                  .keySet()
                  .containsAll(List.of(StateKeys.SCHEMA.name(), StateKeys.SOURCES.name()));
    }
  }

  @Override
  public boolean isControllerDown() {
    return controllerDown;
  }

  @Override
  public boolean hasDiscardedPeerState() {
    return storage.hasDiscardedPeerState();
  }

  @Override
  public void reportHealth(String component, Health report) {
    health.putReport(component, report);
  }

  /** Returns whether this is a copy that has heard of no controller since {@code recover-copy}. */
  public boolean isNewCopy() {
    return storage.isNewCopy();
  }

  /** Sets {@link StateKeys#NODE_STOPPING}. */
  public void markStopping() {
    loop.execute(() -> stateEntries.setLocalValue(StateKeys.NODE_STOPPING, true));
  }

  /** Sets {@link Heartbeat#linkCongested}. */
  public void setLinkCongested(boolean isCongested) {
    linkCongested = isCongested;
  }

  public boolean isLinkCongested() {
    return linkCongested;
  }

  /** Returns the state entries that a newer peer had given this copy of a data directory. */
  public List<AgentProtocol.StateEntry> getDiscardedEntries() {
    return storage.getDiscardedEntries();
  }

  EventLoop getLoop() {
    return loop;
  }

  AgentStorage getStorage() {
    return storage;
  }

  private void loadStateEntries() {
    ClusterSpec cluster = context.getCluster();
    stateEntries.setLocalValue(StateKeys.SCHEMA, cluster.config().initialSchema());
    stateEntries.setLocalValue(
        StateKeys.MEMBERSHIP,
        new Membership(
            cluster.initialNodes().stream()
                .sorted(Comparator.comparing(NodeSpec::id))
                .map(node -> new Membership.Member(node, true, false, 0))
                .toList()));
    stateEntries.setLocalValue(StateKeys.METADATA_HISTORY, storage.getHistory());
    if (context.isCopy()) {
      stateEntries.setLocalValue(StateKeys.DISK_CONFIRMED, true);
    }
    stateEntries.applyValues(storage.loadStateEntries());
    updateRestoredState();
    addAddresses(getMembership());
    // Remembering the epoch keeps a restarted node from following a deposed controller.
    long storedEpoch =
        stateEntries.getDurableVersions().values().stream()
            .mapToLong(Version::epoch)
            .max()
            .orElse(0);
    version = new Version(storedEpoch, 0);
  }

  private void serveEndpoints() {
    Network network = context.getNetwork();
    network.serve(AgentProtocol.ANNOUNCE, loop, (sender, request) -> handleAnnouncement(request));
    network.serve(
        AgentProtocol.FETCH_STATE_ENTRIES, loop, (sender, request) -> handleFetch(request));
    network.serve(
        AgentProtocol.FETCH_DISCARDED_ENTRIES,
        loop,
        (_, _) ->
            CompletableFuture.completedFuture(
                new AgentProtocol.DiscardedEntries(getDiscardedEntries())));
    network.serve(
        AgentProtocol.READ_HEALTH,
        loop,
        (_, _) -> CompletableFuture.completedFuture(health.getSum()));
    network.serve(
        AgentProtocol.READ_PROTOCOL_VERSIONS,
        loop,
        (_, _) -> CompletableFuture.completedFuture(ProtocolVersions.SUPPORTED));
    network.serve(AgentProtocol.CONFIRM_DISK, loop, (_, _) -> confirmDisk());
    network.serve(
        TimedCommand.wrapEndpoint(AgentProtocol.CONFIRM_DISK),
        loop,
        (_, command) -> {
          command.getGuard().checkConditions(context, get(StateKeys.TOKENS));
          return confirmDisk();
        });
    network.serve(
        AgentProtocol.PROBE,
        loop,
        (sender, request) ->
            CompletableFuture.completedFuture(
                new Probe(getSilenceMillis(), storage.getPosition())));
  }

  private CompletableFuture<Empty> confirmDisk() {
    LOG.warn("an operator has confirmed that the disks of this node have not gone back");
    stateEntries.setLocalValue(StateKeys.DISK_CONFIRMED, true);
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Empty> handleAnnouncement(Announcement announcement) {
    if (announcement.epoch() > version.epoch() || searching) {
      searchController();
    }
    return CompletableFuture.completedFuture(Empty.INSTANCE);
  }

  private CompletableFuture<Update> handleFetch(KnownVersions known) {
    return CompletableFuture.completedFuture(
        new Update(
            version,
            storage.getPosition(),
            storage.getHistory(),
            stateEntries.getDurableValues().stream()
                .filter(
                    value ->
                        value
                            .version()
                            .isAfter(known.versions().getOrDefault(value.name(), Version.NONE)))
                .toList(),
            /* renewsLease= */ false,
            groupsWitness.isConfirmed(getGroupsVersion())));
  }

  private void pollController(String controllerId) {
    long attempt = ++attemptNumber;
    searching = false;
    Lease.Start sent = lease.readStart();
    loop.onComplete(
        sendHeartbeat(
            controllerId,
            true,
            getMembership().isLarge()
                ? Timeouts.LARGE_HEARTBEAT_TIMEOUT_MILLIS
                : Timeouts.HEARTBEAT_TIMEOUT_MILLIS),
        update -> handleReply(controllerId, update, attempt, sent),
        failure -> {
          if (attempt == attemptNumber) {
            searchController();
          }
        });
  }

  private void searchController() {
    long attempt = ++attemptNumber;
    boolean outage = getSilenceMillis() > Timeouts.CONTROLLER_OUTAGE_MILLIS && searching;
    if (!searching) {
      searchStartMillis = context.getClock().getMonotonicMillis();
    }
    // The silence alone may be this node's own pause.
    controllerDown =
        outage
            && context.getClock().getMonotonicMillis() - searchStartMillis >= SEARCH_TIMEOUT_MILLIS;
    searching = true;
    calls.clearController(outage);
    if (outage) {
      reportOutage();
    }
    Lease.Start sent = lease.readStart();
    for (NodeSpec coordinator : context.getCluster().getInitialNodes(Role.COORDINATOR)) {
      loop.onComplete(
          sendHeartbeat(coordinator.id(), false, SEARCH_TIMEOUT_MILLIS),
          update -> handleReply(coordinator.id(), update, attempt, sent),
          this::recordRefusal);
    }
    loop.scheduleMillis(
        outage ? OUTAGE_SEARCH_INTERVAL_MILLIS : SEARCH_INTERVAL_MILLIS,
        () -> {
          if (attempt == attemptNumber) {
            fetchFromPeers(FETCH_PEER_COUNT);
            if (context.getSelf().hasRole(Role.SCORER)) {
              lease.askPeers();
            }
            searchController();
          }
        });
  }

  private CompletableFuture<Update> sendHeartbeat(String nodeId, boolean hold, long timeoutMillis) {
    boolean healthComplete = health.isComplete(context.getSelf());
    Heartbeat heartbeat =
        new Heartbeat(
            context.getSelf(),
            incarnation,
            ++heartbeatNumber,
            context.getClock().getWallMillis(),
            getSilenceMillis(),
            health.getSum(),
            healthComplete,
            version,
            storage.areStateEntriesStored(),
            hold,
            getMembership().isLarge(),
            linkCongested);
    return context
        .getNetwork()
        .call(nodeId, AgentProtocol.HEARTBEAT, heartbeat, timeoutMillis, loop);
  }

  private void handleReply(String controllerId, Update update, long attempt, Lease.Start sent) {
    boolean forked = update.history().conflictsWith(storage.getHistory());
    if (forked) {
      recordRefusal(
          new ServiceException(
              ErrorCode.CONFLICT,
              "the metadata history has forked: controller %s lacks commits that node %s has acted on. See the runbook"
                  .formatted(controllerId, context.getSelf().id())));
    }
    if (forked || version.isAfter(update.version())) {
      if (attempt == attemptNumber && !searching) {
        searchController();
      }
      return;
    }
    boolean newTerm = update.version().epoch() > version.epoch();
    version = update.version();
    lastReplyMillis = context.getClock().getMonotonicMillis();
    refusalReason = null;
    coordinatorHealth = Health.GOOD;
    storage.recordControllerReply();
    applyUpdate(update);
    if (update.renewsLease()) {
      lease.renewLease(sent);
    }
    controllerDown = false;
    calls.setController(controllerId, newTerm);
    if (searching || newTerm || attempt == attemptNumber) {
      pollController(controllerId);
    }
  }

  private void recordRefusal(ServiceException failure) {
    if (failure.getCode() != ErrorCode.UNAVAILABLE && !failure.getMessage().equals(refusalReason)) {
      refusalReason = failure.getMessage();
      LOG.error("the controller refuses this node: {}", refusalReason);
    }
  }

  /** Replaces the last published health, which may no longer hold, until a controller replies. */
  private void reportOutage() {
    WaitReason reason =
        refusalReason != null
            ? WaitReason.Code.NODE_REFUSED.createReason(refusalReason)
            : WaitReason.Code.CONTROLLER_UNREACHABLE.createReason(context.getSelf().id());
    stateEntries.setLocalValue(
        StateKeys.HEALTH,
        HealthReports.computeSum(
            List.of(
                new Health(1, List.of(reason), List.of()), health.getSum(), coordinatorHealth)));
    List<String> coordinatorIds =
        context.getCluster().getInitialNodes(Role.COORDINATOR).stream()
            .map(NodeSpec::id)
            .filter(nodeId -> !nodeId.equals(context.getSelf().id()))
            .toList();
    loop.onComplete(
        Broadcast.callNodes(
            context, coordinatorIds, AgentProtocol.READ_HEALTH, SEARCH_TIMEOUT_MILLIS, loop),
        reports ->
            coordinatorHealth =
                searching ? HealthReports.computeSum(reports.values()) : Health.GOOD,
        _ -> {});
  }

  private void fetchFromPeers(int peerCount) {
    List<Membership.Member> peers = new ArrayList<>(getMembership().members());
    peers.removeIf(member -> member.spec().id().equals(context.getSelf().id()));

    for (int count = 0; count < peerCount && !peers.isEmpty(); count++) {
      String peerId = peers.remove(random.nextInt(peers.size())).spec().id();
      loop.onComplete(requestEntries(peerId), this::applyUpdate, failure -> {});
    }
  }

  private CompletableFuture<Update> requestEntries(String peerId) {
    return context
        .getNetwork()
        .call(
            peerId,
            AgentProtocol.FETCH_STATE_ENTRIES,
            new KnownVersions(stateEntries.getDurableVersions()),
            SEARCH_TIMEOUT_MILLIS,
            loop);
  }

  private CompletableFuture<Probe> probeAndFetch(String peerId) {
    return context
        .getNetwork()
        .call(peerId, AgentProtocol.PROBE, Empty.INSTANCE, SEARCH_TIMEOUT_MILLIS, loop)
        .thenCompose(
            probe -> requestEntries(peerId).thenAccept(this::applyUpdate).thenApply(_ -> probe));
  }

  private void applyUpdate(Update update) {
    if (update.history().conflictsWith(storage.getHistory())) {
      return;
    }
    storage.raisePosition(update.metadataPosition());
    if (storage.extendHistory(update.history())) {
      stateEntries.setLocalValue(StateKeys.METADATA_HISTORY, storage.getHistory());
    }
    for (AgentProtocol.StateEntry value : update.stateEntries()) {
      // The addresses come first, since a listener may call a new member at once.
      if (value.name().equals(StateKeys.MEMBERSHIP.name())) {
        addAddresses(Codec.decode(value.content(), Membership.class));
      }
    }
    if (stateEntries.applyValues(update.stateEntries())) {
      updateRestoredState();
      storage.saveStateEntries(stateEntries.getDurableValues());
    }
    // A process of release 0.4.0 would store newer groups without recording their version.
    if (getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1) {
      Version groupsVersion = getGroupsVersion();
      groupsWitness.recordVersion(
          groupsVersion, update.renewsLease() && groupsVersion.epoch() == update.version().epoch());
    }
  }

  private Version getGroupsVersion() {
    return stateEntries.getVersion(StateKeys.REPLICA_GROUPS);
  }

  private void addAddresses(Membership membership) {
    for (Membership.Member member : membership.members()) {
      if (addressedNodes.add(member.spec())) {
        context.getNetwork().addNode(member.spec());
      }
    }
  }

  private long getSilenceMillis() {
    return context.getClock().getMonotonicMillis() - lastReplyMillis;
  }
}
