package labeljoin.aggregates.copy;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.format.ByteReader;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.ScopedLoop;
import labeljoin.core.storage.KeyValueStore;
import org.jspecify.annotations.Nullable;

/**
 * The index of one part of a copy's keys, on its own loop. The host calls its methods, which take
 * effect in that order, except for {@link #applyChanges}. Futures complete on any thread.
 */
final class CopyShard {
  /** Bounds the cuts that a restart applies again. */
  private static final long SYNC_PERIOD_MILLIS = 30_000;

  /** Half of the wall time by which a large key's rows may be later than a request. */
  private static final long SLACK_WALL_MILLIS = 500;

  /** Expired rows are deleted this often in the shortest of the series' longest windows. */
  private static final int SWEEPS_PER_WINDOW = 16;

  /**
   * A request waits behind the join's changes for about this long, unless the loop is saturated.
   */
  private static final long MIN_SLICE_NANOS = 100_000;

  private static final long MAX_SLICE_NANOS = 5_000_000;
  private static final int CHANGES_PER_STEP = 64;

  private final Clock clock;
  private final EventLoop thread;
  private final ScopedLoop loop;
  private final SeriesIndex index;
  private final byte @Nullable [] initialMetadata;

  CopyShard(NodeContext context, EventLoop thread, List<Series> allSeries, KeyValueStore store) {
    clock = context.getClock();
    this.thread = thread;
    loop = new ScopedLoop(thread);
    index =
        new SeriesIndex(
            store,
            allSeries,
            SeriesIndex.Shape.DEFAULT,
            /* cacheBytes= */ 0,
            context.getCluster().config().dedupeWindowMillis(),
            context.getClusterClock().toEventDuration(SLACK_WALL_MILLIS));
    initialMetadata = index.readMetadata();
    long windowMillis =
        allSeries.stream().mapToLong(Series::getLongestWindowMillis).min().orElseThrow();
    long sweepPeriodMillis =
        Math.max(
            ExpirySweep.MIN_PERIOD_MILLIS,
            (long) (windowMillis / context.getCluster().config().clockSpeed() / SWEEPS_PER_WINDOW));
    new ExpirySweep(index, loop, sweepPeriodMillis).start();
    loop.repeatMillis(SYNC_PERIOD_MILLIS, store::startSync);
  }

  /** Returns what the store had when it was opened. */
  byte @Nullable [] getInitialMetadata() {
    return initialMetadata;
  }

  boolean isOverloaded() {
    return thread.isStalled();
  }

  void setMemoryBytes(long memoryBytes) {
    loop.execute(() -> index.setMaxCacheBytes(memoryBytes));
  }

  /** Stores the requests, and calls {@code onAnswers} with their encoded answers. */
  void answerRequests(byte[] requests, Consumer<byte[]> onAnswers) {
    loop.execute(() -> onAnswers.accept(index.answerBatch(requests)));
  }

  void storeRequests(byte[] requests) {
    loop.execute(
        () -> {
          for (ByteReader reader = new ByteReader(requests); reader.getRemaining() > 0; ) {
            index.countRequest(KeyRows.decode(reader));
          }
        });
  }

  /** Stores the join's changes in slices, between which later calls take effect. */
  CompletableFuture<Boolean> applyChanges(byte[] changes) {
    CompletableFuture<Boolean> applied = new CompletableFuture<>();
    scheduleSlice(new ByteReader(changes), applied);
    return applied;
  }

  /** A slice lasts half as long as it has waited, so the join gets a third of a saturated loop. */
  private void scheduleSlice(ByteReader changes, CompletableFuture<Boolean> applied) {
    long queuedNanos = clock.getMonotonicNanos();
    loop.execute(
        () -> {
          long startNanos = clock.getMonotonicNanos();
          long sliceNanos =
              Math.clamp((startNanos - queuedNanos) / 2, MIN_SLICE_NANOS, MAX_SLICE_NANOS);
          do {
            applyStep(changes);
          } while (changes.getRemaining() > 0
              && clock.getMonotonicNanos() - startNanos < sliceNanos);
          if (changes.getRemaining() > 0) {
            scheduleSlice(changes, applied);
          } else {
            applied.complete(true);
          }
        });
  }

  private void applyStep(ByteReader changes) {
    for (int count = 0; count < CHANGES_PER_STEP && changes.getRemaining() > 0; count++) {
      index.applyChange(KeyRows.decode(changes));
    }
  }

  /** See {@link SeriesIndex#raiseMinRequestTime} and {@link SeriesIndex#raiseMinEventTime}. */
  void raiseExpiryTimes(long minRequestTime, long minEventTime) {
    loop.execute(
        () -> {
          index.raiseMinRequestTime(minRequestTime);
          index.raiseMinEventTime(minEventTime);
        });
  }

  void writeMetadata(byte[] metadata) {
    loop.execute(() -> index.writeMetadata(metadata));
  }

  /** Completes once nothing uses the store any more. */
  CompletableFuture<Boolean> stop() {
    return thread.submit(
        () -> {
          loop.close();
          return true;
        });
  }
}
