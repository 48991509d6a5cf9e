package labeljoin.aggregates;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.aggregates.copy.CopyHost;
import labeljoin.aggregates.copy.Slot;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.core.aggregate.Series;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cut.Cuts;
import labeljoin.core.join.JoinReader;
import labeljoin.core.runtime.Loop;
import labeljoin.core.runtime.NodeContext;
import org.jspecify.annotations.Nullable;

/** A scorer's access to the aggregates: it sends each batch to three copies, and awaits two. */
public final class AggregateService extends BatchSender {
  /** Applies while a slot's last batch got no two answers, so that scoring keeps its bound. */
  private static final long OUTAGE_DEADLINE_MILLIS = 10;

  /** Without the join no copy can catch up, and a scorer must become ready all the same. */
  private static final long MAX_START_WAIT_MILLIS = 20_000;

  private final LongConsumer readCounter;
  private final LongConsumer unansweredCounter;
  private final List<Slot> slots;
  private final long[] slotEnds;
  private final List<Slot> ownSlots;
  private final long startMillis;

  /** By slot index. These two are used on the loop. */
  private final boolean[] outages;

  private long nextBatchId;
  private volatile boolean hasBeenInSync;

  private AggregateService(NodeContext context, List<Series> allSeries) {
    super(context, allSeries, context.createLoop(Loop.AGGREGATE_CALLS));
    slots = Slot.listSlots(context.getCluster());
    slotEnds = slots.stream().mapToLong(Slot::toPosition).toArray();
    ownSlots =
        slots.stream().filter(slot -> slot.nodeIds().contains(context.getSelf().id())).toList();
    outages = new boolean[slots.size()];
    nextBatchId = context.createRandom().nextLong();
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

  /** Returns null on a cluster without aggregates. */
  public static @Nullable AggregateService create(NodeContext context) {
    List<Series> allSeries = Series.listSeries(context.getCluster());
    return allSeries.isEmpty() ? null : new AggregateService(context, allSeries);
  }

  /** Starts this scorer's copies, if it has any. They fail and restart as a role. */
  public void startCopies(NodeContext role, ClusterState roleState, Cuts cuts, JoinReader join) {
    if (!ownSlots.isEmpty()) {
      new CopyHost(role, roleState, cuts, join, allSeries, ownSlots, SeriesIndex.Shape.DEFAULT)
          .start(() -> hasBeenInSync = true);
    }
  }

  @Override
  void countReads(int readCount, int unansweredCount) {
    readCounter.accept(readCount);
    if (unansweredCount > 0) {
      unansweredCounter.accept(unansweredCount);
    }
  }

  @Override
  public boolean isReady() {
    return hasBeenInSync
        || ownSlots.isEmpty()
        || context.getClock().getMonotonicMillis() - startMillis > MAX_START_WAIT_MILLIS;
  }

  /** Any two copies include one of the two that answer this empty batch. */
  @Override
  public CompletableFuture<Long> readAppliedCut() {
    CompletableFuture<Long> minCut = CompletableFuture.completedFuture(Long.MAX_VALUE);
    for (Slot slot : slots) {
      minCut =
          minCut.thenCombine(
              loop.submit(() -> callCopies(slot.index(), new byte[0])).thenCompose(call -> call),
              (cut, answers) ->
                  Math.min(cut, answers.stream().mapToLong(Answers::appliedCut).min().orElse(0)));
    }
    return minCut;
  }

  @Override
  int findSlotIndex(SeriesKey key) {
    int index = Arrays.binarySearch(slotEnds, key.getPosition());
    return index >= 0 ? index + 1 : -index - 1;
  }

  @Override
  CompletableFuture<List<Answers>> callCopies(int slotIndex, byte[] requests) {
    QuorumCall call = new QuorumCall(slotIndex);
    var batch = new AggregateProtocol.Batch(slotIndex, nextBatchId++, requests);
    long deadlineMillis = context.getLimits().aggregates().deadlineMillis();
    for (String nodeId : slots.get(slotIndex).nodeIds()) {
      loop.onComplete(
          context.getNetwork().call(nodeId, AggregateProtocol.COUNT, batch, deadlineMillis, loop),
          call::addAnswers,
          _ -> call.addFailure());
    }
    if (outages[slotIndex]) {
      loop.scheduleMillis(OUTAGE_DEADLINE_MILLIS, () -> call.result.complete(List.of()));
    }
    return call.result;
  }

  private final class QuorumCall {
    final CompletableFuture<List<Answers>> result = new CompletableFuture<>();
    private final int slotIndex;
    private @Nullable Answers first;
    private int answerCount;
    private int failureCount;

    QuorumCall(int slotIndex) {
      this.slotIndex = slotIndex;
    }

    void addAnswers(Answers answers) {
      answerCount++;
      if (first == null) {
        first = answers;
      } else if (answerCount == 2) {
        outages[slotIndex] = false;
        result.complete(List.of(first, answers));
      }
    }

    void addFailure() {
      if (++failureCount == slots.get(slotIndex).nodeIds().size() - 1) {
        outages[slotIndex] = true;
        result.complete(List.of());
      }
    }
  }
}
