package labeljoin.aggregates.copy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.AggregateProtocol.Batch;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.PlacementProtocol;
import labeljoin.aggregates.placement.PlacementView;
import labeljoin.aggregates.placement.Slot;
import labeljoin.aggregates.store.HashStore;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Series;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Codec;
import labeljoin.core.join.JoinReader;
import labeljoin.core.limits.DiskBudget.Use;
import labeljoin.core.limits.Limits;
import labeljoin.core.limits.MemoryBudget;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.ScopedLoop;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs and serves the copies that the placement gives this scorer, and reports their state. */
public final class CopyHost {
  private static final Logger LOG = LoggerFactory.getLogger(CopyHost.class);
  private static final long REPORT_PERIOD_MILLIS = 100;

  /** A longer time between two joined cuts is an outage of the join. */
  private static final long MAX_CUT_GAP_MILLIS = 10_000;

  /** A slot of this scorer. It has a copy once its stores are open. */
  private final class Assignment {
    final Layout layout;
    final Slot slot;
    final String storeName;
    final List<EventLoop> shardLoops = new ArrayList<>();
    ScopedLoop scope = new ScopedLoop(loop);
    List<HashStore> shardStores = List.of();
    boolean isOpened;
    boolean isEvicted;
    @Nullable SlotCopy copy;

    /** For how long the join has advanced while the copy had expired, and no new one was built. */
    long unreplacedMillis;

    /** The last turn for a rebuild that this copy has left out, since a peer needed it. */
    long skippedPeriodNumber = Long.MIN_VALUE;

    /** Completes once the last copy that was stopped no longer uses the stores. */
    CompletableFuture<?> stopped = CompletableFuture.completedFuture(true);

    Assignment(Layout layout, Slot slot) {
      this.layout = layout;
      this.slot = slot;
      storeName = CopyStores.getStoreName(layout, slot);
    }

    void stopCopy() {
      scope.close();
      if (copy != null) {
        stopped = copy.stop();
        copy = null;
      }
    }

    long getProjectedDiskBytes() {
      return shardStores.stream().mapToLong(HashStore::getProjectedDiskBytes).sum();
    }

    long getAppliedCut() {
      return copy == null ? 0 : copy.getAppliedCut();
    }

    List<String> listSyncedPeerIds() {
      return copy == null ? List.of() : copy.listSyncedPeerIds();
    }
  }

  private final CopyContext copyContext;
  private final NodeContext context;
  private final ClusterState state;
  private final PlacementView view;
  private final ReadCounts readCounts;
  private final Runnable onReady;
  private final EventLoop loop;
  private final CopyStores stores;
  private final ShardLoops shardLoops;
  private final CopyEviction newEviction;
  private final CopyEviction servingEviction;
  private final Map<Long, Assignment> assignmentsBySlotId = new TreeMap<>();
  private int stoppingCount;
  private long epoch = -1;
  private long joinedCut;
  private long joinedMillis;
  private boolean isReporting;
  private boolean hasBeenReady;
  private Health health = Health.GOOD;
  private volatile int unsyncedCount;
  private volatile int buildingCount;
  private volatile long lagCutCount;
  private volatile long usedMemoryBytes;
  private volatile long usedDiskBytes;

  /**
   * {@code onReady} is called on the host's loop whenever all copies that store requests are {@link
   * SlotCopy#isReady ready}.
   */
  public CopyHost(
      NodeContext context,
      ClusterState state,
      Cuts cuts,
      JoinReader join,
      PlacementView view,
      ReadCounts readCounts,
      Runnable onReady) {
    copyContext = new CopyContext(context, state, cuts, join, view);
    this.context = context;
    this.state = state;
    this.view = view;
    this.readCounts = readCounts;
    this.onReady = onReady;
    loop = context.createLoop(Loop.AGGREGATES);
    shardLoops = new ShardLoops(context, loop);
    stores = new CopyStores(context);
    Limits.Join limits = context.getLimits().join();
    newEviction = new CopyEviction(limits, /* graceMillis= */ 0);
    // The log's allocated files outlast this, and the eviction of new copies may suffice.
    servingEviction = new CopyEviction(limits, /* graceMillis= */ limits.stableMillis());
  }

  public void start() {
    context
        .getMetrics()
        .addGauge(
            "aggregate_unsynced_copies",
            "This scorer's copies of aggregates that do not answer.",
            () -> unsyncedCount);
    context
        .getMetrics()
        .addGauge(
            "aggregate_building_copies",
            "This scorer's new copies of aggregates, which serve once the slots have moved.",
            () -> buildingCount);
    context
        .getMetrics()
        .addGauge(
            "aggregate_lag_cuts",
            "The joined cuts that one of this scorer's copies of aggregates has yet to apply.",
            () -> (double) lagCutCount);
    context
        .getMetrics()
        .addGauge(
            "aggregate_memory_bytes",
            "The heap that this scorer's copies of aggregates use.",
            () -> (double) usedMemoryBytes);
    context
        .getMetrics()
        .addGauge(
            "aggregate_disk_bytes",
            "The size of the files of this scorer's copies of aggregates.",
            () -> (double) usedDiskBytes);
    state.subscribe(Placement.STATE_KEY, loop, _ -> applyPlacement());
    loop.execute(this::applyPlacement);
    Network network = context.getNetwork();
    network.serve(
        AggregateProtocol.COUNT, shardLoops.getHostLoop(), (_, batch) -> answerBatch(batch));
    network.serve(
        AggregateProtocol.SYNC,
        loop,
        (peerId, request) ->
            CompletableFuture.completedFuture(
                getCopy(request.slotId()).answerPeer(peerId, request)));
    network.serve(
        PlacementProtocol.POLL,
        loop,
        (_, poll) -> CompletableFuture.completedFuture(createReport(poll)));
  }

  /** Starts and stops copies if the epoch has risen, and returns the placement. */
  private Placement applyPlacement() {
    Placement placement = view.getPlacement();
    if (placement.epoch() == epoch) {
      return placement;
    }
    epoch = placement.epoch();
    Map<Long, Assignment> dropped = new TreeMap<>(assignmentsBySlotId);
    for (Layout layout : placement.listLayouts()) {
      for (Slot slot : layout.listSlots(context.getSelf().id())) {
        dropped.remove(slot.id());
        assignmentsBySlotId.computeIfAbsent(slot.id(), _ -> new Assignment(layout, slot));
      }
    }
    dropped.values().forEach(this::dropAssignment);
    assignmentsBySlotId.values().forEach(assignment -> configureCopy(assignment, placement));
    updateStores();
    if (!isReporting && !assignmentsBySlotId.isEmpty()) {
      isReporting = true;
      state.subscribe(StateKeys.JOIN_PROGRESS, loop, _ -> followJoin());
      loop.repeatMillis(REPORT_PERIOD_MILLIS, this::reportState);
    }
    return placement;
  }

  private void dropAssignment(Assignment assignment) {
    assignmentsBySlotId.remove(assignment.slot.id());
    assignment.stopCopy();
    assignment.shardLoops.forEach(shardLoops::releaseLoop);
    stoppingCount++;
    assignment.stopped.thenRunAsync(
        () -> {
          stoppingCount--;
          updateStores();
        },
        loop);
  }

  /** Opens the stores of new slots and deletes the others, unless a shard may still use one. */
  private void updateStores() {
    if (stoppingCount > 0) {
      return;
    }
    assignmentsBySlotId.values().stream().filter(item -> !item.isOpened).forEach(this::openCopy);
    if (epoch > 0) {
      Set<String> storeNames =
          assignmentsBySlotId.values().stream()
              .map(assignment -> assignment.storeName)
              .collect(Collectors.toSet());
      stores.deleteOtherStores(storeNames, epoch);
    }
  }

  private void openCopy(Assignment assignment) {
    assignment.isOpened = true;
    assignment.scope.onComplete(
        stores.openStores(assignment.storeName, shardLoops.getShardsPerCopy()),
        shardStores -> {
          assignment.shardStores = shardStores;
          boolean isServing = view.getPlacement().serving().slots().contains(assignment.slot);
          shardStores.forEach(_ -> assignment.shardLoops.add(shardLoops.acquireLoop(isServing)));
          startCopy(assignment, shardStores);
        },
        failure -> {
          throw failure;
        });
  }

  private void startCopy(Assignment assignment, List<HashStore> shardStores) {
    List<Series> allSeries =
        Series.listSeries(
            assignment.layout.declarations(),
            new IdHasher(context.getCluster().idHashKey()),
            () -> state.getSchema().features());
    ScopedLoop scope = assignment.scope;
    Consumer<String> onDamage =
        reason -> scope.execute(() -> rebuildCopy(assignment, shardStores, reason));
    List<CopyShard> shards = new ArrayList<>();
    for (HashStore store : shardStores) {
      shards.add(
          new CopyShard(
              copyContext,
              assignment.shardLoops.get(shards.size()),
              allSeries,
              store,
              onDamage,
              periodNumber -> scope.execute(() -> replaceSweep(assignment, periodNumber))));
    }
    SlotCopy copy =
        new SlotCopy(
            copyContext,
            assignment.scope,
            assignment.layout,
            assignment.slot,
            shards,
            () -> rebuildCopy(assignment, shardStores, "whose cut is unknown"));
    assignment.copy = copy;
    configureCopy(assignment, view.getPlacement());
    copy.start();
    copy.followCut(state.getJoinedCut());
  }

  /**
   * Removes expired and erased rows by a rebuild, which needs no space for a second version of the
   * files. A slot's copies take turns, so that two keep answering. One turn at most is left out,
   * which keeps the erasure deadline.
   */
  private void replaceSweep(Assignment assignment, long periodNumber) {
    List<String> nodeIds = assignment.slot.nodeIds();
    SlotCopy copy = assignment.copy;
    if (copy == null
        || Math.floorMod(periodNumber, nodeIds.size()) != nodeIds.indexOf(context.getSelf().id())) {
      return;
    }
    boolean arePeersInSync =
        copy.isReady() && copy.listSyncedPeerIds().size() == nodeIds.size() - 1;
    if (arePeersInSync || assignment.skippedPeriodNumber == periodNumber - nodeIds.size()) {
      rebuildCopy(assignment, assignment.shardStores, "whose merge of all runs lacks disk space");
    } else {
      assignment.skippedPeriodNumber = periodNumber;
    }
  }

  private void rebuildCopy(Assignment assignment, List<HashStore> shardStores, String reason) {
    LOG.info("rebuilding slot {} of the aggregates, {}", assignment.slot.formatName(), reason);
    assignment.stopCopy();
    assignment.scope = new ScopedLoop(loop);
    assignment.scope.onComplete(
        assignment.stopped,
        _ -> {
          shardStores.forEach(HashStore::clear);
          startCopy(assignment, shardStores);
        },
        failure -> {
          throw failure;
        });
  }

  /** Deletes the copies that lack disk space, the new ones first, and builds them again later. */
  private void applyDiskBudget(List<Assignment> serving) {
    List<Assignment> building =
        assignmentsBySlotId.values().stream().filter(item -> !serving.contains(item)).toList();
    // After a retirement, the new copies may fit where the serving ones do not.
    Use newUse = servingEviction.isEvicted() ? Use.DERIVED_DATA : Use.OPTIONAL_DATA;
    applyEviction(newEviction, building, newUse, /* mayRetry= */ true);
    applyEviction(
        servingEviction,
        serving,
        Use.DERIVED_DATA,
        /* mayRetry= */ building.isEmpty() || newEviction.isEvicted());
  }

  private void applyEviction(
      CopyEviction eviction, List<Assignment> assignments, Use use, boolean mayRetry) {
    long nowMillis = context.getClock().getMonotonicMillis();
    eviction.setSlotIds(assignments.stream().map(item -> item.slot.id()).toList(), nowMillis);
    long copyBytes = assignments.stream().mapToLong(Assignment::getProjectedDiskBytes).sum();
    eviction.updateState(stores.getSpareBytes(use), copyBytes, mayRetry, nowMillis);
    for (Assignment assignment : assignments) {
      if (assignment.isEvicted != eviction.isEvicted() && !assignment.shardStores.isEmpty()) {
        assignment.isEvicted = eviction.isEvicted();
        if (assignment.isEvicted) {
          evictCopy(assignment);
        } else {
          rebuildCopy(assignment, assignment.shardStores, "which had lacked disk space");
        }
      }
    }
  }

  private void evictCopy(Assignment assignment) {
    LOG.warn(
        "deleting slot {} of the aggregates, which lacks disk space", assignment.slot.formatName());
    assignment.stopCopy();
    assignment.stopped =
        assignment.stopped.thenCompose(_ -> stores.clearStores(assignment.shardStores));
  }

  private List<WaitReason> listWaitReasons() {
    String nodeId = context.getSelf().id();
    List<WaitReason> reasons = new ArrayList<>();
    if (unsyncedCount > 0 || !hasBeenReady) {
      reasons.add(WaitReason.Code.AGGREGATES_UNSYNCED.createReason(nodeId));
    }
    if ((servingEviction.isEvicted() || newEviction.isEvicted())
        && state.getProtocolVersion() >= ProtocolVersions.RELEASE_0_4_1) {
      reasons.add(
          WaitReason.Code.AGGREGATES_DISK_FULL.createReason(
              servingEviction.isEvicted() ? "serving" : "new", nodeId));
    }
    return reasons;
  }

  private void configureCopy(Assignment assignment, Placement placement) {
    if (assignment.copy != null) {
      assignment.copy.setMemoryBytes(getMemoryBytes() / assignmentsBySlotId.size());
      assignment.copy.setMinCut(
          placement.serving().slots().contains(assignment.slot) ? placement.minCut() : 0);
    }
  }

  private long getMemoryBytes() {
    return MemoryBudget.AGGREGATES.getBytes(context.getMemoryBytes());
  }

  private CompletableFuture<Answers> answerBatch(Batch batch) {
    if (batch.placement().length > 0) {
      view.adoptPlacement(Codec.decode(batch.placement(), Placement.class));
    }
    Placement placement = applyPlacement();
    if (batch.epoch() != epoch) {
      List<byte[]> contents = batch.epoch() < epoch ? List.of(Codec.encode(placement)) : List.of();
      return CompletableFuture.completedFuture(
          new Answers(epoch, 0, AggregateProtocol.Coverage.NONE, 0, contents));
    }
    Assignment assignment = assignmentsBySlotId.get(batch.slotId());
    if (assignment != null && assignment.isEvicted && batch.sections().isEmpty()) {
      // An empty batch reads the applied cut. A rebuilt copy answers only after a later flush.
      return CompletableFuture.completedFuture(
          new Answers(epoch, state.getJoinedCut(), AggregateProtocol.Coverage.NONE, 0, List.of()));
    }
    return getCopy(batch.slotId()).answerBatch(batch);
  }

  private SlotCopy getCopy(long slotId) {
    Assignment assignment = assignmentsBySlotId.get(slotId);
    if (assignment == null || assignment.copy == null) {
      throw ServiceException.unavailable(
          "node " + context.getSelf().id() + " has no copy of slot " + slotId);
    }
    return assignment.copy;
  }

  /**
   * An expired copy applies no cut, so it serves only while a move can replace it. The timeout
   * outlasts the move's wait for a scorer that is down.
   */
  private void rebuildUnreplacedCopies(long elapsedMillis) {
    boolean isBuilding =
        assignmentsBySlotId.values().stream()
            .anyMatch(item -> !item.isEvicted && item.getAppliedCut() == 0);
    for (Assignment assignment : assignmentsBySlotId.values()) {
      if (assignment.copy == null || !assignment.copy.hasExpired()) {
        assignment.unreplacedMillis = 0;
        continue;
      }
      assignment.unreplacedMillis += isBuilding ? 0 : elapsedMillis;
      if (lacksDiskSpace()
          || assignment.unreplacedMillis > 2 * context.getLimits().join().replacementMillis()) {
        rebuildCopy(assignment, assignment.shardStores, "which no new copy replaces");
      }
    }
  }

  /** Returns whether any scorer has deleted copies for lack of space, which stops a move. */
  private boolean lacksDiskSpace() {
    return Objects.requireNonNullElse(state.get(StateKeys.HEALTH), Health.GOOD)
        .waitReasons()
        .stream()
        .anyMatch(reason -> reason.code() == WaitReason.Code.AGGREGATES_DISK_FULL);
  }

  private void followJoin() {
    if (state.getJoinedCut() > joinedCut) {
      long nowMillis = context.getClock().getMonotonicMillis();
      rebuildUnreplacedCopies(Math.clamp(nowMillis - joinedMillis, 0, MAX_CUT_GAP_MILLIS));
      joinedCut = state.getJoinedCut();
      joinedMillis = nowMillis;
    }
    for (Assignment assignment : assignmentsBySlotId.values()) {
      if (assignment.copy != null) {
        assignment.copy.followCut(state.getJoinedCut());
      }
    }
  }

  private PlacementProtocol.Report createReport(PlacementProtocol.Poll poll) {
    Placement placement = applyPlacement();
    ReadCounts.Sum reads = readCounts.getSum();
    return new PlacementProtocol.Report(
        epoch,
        epoch > poll.epoch() ? placement : null,
        assignmentsBySlotId.values().stream()
            .map(
                item ->
                    new PlacementProtocol.CopyReport(
                        item.slot.id(),
                        item.getAppliedCut(),
                        item.listSyncedPeerIds(),
                        item.copy != null && item.copy.isOutdated()))
            .toList(),
        reads.readCount(),
        reads.unansweredCount());
  }

  private void reportState() {
    Placement placement = applyPlacement();
    List<Assignment> serving = listAssignments(List.of(placement.serving()));
    applyDiskBudget(serving);
    buildingCount = assignmentsBySlotId.size() - serving.size();
    unsyncedCount =
        (int) serving.stream().filter(item -> item.listSyncedPeerIds().isEmpty()).count();
    lagCutCount =
        serving.stream()
            .mapToLong(item -> Math.max(0, state.getJoinedCut() - item.getAppliedCut()))
            .max()
            .orElse(0);
    List<SlotCopy> copies =
        assignmentsBySlotId.values().stream()
            .map(item -> item.copy)
            .filter(Objects::nonNull)
            .toList();
    usedMemoryBytes = copies.stream().mapToLong(SlotCopy::getMemoryBytes).sum();
    usedDiskBytes = copies.stream().mapToLong(SlotCopy::getDiskBytes).sum();
    if (listAssignments(placement.listWrittenLayouts()).stream()
        .allMatch(item -> item.copy != null && item.copy.isReady())) {
      hasBeenReady = true;
      onReady.run();
    }
    Health current =
        new Health(
            serving.stream()
                .filter(item -> item.listSyncedPeerIds().size() < item.slot.nodeIds().size() - 1)
                .count(),
            listWaitReasons(),
            List.of());
    if (!current.equals(health)) {
      health = current;
      state.reportHealth("aggregates", current);
    }
  }

  private List<Assignment> listAssignments(List<Layout> layouts) {
    return assignmentsBySlotId.values().stream()
        .filter(item -> layouts.stream().anyMatch(layout -> layout.slots().contains(item.slot)))
        .toList();
  }
}
