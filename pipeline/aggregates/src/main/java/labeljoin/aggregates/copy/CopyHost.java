package labeljoin.aggregates.copy;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.AggregateProtocol.Batch;
import labeljoin.aggregates.placement.Layout;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.PlacementProtocol;
import labeljoin.aggregates.placement.PlacementView;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Codec;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.limits.MemoryBudget;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.Network;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.ScopedLoop;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs and serves the copies that the placement gives this scorer, and reports their state. */
public final class CopyHost {
  private static final Logger LOG = LoggerFactory.getLogger(CopyHost.class);
  private static final long REPORT_PERIOD_MILLIS = 100;

  /** A slot of this scorer. It has a copy once its store is open. */
  private final class Assignment {
    final Layout layout;
    final Slot slot;
    final String storeName;
    ScopedLoop scope = new ScopedLoop(loop);
    @Nullable SlotCopy copy;

    Assignment(Layout layout, Slot slot) {
      this.layout = layout;
      this.slot = slot;
      storeName = CopyStores.getStoreName(layout, slot);
    }

    void stopCopy() {
      scope.close();
      if (copy != null) {
        copy.closeScan();
      }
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
  private final Map<Long, Assignment> assignmentsBySlotId = new TreeMap<>();
  private long epoch = -1;
  private boolean isReporting;
  private Health health = Health.GOOD;
  private volatile int unsyncedCount;
  private volatile int buildingCount;
  private volatile long lagCutCount;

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
    stores = new CopyStores(context, state);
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
    state.subscribe(Placement.STATE_KEY, loop, _ -> applyPlacement());
    loop.execute(this::applyPlacement);
    Network network = context.getNetwork();
    network.serve(
        AggregateProtocol.COUNT,
        new SheddingLoop(
            loop, context.getClock(), context.getLimits().aggregates().deadlineMillis()),
        (_, batch) -> CompletableFuture.completedFuture(answerBatch(batch)));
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
    Map<Long, Assignment> dropped = new HashMap<>(assignmentsBySlotId);
    for (Layout layout : placement.listLayouts()) {
      List<Slot> slots = layout.listSlots(context.getSelf().id());
      for (Slot slot : slots) {
        dropped.remove(slot.id());
        assignmentsBySlotId.computeIfAbsent(
            slot.id(), _ -> openCopy(new Assignment(layout, slot), slots.size()));
      }
    }
    dropped.values().forEach(Assignment::stopCopy);
    assignmentsBySlotId.keySet().removeAll(dropped.keySet());
    assignmentsBySlotId.values().forEach(assignment -> configureCopy(assignment, placement));
    if (epoch > 0) {
      Set<String> storeNames =
          assignmentsBySlotId.values().stream()
              .map(assignment -> assignment.storeName)
              .collect(Collectors.toSet());
      stores.deleteOtherStores(storeNames, epoch);
    }
    if (!isReporting && !assignmentsBySlotId.isEmpty()) {
      isReporting = true;
      state.subscribe(StateKeys.JOIN_PROGRESS, loop, _ -> followJoin());
      loop.repeatMillis(REPORT_PERIOD_MILLIS, this::reportState);
    }
    return placement;
  }

  private Assignment openCopy(Assignment assignment, int slotCount) {
    assignment.scope.onComplete(
        stores.openStore(assignment.storeName, getMemoryBytes() / slotCount),
        store -> startCopy(assignment, store),
        failure -> {
          throw failure;
        });
    return assignment;
  }

  private void startCopy(Assignment assignment, KeyValueStore store) {
    Runnable rebuild =
        () -> {
          LOG.info(
              "rebuilding slot {} of the aggregates, whose cut is unknown",
              assignment.slot.formatName());
          assignment.scope.close();
          assignment.scope = new ScopedLoop(loop);
          store.clear();
          startCopy(assignment, store);
        };
    SlotCopy copy =
        new SlotCopy(
            copyContext, assignment.scope, assignment.layout, assignment.slot, store, rebuild);
    assignment.copy = copy;
    configureCopy(assignment, view.getPlacement());
    copy.start();
    copy.followCut(getJoinedCut());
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

  private Answers answerBatch(Batch batch) {
    if (batch.placement().length > 0) {
      view.adoptPlacement(Codec.decode(batch.placement(), Placement.class));
    }
    Placement placement = applyPlacement();
    if (batch.epoch() != epoch) {
      return new Answers(epoch, 0, batch.epoch() < epoch ? Codec.encode(placement) : new byte[0]);
    }
    SlotCopy copy = getCopy(batch.slotId());
    return new Answers(epoch, copy.getAppliedCut(), copy.answerBatch(batch));
  }

  private SlotCopy getCopy(long slotId) {
    Assignment assignment = assignmentsBySlotId.get(slotId);
    if (assignment == null || assignment.copy == null) {
      throw ServiceException.unavailable(
          "node " + context.getSelf().id() + " has no copy of slot " + slotId);
    }
    return assignment.copy;
  }

  private void followJoin() {
    for (Assignment assignment : assignmentsBySlotId.values()) {
      if (assignment.copy != null) {
        assignment.copy.followCut(getJoinedCut());
      }
    }
  }

  private long getJoinedCut() {
    JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
    return progress == null ? 0 : progress.joinedCut();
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
                        item.slot.id(), item.getAppliedCut(), item.listSyncedPeerIds()))
            .toList(),
        reads.readCount(),
        reads.unansweredCount());
  }

  private void reportState() {
    Placement placement = applyPlacement();
    List<Assignment> serving = listAssignments(List.of(placement.serving()));
    buildingCount = assignmentsBySlotId.size() - serving.size();
    unsyncedCount =
        (int) serving.stream().filter(item -> item.listSyncedPeerIds().isEmpty()).count();
    lagCutCount =
        serving.stream()
            .mapToLong(item -> Math.max(0, getJoinedCut() - item.getAppliedCut()))
            .max()
            .orElse(0);
    Health current =
        new Health(
            serving.stream()
                .filter(item -> item.listSyncedPeerIds().size() < item.slot.nodeIds().size() - 1)
                .count(),
            unsyncedCount == 0
                ? List.of()
                : List.of(WaitReason.Code.AGGREGATES_UNSYNCED.createReason(context.getSelf().id())),
            List.of());
    if (!current.equals(health)) {
      health = current;
      state.reportHealth("aggregates", current);
    }
    if (listAssignments(placement.listWrittenLayouts()).stream()
        .allMatch(item -> item.copy != null && item.copy.isReady())) {
      onReady.run();
    }
  }

  private List<Assignment> listAssignments(List<Layout> layouts) {
    return assignmentsBySlotId.values().stream()
        .filter(item -> layouts.stream().anyMatch(layout -> layout.slots().contains(item.slot)))
        .toList();
  }
}
