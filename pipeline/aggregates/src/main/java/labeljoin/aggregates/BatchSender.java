package labeljoin.aggregates;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import labeljoin.aggregates.RequestBatch.Section;
import labeljoin.aggregates.copy.AggregateProtocol.Answers;
import labeljoin.core.aggregate.Aggregates;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.record.IdHasher;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.TickBarrier;
import org.jspecify.annotations.Nullable;

/**
 * Sends the {@link RequestBatch batches} of all threads to the copies, in rounds of one call for
 * each slot, since a call costs far more than a request in it. While the log has ticks, the threads
 * read their requests at each tick, and the last one to finish starts the round. Any other round
 * keeps a distance from the previous one. journal/decisions/aggregates-calls.md has the gain.
 */
abstract class BatchSender implements Aggregates {
  private static final long MIN_ROUND_INTERVAL_MICROS = 1000;
  private static final long MAX_ROUND_INTERVAL_MICROS = 4000;

  /** Between those limits, the interval keeps the calls of a large cluster at this distance. */
  private static final long INTERVAL_MICROS_PER_CALL = 500;

  /**
   * Every scorer calls every copy, so the calls of a round grow with the square of the cluster.
   * From this many slots on, a round takes two ticks. journal/decisions/aggregates-rounds.md has
   * the trade-off.
   */
  private static final int MIN_SLOW_ROUND_SLOT_COUNT = 3;

  /** How long a tick's round waits for a further thread. */
  private static final long BARRIER_TIMEOUT_MICROS = 600;

  final NodeContext context;
  final ClusterState state;
  final EventLoop loop;
  final LongSupplier tickMicros;
  final IdHasher idHasher;

  private final TickBarrier barrier = new TickBarrier();
  private final Queue<RequestBatch> unsentBatches = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean isRoundScheduled = new AtomicBoolean();
  private volatile EventLoop.@Nullable Timer roundTimer;
  private volatile long nextRoundNanos;

  BatchSender(NodeContext context, ClusterState state, EventLoop loop, LongSupplier tickMicros) {
    this.tickMicros = tickMicros;
    this.context = context;
    this.state = state;
    this.loop = loop;
    idHasher = new IdHasher(context.getCluster().idHashKey());
    nextRoundNanos = context.getClock().getMonotonicNanos();
  }

  @Override
  public final boolean isInUse() {
    return getRouting().hasSeries();
  }

  @Override
  public final boolean isComputed(int featureIndex) {
    return getRouting().placement().serving().declarations().stream()
        .anyMatch(declaration -> declaration.featureIndex() == featureIndex);
  }

  @Override
  public final long getDeadlineMillis() {
    return context.getLimits().aggregates().deadlineMillis();
  }

  @Override
  public final CompletableFuture<?> createDelay(long delayMillis) {
    return loop.createDelay(delayMillis);
  }

  @Override
  public final int getTicksPerRound() {
    return getRouting().placement().serving().slots().size() < MIN_SLOW_ROUND_SLOT_COUNT ? 1 : 2;
  }

  @Override
  public final Batch createBatch() {
    return new RequestBatch(this);
  }

  @Override
  public final Aggregates createDryRun() {
    return new DryRunSender(this);
  }

  @Override
  public final void countShedRequests(int requestCount) {
    int readCount = requestCount * getRouting().targets().getFirst().allSeries().size();
    countReads(readCount, readCount);
  }

  @Override
  public final Runnable createFlusher() {
    return new Runnable() {
      private long lastTick = Long.MIN_VALUE;

      @Override
      public void run() {
        long intervalMicros = tickMicros.getAsLong() * getTicksPerRound();
        long tick =
            intervalMicros == 0
                ? lastTick
                : Math.floorDiv(context.getClock().getWallMicros(), intervalMicros);
        if (tick == lastTick) {
          scheduleRound();
        } else if (barrier.countArrival(tick)) {
          loop.execute(BatchSender.this::sendRound);
        } else {
          scheduleRound(BARRIER_TIMEOUT_MICROS);
        }
        lastTick = tick;
      }
    };
  }

  final void queueBatch(RequestBatch batch) {
    unsentBatches.add(batch);
  }

  final void scheduleRound() {
    scheduleRound((nextRoundNanos - context.getClock().getMonotonicNanos()) / 1000);
  }

  private void scheduleRound(long delayMicros) {
    if (!isRoundScheduled.compareAndSet(false, true)) {
      return;
    }
    if (delayMicros > 0) {
      roundTimer = loop.scheduleMicros(delayMicros, this::sendRound);
    } else {
      loop.execute(this::sendRound);
    }
  }

  private void sendRound() {
    // In this order, a batch whose timer is cancelled is in the queue when it is drained below.
    EventLoop.Timer timer = roundTimer;
    if (timer != null) {
      timer.cancel();
    }
    long startNanos = context.getClock().getMonotonicNanos();
    nextRoundNanos = startNanos + 1000 * MIN_ROUND_INTERVAL_MICROS;
    isRoundScheduled.set(false);
    Routing routing = getRouting();
    Map<Integer, List<Section>> sectionsBySlot = new TreeMap<>();
    for (RequestBatch batch = unsentBatches.poll(); batch != null; batch = unsentBatches.poll()) {
      for (Section section : batch.startCalls(routing)) {
        sectionsBySlot.computeIfAbsent(section.slotIndex, _ -> new ArrayList<>()).add(section);
      }
    }
    long intervalMicros = sectionsBySlot.size() * INTERVAL_MICROS_PER_CALL;
    nextRoundNanos =
        startNanos
            + 1000
                * Math.clamp(intervalMicros, MIN_ROUND_INTERVAL_MICROS, MAX_ROUND_INTERVAL_MICROS);
    sectionsBySlot.forEach((slotIndex, sections) -> sendSections(routing, slotIndex, sections));
  }

  private void sendSections(Routing routing, int slotIndex, List<Section> sections) {
    loop.onComplete(
        callCopies(routing, slotIndex, sections.stream().map(Section::finishRequests).toList()),
        answers -> {
          for (int index = 0; index < sections.size(); index++) {
            sections.get(index).setAnswers(answers, index);
          }
        },
        failure -> {
          throw failure;
        });
  }

  abstract Routing getRouting();

  /** Returns the answers of two copies, or none, and never fails. Call it on the loop. */
  abstract CompletableFuture<List<Answers>> callCopies(
      Routing routing, int slotIndex, List<byte[]> sections);

  abstract void countReads(int readCount, int unansweredCount);
}
