package labeljoin.aggregates;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.CopyHost;
import labeljoin.aggregates.copy.ReadCounts;
import labeljoin.aggregates.placement.LayoutPlanner;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.PlacementView;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;

/** A scorer's access to the aggregates: it sends each batch to the copies of its slots. */
public final class AggregateService extends BatchSender {
  /** Without the join no copy can catch up, and a scorer must become ready all the same. */
  private static final long MAX_START_WAIT_MILLIS = 20_000;

  private final PlacementView view;
  private final IdHasher hasher;
  private final ReadCounts readCounts;
  private final LongConsumer readCounter;
  private final LongConsumer unansweredCounter;
  private final SlotCaller.CallMetrics callMetrics;
  private final long startMillis;

  /** These two are used on the loop. The id is 0 until the first batch. */
  private final Map<Long, SlotCaller> callersBySlotId = new HashMap<>();

  private long lastBatchId;
  private volatile Routing lastRouting;
  private volatile boolean hasBeenInSync;

  /** {@code tickMicros} gives the interval of the log's ticks, or 0 while it has none. */
  public AggregateService(NodeContext context, ClusterState state, LongSupplier tickMicros) {
    super(context, state, context.createLoop(Loop.AGGREGATE_CALLS), tickMicros);
    view = new PlacementView(context.getCluster(), state);
    hasher = new IdHasher(context.getCluster().idHashKey());
    lastRouting =
        Routing.create(
            view.getPlacement(), hasher, state, context.getCluster().config().dedupeWindowMillis());
    readCounts = new ReadCounts(context.getClock());
    startMillis = context.getClock().getMonotonicMillis();
    readCounter =
        context
            .getMetrics()
            .addCounter("aggregate_reads_total", "Reads of one key's aggregates for a request.");
    unansweredCounter =
        context
            .getMetrics()
            .addCounter(
                "aggregate_unanswered_reads_total",
                "Those reads that two copies did not answer in time, so their values are missing.");
    callMetrics = SlotCaller.CallMetrics.register(context.getMetrics());
  }

  /** Starts to run this scorer's copies. They fail and restart as a role. */
  public void startCopies(NodeContext role, ClusterState roleState, Cuts cuts, JoinReader join) {
    new CopyHost(role, roleState, cuts, join, view, readCounts, () -> hasBeenInSync = true).start();
  }

  @Override
  Routing getRouting() {
    Placement placement = view.getPlacement();
    Routing routing = lastRouting;
    if (routing.placement().epoch() < placement.epoch()) {
      routing =
          Routing.create(
              placement, hasher, state, context.getCluster().config().dedupeWindowMillis());
      lastRouting = routing;
    }
    return routing;
  }

  @Override
  void countReads(int readCount, int unansweredCount) {
    readCounts.countReads(readCount, unansweredCount);
    readCounter.accept(readCount);
    unansweredCounter.accept(unansweredCount);
  }

  @Override
  public boolean isReady() {
    return hasBeenInSync
        || context.getClock().getMonotonicMillis() - startMillis > MAX_START_WAIT_MILLIS
        || view.getPlacement().listWrittenLayouts().stream()
            .allMatch(layout -> layout.listSlots(context.getSelf().id()).isEmpty());
  }

  /**
   * Any two copies include one of the two that answer this empty batch. A layout that stores no
   * requests yet applies a later flush before it serves.
   */
  @Override
  public CompletableFuture<Long> readAppliedCut() {
    Routing routing = getRouting();
    if (!routing.hasSeries()) {
      JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
      return CompletableFuture.completedFuture(progress == null ? 0 : progress.joinedCut());
    }
    CompletableFuture<Long> minCut = CompletableFuture.completedFuture(Long.MAX_VALUE);
    for (int index = 0; index < routing.slots().size(); index++) {
      int slotIndex = index;
      minCut =
          minCut.thenCombine(
              loop.submit(() -> callCopies(routing, slotIndex, List.of()))
                  .thenCompose(call -> call),
              (cut, answers) ->
                  Math.min(cut, answers.stream().mapToLong(Answers::appliedCut).min().orElse(0)));
    }
    return minCut;
  }

  @Override
  CompletableFuture<List<Answers>> callCopies(
      Routing routing, int slotIndex, List<byte[]> sections) {
    lastBatchId = lastBatchId == 0 ? context.createRandom().nextLong() : lastBatchId + 1;
    Slot slot = routing.slots().get(slotIndex);
    return getCaller(routing, slot)
        .callCopies(
            routing.placement(),
            new AggregateProtocol.Batch(
                routing.placement().epoch(),
                slot.id(),
                lastBatchId,
                routing.isRead(slotIndex)
                    ? AggregateProtocol.Mode.READ
                    : AggregateProtocol.Mode.STORE,
                /* peerIndex= */ 0,
                sections,
                new byte[0]));
  }

  private SlotCaller getCaller(Routing routing, Slot slot) {
    SlotCaller caller = callersBySlotId.get(slot.id());
    if (caller == null) {
      callersBySlotId.keySet().retainAll(routing.slots().stream().map(Slot::id).toList());
      int zoneIndex =
          LayoutPlanner.listZones(context.getCluster()).indexOf(context.getSelf().zone());
      caller = new SlotCaller(context, loop, view, slot, zoneIndex, callMetrics);
      callersBySlotId.put(slot.id(), caller);
    }
    return caller;
  }
}
