package labeljoin.log.replica;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.limits.DiskBudget;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.LogReader;
import labeljoin.core.log.PeerViewReader;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.core.log.ReplicaGroups.Group;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.log.protocol.Chunk;
import labeljoin.log.protocol.LogProtocol;
import labeljoin.log.protocol.LogProtocol.AppendReply;
import labeljoin.log.protocol.LogProtocol.StreamInventory;
import labeljoin.log.protocol.StreamKind;
import labeljoin.log.wal.WalDirectory;
import labeljoin.log.wal.WalFile;
import labeljoin.log.wal.WriteAheadLog;
import labeljoin.log.writer.ReplicaView;
import org.jspecify.annotations.Nullable;

/**
 * A scorer's copy of the streams of its groups. It wires the parts of this package, on the log's
 * loop.
 */
public final class Replica implements ReplicaView {
  /** In the identity directory, and in the runtime store. */
  public static final String POSITION_NAME = "log-position";

  /** In the identity directory. */
  public static final String PEER_POSITIONS_NAME = "log-peer-positions";

  private static final String HEALTH_COMPONENT = "log";

  private final NodeContext context;
  private final ClusterState clusterState;
  private final PeerViewReader viewReader;
  private final EventLoop loop;
  private final StateStore stateStore;

  private final LocalStorage storage;
  private final RecoveryTracker recovery;
  private final PeerExchange exchange;
  private final SealGuard sealGuard;
  private final Repairer repairer;
  private final StreamReader reader;
  private final PollResponder pollResponder;
  private final CollectorWaker waker;
  private ReplicaView.Listener listener;
  private @Nullable Health reportedHealth;
  private volatile long storedBytes;
  private volatile int streamCount;

  /**
   * Reads the replica's small state, which blocks on the disk. Its data is indexed after {@link
   * #start}.
   */
  @SuppressWarnings("NullAway") // The listener and the callbacks are used only after start().
  public Replica(
      NodeContext context,
      ClusterState clusterState,
      PeerViewReader viewReader,
      LogLimits limits,
      EventLoop loop) {
    this.context = context;
    this.clusterState = clusterState;
    this.viewReader = viewReader;
    this.loop = loop;
    EventLoop maintenanceLoop = context.createLoop(Loop.LOG_MAINTENANCE);
    StateStore.State saved = StateStore.loadState(context);
    if (clusterState.hasDiscardedPeerState()) {
      saved = saved.withGroups(ReplicaGroups.createInitial(context.getCluster()));
    }
    stateStore = new StateStore(context, loop, saved, this::getCurrentState);
    WalDirectory directory =
        new WalDirectory(
            context,
            () -> clusterState.getConfig(context),
            limits,
            loop,
            context.createLoop(Loop.LOG_ALLOCATION),
            saved.listing(),
            stateStore::saveAndRun);
    StreamCatalog catalog = new StreamCatalog(context, limits, saved);
    Scrubber scrubber =
        new Scrubber(
            context.getLogDisk(),
            limits,
            loop,
            maintenanceLoop,
            directory,
            catalog,
            this::handleDamage);
    storage =
        new LocalStorage(
            catalog,
            directory,
            new WriteAheadLog(context, limits, loop, directory, catalog::addChunk),
            scrubber);
    EventLoop positionLoop = context.createLoop(Loop.LOG_POSITION);
    RollbackDetector rollbackDetector = new RollbackDetector(context, loop, positionLoop, saved);
    storage.wal().setSyncListener(rollbackDetector::recordCommit);
    recovery = new RecoveryTracker(context, catalog, stateStore, rollbackDetector);
    exchange =
        new PeerExchange(
            context,
            limits,
            loop,
            storage,
            stateStore,
            recovery,
            rollbackDetector,
            new PeerPositionFile(context, clusterState, loop, positionLoop),
            new ExchangeListener());
    sealGuard =
        new SealGuard(
            context,
            clusterState,
            loop,
            viewReader,
            catalog,
            recovery,
            rollbackDetector,
            exchange::hasAnswered,
            this::adoptGroups);
    repairer = new Repairer(context, limits, loop, storage, exchange, recovery);
    reader = new StreamReader(context, limits, loop, catalog, scrubber);
    waker = new CollectorWaker(clusterState, loop);
    pollResponder = new PollResponder(limits, storage, stateStore, recovery);
    exchange.updatePeers();
  }

  /** Call it once, before the loop runs any task of this replica. */
  public void start(ReplicaView.Listener listener) {
    this.listener = listener;
    reportHealth();
    context
        .getMetrics()
        .addGauge("log_stored_bytes", "Size of the log that is not truncated.", () -> storedBytes);
    context
        .getMetrics()
        .addGauge("log_streams", "Streams that this replica tracks.", () -> streamCount);
    loop.execute(
        () -> {
          serveEndpoints();
          clusterState.subscribe(StateKeys.REPLICA_GROUPS, loop, this::adoptGroups);
          clusterState.subscribe(StateKeys.DISK_CONFIRMED, loop, _ -> recovery.confirmDisk());
          storage.wal().start();
          storage.scrubber().start(exchange::canPeersRefill, exchange::checkOwnPosition);
          listener.onViewChange();
          exchange.sendDueRequests();
          sealGuard.sendDueRequests();
        });
  }

  public LogReader getReader() {
    return reader;
  }

  /** Call it every {@link LogLimits#TICK_MILLIS}. */
  public void runPeriodicTasks() {
    storage.wal().runPeriodicTasks();
    if (storage.scrubber().isRecovered()) {
      storage
          .directory()
          .releaseUnreferencedFiles(
              /* keepsDamaged= */ !recovery.listPendingGroups().isEmpty()
                  || !pollResponder.holdsCoveredData());
      recovery.updateGroupStates(
          exchange::getPeer,
          exchange.hasCheckedAllPeers(),
          storage.wal().hasSpace(DiskBudget.Use.LABELS));
      repairer.fetchNextGap();
      exchange.saveOwnPosition();
    }
    exchange.sendDueRequests();
    sealGuard.sendDueRequests();
    waker.wakeIfIdle();
    reportHealth();
    storedBytes = storage.directory().getStoredBytes();
    streamCount = storage.catalog().getStreams().size();
  }

  @Override
  public ReplicaGroups getGroups() {
    return storage.catalog().getGroups();
  }

  @Override
  public boolean isAccepting(String nodeId, DiskBudget.Use use) {
    return nodeId.equals(context.getSelf().id())
        ? acceptsAppends(use)
        : exchange.isAccepting(nodeId, use);
  }

  private boolean acceptsAppends(DiskBudget.Use use) {
    return storage.wal().isWritable(use) && sealGuard.knowsOwnSeals();
  }

  @Override
  public void setCandidateGroups(List<Group> groups) {
    exchange.setCandidateGroups(groups);
  }

  @Override
  public CompletableFuture<AppendReply> appendLocally(
      LogProtocol.AppendRequest request, StreamKind kind) {
    Chunk last = request.chunks().getLast();
    ServiceException refusal = findRefusal(last.groupId());
    if (refusal != null) {
      return CompletableFuture.failedFuture(refusal);
    }
    List<Chunk> missing = new ArrayList<>(request.chunks());
    missing.removeIf(storage.catalog()::holdsChunk);
    if (missing.isEmpty()) {
      return CompletableFuture.completedFuture(acknowledgeStream(last.streamId(), last.groupId()));
    }
    CompletableFuture<Endpoint.Empty> durable =
        storage.wal().append(missing, kind.isBulk(), request.slackMicros());
    return durable.thenApply(_ -> acknowledgeStream(last.streamId(), last.groupId()));
  }

  /**
   * Checks the seal after the fsync, so that a sealed report includes all that was acknowledged.
   */
  private AppendReply acknowledgeStream(String streamId, long groupId) {
    ServiceException refusal = findRefusal(groupId);
    if (refusal != null) {
      throw refusal;
    }
    waker.recordAppend();
    exchange.recordAcknowledgement();
    StreamIndex stream = storage.catalog().findStream(streamId);
    return new AppendReply(stream == null ? 0 : stream.getPrefixLength());
  }

  private LogProtocol.LengthReply confirmLength(LogProtocol.LengthRequest request) {
    return new LogProtocol.LengthReply(
        acknowledgeStream(request.streamId(), request.groupId()).length(),
        request.generations().entrySet().stream()
            .filter(entry -> context.getNetwork().getGeneration(entry.getKey()) > entry.getValue())
            .map(Map.Entry::getKey)
            .toList());
  }

  /** Returns null if this replica may acknowledge appends to {@code groupId}. */
  private @Nullable ServiceException findRefusal(long groupId) {
    if (getGroups().isSealed(groupId)) {
      return ServiceException.unavailable("log group " + groupId + " is sealed");
    }
    return sealGuard.knowsSeal(groupId)
        ? null
        : ServiceException.unavailable(
            "this replica may have lost the seal of log group " + groupId);
  }

  private void serveEndpoints() {
    Network network = context.getNetwork();
    for (StreamKind kind : StreamKind.values()) {
      network.serve(
          kind.createAppendEndpoint(), loop, (_, request) -> appendLocally(request, kind));
    }
    network.serve(
        LogProtocol.READ_LENGTH,
        loop,
        (_, request) -> CompletableFuture.completedFuture(confirmLength(request)));
    network.serve(
        LogProtocol.SYNC,
        loop,
        (sender, request) ->
            CompletableFuture.completedFuture(exchange.handleRequest(sender, request)));
    network.serve(
        LogProtocol.POLL,
        loop,
        (_, request) -> {
          waker.recordPoll();
          sealGuard.recordPoll(request.groupsVersion(), stateStore.getSaved().groups().version());
          return CompletableFuture.completedFuture(pollResponder.handleRequest(request));
        });
    ViewRelay.serveEndpoints(network, loop, viewReader, this::getGroups);
    network.serve(LogProtocol.FETCH, loop, (_, request) -> reader.fetchChunks(request));
  }

  private StateStore.State getCurrentState() {
    return new StateStore.State(
        exchange.getDiskGeneration(),
        storage.directory().getListing(),
        getGroups(),
        recovery.listTrustedGroupIds(),
        exchange.copyPeerPositions(),
        storage.catalog().listTruncations(),
        recovery.listKnownLosses(),
        describeContents());
  }

  /** Until the files are indexed, the saved description stays true of what it covers. */
  private StateStore.@Nullable Contents describeContents() {
    LogProtocol.DiskPosition end = storage.wal().getDiskPosition(0);
    return end == null || !storage.scrubber().isRecovered()
        ? stateStore.getSaved().contents()
        : new StateStore.Contents(
            end.fileSequence(), end.length(), storage.catalog().listInventory(_ -> true));
  }

  private void adoptGroups(ReplicaGroups groups) {
    if (groups.version() > getGroups().version()) {
      storage.catalog().setGroups(groups);
      exchange.updatePeers();
      sealGuard.updateState();
      stateStore.save();
      listener.onViewChange();
      exchange.sendDueRequests();
    }
  }

  private void handleDamage(WalFile file, @Nullable List<StreamInventory> heldBefore) {
    StateStore.Contents saved = stateStore.getSaved().contents();
    boolean isAtStart = heldBefore == null;
    List<StreamInventory> expected =
        isAtStart && saved != null && saved.coversDamage(file) ? saved.streams() : heldBefore;
    if (expected == null || expected.stream().anyMatch(storage.catalog()::lacksData)) {
      markSuspect(file.getId().getPath() + " is damaged or missing", expected, isAtStart);
    }
    stateStore.save();
    storage.wal().abandonFile(file);
  }

  private void markSuspect(
      String reason, @Nullable List<StreamInventory> heldBefore, boolean isAtStart) {
    recovery.markSuspect(reason, heldBefore, isAtStart);
    exchange.resetAnnouncements();
    listener.onNewIncarnation(context.getSelf().id());
    reportHealth();
  }

  /**
   * The collector reports the details. Until it has seen this process, a wiped node may not even
   * know its groups.
   */
  private void reportHealth() {
    long pendingCount =
        recovery.listPendingGroups().stream()
            .map(Group::state)
            .filter(ReplicaGroups.State::needsBarrier)
            .count();
    Health health =
        new Health(
            pollResponder.isKnownToCollector() ? pendingCount : Math.max(1, pendingCount),
            sealGuard.listWaitReasons(),
            List.of());
    if (!health.equals(reportedHealth)) {
      reportedHealth = health;
      clusterState.reportHealth(HEALTH_COMPONENT, health);
    }
  }

  private final class ExchangeListener implements PeerExchange.Listener {
    @Override
    public void onNewIncarnation(String nodeId) {
      listener.onNewIncarnation(nodeId);
    }

    @Override
    public void onNewerGroups(ReplicaGroups groups) {
      adoptGroups(groups);
    }

    @Override
    public void onOlderDisk(String peerId) {
      markSuspect("its disk is older than " + peerId + " remembers", null, false);
    }

    @Override
    public void onPeerUpdate() {
      listener.onViewChange();
    }

    @Override
    public boolean acceptsAppends(DiskBudget.Use use) {
      return Replica.this.acceptsAppends(use);
    }
  }
}
