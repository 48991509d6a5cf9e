package labeljoin.aggregates.copy;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import labeljoin.aggregates.copy.AggregateProtocol.Coverage;
import labeljoin.aggregates.index.SeriesIndex;
import labeljoin.aggregates.store.DamagedStoreException;
import labeljoin.aggregates.store.HashStore;
import labeljoin.core.aggregate.KeyRows;
import labeljoin.core.aggregate.Series;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.format.ByteReader;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.ScopedLoop;
import org.jspecify.annotations.Nullable;

/**
 * The index of one part of a copy's keys, on its own loop. The host calls its methods, which take
 * effect in that order, except for {@link #applyChanges}. Futures complete on any thread.
 */
final class CopyShard {
  /** Half of the wall time by which a large key's rows may be later than a request. */
  private static final long SLACK_WALL_MILLIS = 500;

  /** Expired rows are deleted this often in the shortest of the series' longest windows. */
  private static final int SWEEPS_PER_WINDOW = 16;

  private static final long MIN_SWEEP_PERIOD_MILLIS = 5000;

  /** A record must leave every file within an eighth of the retention after it expires. */
  private static final int SWEEPS_PER_RETENTION = 64;

  private static final long MAX_SWEEP_PERIOD_MILLIS = 86_400_000;

  /**
   * A request waits behind the join's changes for about this long, unless the loop is saturated.
   */
  private static final long MIN_SLICE_NANOS = 100_000;

  private static final long MAX_SLICE_NANOS = 5_000_000;
  private static final int CHANGES_PER_STEP = 64;
  private static final long COMPACTION_POLL_MILLIS = 2;
  private static final int RECENT_KEYS_MEMORY_DIVISOR = 32;

  private record PendingChanges(ByteReader reader, CompletableFuture<Boolean> applied) {}

  private final Clock clock;
  private final EventLoop thread;
  private final ScopedLoop loop;
  private final HashStore store;
  private final SeriesIndex index;
  private final IndexMaintenance maintenance;
  private final RecentKeys recentKeys = new RecentKeys();
  private final ArrayDeque<PendingChanges> pendingChanges = new ArrayDeque<>();
  private final byte @Nullable [] initialMetadata;
  private volatile long recentKeyBytes;

  /**
   * Creates a shard whose callbacks run on {@code thread}.
   *
   * @param onDamage gets the reason. The shard then does nothing more
   * @param onBlockedSweep see {@link IndexMaintenance#setBlockedSweepListener}
   */
  CopyShard(
      CopyContext copyContext,
      EventLoop thread,
      List<Series> allSeries,
      HashStore store,
      Consumer<String> onDamage,
      LongConsumer onBlockedSweep) {
    NodeContext context = copyContext.node();
    this.store = store;
    clock = context.getClock();
    this.thread = thread;
    loop = new ScopedLoop(new DamageGuard(thread, failure -> handleDamage(failure, onDamage)));
    index =
        new SeriesIndex(
            store,
            allSeries,
            SeriesIndex.Shape.DEFAULT,
            /* maxMemoryBytes= */ 0,
            context.getCluster().config().dedupeWindowMillis(),
            context.getClusterClock().toEventDuration(SLACK_WALL_MILLIS));
    index.setLegacyFormatsCondition(
        () -> copyContext.state().getProtocolVersion() < ProtocolVersions.RELEASE_0_4_1);
    initialMetadata = index.readMetadata();
    long windowMillis =
        allSeries.stream().mapToLong(Series::getLongestWindowMillis).min().orElseThrow();
    LongSupplier maxSweepPeriodMillis =
        () ->
            Math.min(
                MAX_SWEEP_PERIOD_MILLIS,
                copyContext
                    .state()
                    .getConfig(context)
                    .computeErasureDelayMillis(
                        context.getClusterClock().getEventTime(),
                        retentionMillis -> retentionMillis / SWEEPS_PER_RETENTION));
    maintenance =
        new IndexMaintenance(
            index,
            store,
            loop,
            clock,
            new IndexMaintenance.SweepPeriod(
                windowMillis / SWEEPS_PER_WINDOW, maxSweepPeriodMillis, MIN_SWEEP_PERIOD_MILLIS));
    maintenance.setBlockedSweepListener(onBlockedSweep);
    maintenance.start();
  }

  private void handleDamage(DamagedStoreException failure, Consumer<String> onDamage) {
    loop.close();
    onDamage.accept("whose store is damaged: " + failure.getMessage());
  }

  long getMemoryBytes() {
    return maintenance.getMemoryBytes() + recentKeyBytes;
  }

  long getDiskBytes() {
    return store.getDiskBytes();
  }

  /** Returns what the store had when it was opened. */
  byte @Nullable [] getInitialMetadata() {
    return initialMetadata;
  }

  boolean isOverloaded() {
    return thread.isStalled();
  }

  void setMemoryBytes(long memoryBytes) {
    loop.execute(
        () -> {
          recentKeys.setMaxBytes(memoryBytes / RECENT_KEYS_MEMORY_DIVISOR);
          recentKeyBytes = recentKeys.getByteCount();
          index.setMaxMemoryBytes(memoryBytes - recentKeyBytes);
        });
  }

  /**
   * Stores requests of a batch before {@code endPosition}, and calls {@code onAnswers} with their
   * encoded answers. It omits those that a peer with the coverage {@code assumed} gives as well.
   */
  void answerRequests(
      byte[] requests, long endPosition, Coverage assumed, Consumer<byte[]> onAnswers) {
    loop.execute(
        () -> {
          BitSet selected =
              assumed.equals(Coverage.NONE)
                  ? null
                  : recentKeys.selectRecentKeys(requests, assumed.position());
          recentKeys.addKeys(requests, endPosition);
          index.answerBatch(requests, selected, loop, onAnswers);
        });
  }

  /** Stores requests of batches before {@code endPosition}. */
  void storeRequests(byte[] requests, long endPosition) {
    loop.execute(
        () -> {
          recentKeys.addKeys(requests, endPosition);
          index.storeRequests(requests);
        });
  }

  /**
   * Stores the join's changes after those of earlier calls, in slices between which other calls
   * take effect.
   */
  CompletableFuture<Boolean> applyChanges(byte[] changes) {
    PendingChanges added = new PendingChanges(new ByteReader(changes), new CompletableFuture<>());
    loop.execute(
        () -> {
          pendingChanges.addLast(added);
          if (pendingChanges.size() == 1) {
            scheduleSlice();
          }
        });
    return added.applied;
  }

  /** A slice lasts half as long as it has waited, so the join gets a third of a saturated loop. */
  private void scheduleSlice() {
    long queuedNanos = clock.getMonotonicNanos();
    loop.execute(
        () ->
            applySlice(
                Math.clamp(
                    (clock.getMonotonicNanos() - queuedNanos) / 2,
                    MIN_SLICE_NANOS,
                    MAX_SLICE_NANOS)));
  }

  private void applySlice(long sliceNanos) {
    long startNanos = clock.getMonotonicNanos();
    PendingChanges changes = pendingChanges.getFirst();
    do {
      if (!store.tryAdmitBulkWrites()) {
        loop.scheduleMillis(COMPACTION_POLL_MILLIS, this::scheduleSlice);
        return;
      }
      applyStep(changes.reader);
    } while (changes.reader.getRemaining() > 0
        && clock.getMonotonicNanos() - startNanos < sliceNanos);
    if (changes.reader.getRemaining() == 0) {
      pendingChanges.removeFirst().applied.complete(true);
    }
    if (!pendingChanges.isEmpty()) {
      scheduleSlice();
    }
  }

  private void applyStep(ByteReader changes) {
    int start = changes.getPosition();
    for (int count = 0; count < CHANGES_PER_STEP && changes.getRemaining() > 0; count++) {
      KeyRows.skip(changes);
    }
    index.storeChanges(changes.getArray(), start, changes.getPosition() - start);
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
