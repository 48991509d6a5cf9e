package labeljoin.aggregates.copy;

import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.HashStore;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;

/**
 * Flushes an index's store, and has it merge all runs in time for expired rows to leave the disk.
 * Under heavy traffic, the store does both more often by itself.
 */
final class IndexMaintenance {
  /**
   * When all runs are merged.
   *
   * @param eventMillis after this much event time, unless the store is large
   * @param maxEventMillis after this much at any size
   * @param minWallMillis but never more often
   */
  record SweepPeriod(long eventMillis, LongSupplier maxEventMillis, long minWallMillis) {}

  /** Bounds the cuts that a restart applies again. */
  private static final long FLUSH_PERIOD_MILLIS = 30_000;

  /** The mean rate at which optional sweeps rewrite a store. */
  private static final long SWEPT_BYTES_PER_MILLISECOND = 4000;

  private static final long TICK_MILLIS = 100;

  /** Requests wait behind this many trees, once in each millisecond. */
  private static final int TREES_PER_STEP = 2;

  private final SeriesIndex index;
  private final HashStore store;
  private final EventLoop loop;
  private final Clock clock;
  private final SweepPeriod period;
  private long lastFlushMillis;
  private long lastSweepMillis;
  private LongConsumer blockedSweepListener = _ -> {};

  /** The index's time at the last tick, in units of {@link SweepPeriod#maxEventMillis}. */
  private long periodNumber = Long.MAX_VALUE;

  private boolean isVisitingTrees;
  private volatile long memoryBytes;

  IndexMaintenance(
      SeriesIndex index, HashStore store, EventLoop loop, Clock clock, SweepPeriod period) {
    this.index = index;
    this.store = store;
    this.loop = loop;
    this.clock = clock;
    this.period = period;
    lastFlushMillis = clock.getMonotonicMillis();
    lastSweepMillis = lastFlushMillis;
  }

  /**
   * {@code listener} gets the number of each {@link SweepPeriod#maxEventMillis} at whose start a
   * sweep is overdue, and does not fit on the disk. Call it before {@link #start}.
   */
  void setBlockedSweepListener(LongConsumer listener) {
    blockedSweepListener = listener;
  }

  void start() {
    loop.repeatMillis(TICK_MILLIS, this::runTick);
  }

  /** Returns that of the index at the last tick. Any thread may call it. */
  long getMemoryBytes() {
    return memoryBytes;
  }

  private void runTick() {
    store.runTick();
    long nowMillis = clock.getMonotonicMillis();
    boolean isSweepDue = isSweepDue(nowMillis - lastSweepMillis);
    if ((isSweepDue || nowMillis - lastFlushMillis >= FLUSH_PERIOD_MILLIS)
        && store.startFlush(isSweepDue)) {
      lastFlushMillis = nowMillis;
      lastSweepMillis = isSweepDue ? nowMillis : lastSweepMillis;
    }
    memoryBytes = index.getMemoryBytes();
    if (!isVisitingTrees) {
      visitTrees();
    }
    reportBlockedSweep();
  }

  private void reportBlockedSweep() {
    long periodMillis = period.maxEventMillis.getAsLong();
    long time = index.getMinRequestTime();
    long previousNumber = periodNumber;
    periodNumber = Math.floorDiv(time, periodMillis);
    if (periodNumber > previousNumber
        && time - store.getFullMergeTime() >= periodMillis
        && store.isFullMergeBlocked()) {
      blockedSweepListener.accept(periodNumber);
    }
  }

  private void visitTrees() {
    int treeCount = 0;
    while (treeCount < TREES_PER_STEP && index.visitReportedKey()) {
      treeCount++;
    }
    isVisitingTrees = treeCount == TREES_PER_STEP;
    if (isVisitingTrees) {
      loop.scheduleMillis(1, this::visitTrees);
    }
  }

  private boolean isSweepDue(long wallMillis) {
    if (wallMillis < period.minWallMillis) {
      return false;
    }
    long eventMillis = index.getMinRequestTime() - store.getFullMergeTime();
    return (eventMillis >= period.eventMillis
            && wallMillis >= store.getDiskBytes() / SWEPT_BYTES_PER_MILLISECOND)
        || (wallMillis >= FLUSH_PERIOD_MILLIS && eventMillis >= period.maxEventMillis.getAsLong());
  }
}
