package labeljoin.aggregates;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.CopyHost;
import labeljoin.aggregates.copy.ReadCounts;
import labeljoin.aggregates.placement.Placement;
import labeljoin.aggregates.placement.PlacementView;
import labeljoin.aggregates.placement.Slot;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cut.Cuts;
import labeljoin.core.format.Codec;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** A scorer's access to the aggregates: it sends each batch to three copies, and awaits two. */
public final class AggregateService extends BatchSender {
  /** Applies while a slot's last batch got no two answers, so that scoring keeps its bound. */
  private static final long OUTAGE_DEADLINE_MILLIS = 10;

  /** Without the join no copy can catch up, and a scorer must become ready all the same. */
  private static final long MAX_START_WAIT_MILLIS = 20_000;

  private final PlacementView view;
  private final IdHasher hasher;
  private final ReadCounts readCounts;
  private final LongConsumer readCounter;
  private final LongConsumer unansweredCounter;
  private final long startMillis;

  /** These two are used on the loop. The id is 0 until the first batch. */
  private final Set<Long> outageSlotIds = new HashSet<>();

  private long lastBatchId;
  private volatile Routing lastRouting;
  private volatile boolean hasBeenInSync;

  public AggregateService(NodeContext context, ClusterState state) {
    super(context, state, context.createLoop(Loop.AGGREGATE_CALLS));
    view = new PlacementView(context.getCluster(), state);
    hasher = new IdHasher(context.getCluster().idHashKey());
    lastRouting = Routing.create(view.getPlacement(), hasher);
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
      routing = Routing.create(placement, hasher);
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
    for (Routing.Target target : routing.targets()) {
      for (Slot slot : target.layout().slots()) {
        minCut =
            minCut.thenCombine(
                loop.submit(() -> callCopies(routing, slot, false, new byte[0]))
                    .thenCompose(call -> call),
                (cut, answers) ->
                    Math.min(cut, answers.stream().mapToLong(Answers::appliedCut).min().orElse(0)));
      }
    }
    return minCut;
  }

  @Override
  CompletableFuture<List<Answers>> callCopies(
      Routing routing, Slot slot, boolean isRead, byte[] requests) {
    lastBatchId = lastBatchId == 0 ? context.createRandom().nextLong() : lastBatchId + 1;
    QuorumCall call = new QuorumCall(routing.placement(), slot);
    var batch =
        new AggregateProtocol.Batch(
            routing.placement().epoch(), slot.id(), lastBatchId, isRead, requests, new byte[0]);
    slot.nodeIds().forEach(nodeId -> call.callCopy(nodeId, batch));
    if (outageSlotIds.contains(slot.id())) {
      loop.scheduleMillis(OUTAGE_DEADLINE_MILLIS, () -> call.result.complete(List.of()));
    }
    return call.result;
  }

  private final class QuorumCall {
    final CompletableFuture<List<Answers>> result = new CompletableFuture<>();
    private final Placement placement;
    private final Slot slot;
    private @Nullable Answers first;
    private int failureCount;

    QuorumCall(Placement placement, Slot slot) {
      this.placement = placement;
      this.slot = slot;
    }

    void callCopy(String nodeId, AggregateProtocol.Batch batch) {
      long deadlineMillis = context.getLimits().aggregates().deadlineMillis();
      loop.onComplete(
          context.getNetwork().call(nodeId, AggregateProtocol.COUNT, batch, deadlineMillis, loop),
          answers -> handleAnswers(nodeId, batch, answers),
          _ -> addFailure());
    }

    /** Whichever side has the newer placement passes it on, so neither needs the controller. */
    private void handleAnswers(String nodeId, AggregateProtocol.Batch batch, Answers answers) {
      if (answers.epoch() < placement.epoch()) {
        callCopy(nodeId, batch.withPlacement(Codec.encode(placement)));
      } else if (answers.epoch() > placement.epoch()) {
        view.adoptPlacement(Codec.decode(answers.content(), Placement.class));
        result.complete(List.of());
      } else if (first == null) {
        first = answers;
      } else {
        outageSlotIds.remove(slot.id());
        result.complete(List.of(first, answers));
      }
    }

    private void addFailure() {
      if (++failureCount == slot.nodeIds().size() - 1) {
        outageSlotIds.add(slot.id());
        result.complete(List.of());
      }
    }
  }
}
