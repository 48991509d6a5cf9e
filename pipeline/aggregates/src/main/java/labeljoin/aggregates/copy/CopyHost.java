package labeljoin.aggregates.copy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.Series;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinProgress;
import labeljoin.core.join.JoinReader;
import labeljoin.core.limits.MemoryBudget;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.ScopedLoop;
import labeljoin.core.storage.KeyValueStore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs and serves a scorer's copies of slots, and reports their state. */
public final class CopyHost {
  private static final Logger LOG = LoggerFactory.getLogger(CopyHost.class);
  private static final long REPORT_PERIOD_MILLIS = 100;

  private final NodeContext context;
  private final ClusterState state;
  private final Cuts cuts;
  private final JoinReader join;
  private final List<Series> allSeries;
  private final List<Slot> slots;
  private final SeriesIndex.Shape shape;
  private final EventLoop loop;
  private final Map<Integer, SlotCopy> copiesBySlotIndex = new TreeMap<>();
  private Health health = Health.GOOD;
  private volatile int unsyncedCount;
  private volatile long lagCutCount;

  /** {@code slots} are those that this scorer has a copy of. */
  public CopyHost(
      NodeContext context,
      ClusterState state,
      Cuts cuts,
      JoinReader join,
      List<Series> allSeries,
      List<Slot> slots,
      SeriesIndex.Shape shape) {
    this.context = context;
    this.state = state;
    this.cuts = cuts;
    this.join = join;
    this.allSeries = allSeries;
    this.slots = slots;
    this.shape = shape;
    unsyncedCount = slots.size();
    loop = context.createLoop(Loop.AGGREGATES);
  }

  /**
   * {@code onReady} is called on the host's loop whenever all copies are {@link SlotCopy#isReady
   * ready}.
   */
  public void start(Runnable onReady) {
    context
        .getMetrics()
        .addGauge(
            "aggregate_unsynced_copies",
            "This scorer's copies of aggregates that do not answer.",
            () -> unsyncedCount);
    context
        .getMetrics()
        .addGauge(
            "aggregate_lag_cuts",
            "The joined cuts that one of this scorer's copies of aggregates has yet to apply.",
            () -> (double) lagCutCount);
    loop.execute(
        () -> {
          for (Slot slot : slots) {
            startCopy(
                slot, context.getDisk().openStore("aggregates/" + slot.index(), getCopyBytes()));
          }
          serveEndpoints();
          state.subscribe(StateKeys.JOIN_PROGRESS, loop, _ -> followJoin());
          loop.repeatMillis(REPORT_PERIOD_MILLIS, () -> reportState(onReady));
        });
  }

  private void startCopy(Slot slot, KeyValueStore store) {
    ScopedLoop scope = new ScopedLoop(loop);
    Runnable rebuild =
        () -> {
          LOG.info("rebuilding slot {} of the aggregates, whose cut is unknown", slot.index());
          scope.close();
          store.clear();
          startCopy(slot, store);
          followJoin();
        };
    SlotCopy copy =
        new SlotCopy(
            context, scope, cuts, join, slot, allSeries, store, shape, getCopyBytes(), rebuild);
    copiesBySlotIndex.put(slot.index(), copy);
    copy.start();
  }

  private long getCopyBytes() {
    return MemoryBudget.AGGREGATES.getBytes(context.getMemoryBytes()) / slots.size();
  }

  private void serveEndpoints() {
    context
        .getNetwork()
        .serve(
            AggregateProtocol.COUNT,
            loop,
            (_, batch) ->
                CompletableFuture.completedFuture(getCopy(batch.slotIndex()).answerBatch(batch)));
    context
        .getNetwork()
        .serve(
            AggregateProtocol.SYNC,
            loop,
            (peerId, request) ->
                CompletableFuture.completedFuture(
                    getCopy(request.slotIndex()).answerPeer(peerId, request)));
  }

  private SlotCopy getCopy(int slotIndex) {
    SlotCopy copy = copiesBySlotIndex.get(slotIndex);
    if (copy == null) {
      throw ServiceException.unavailable(
          "node " + context.getSelf().id() + " has no copy of slot " + slotIndex);
    }
    return copy;
  }

  private void followJoin() {
    copiesBySlotIndex.values().forEach(copy -> copy.followCut(getJoinedCut()));
  }

  private long getJoinedCut() {
    JoinProgress progress = state.get(StateKeys.JOIN_PROGRESS);
    return progress == null ? 0 : progress.joinedCut();
  }

  private void reportState(Runnable onReady) {
    List<SlotCopy> copies = List.copyOf(copiesBySlotIndex.values());
    unsyncedCount = (int) copies.stream().filter(copy -> !copy.isInSync()).count();
    long appliedCut = copies.stream().mapToLong(SlotCopy::getAppliedCut).min().orElseThrow();
    lagCutCount = Math.max(0, getJoinedCut() - appliedCut);
    Health current =
        new Health(
            copies.stream().filter(copy -> !copy.isInSyncWithAllPeers()).count(),
            unsyncedCount == 0
                ? List.of()
                : List.of(WaitReason.Code.AGGREGATES_UNSYNCED.createReason(context.getSelf().id())),
            List.of());
    if (!current.equals(health)) {
      health = current;
      state.reportHealth("aggregates", current);
    }
    if (copies.stream().allMatch(SlotCopy::isReady)) {
      onReady.run();
    }
  }
}
