package labeljoin.join.joiner;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.aggregate.SeriesKey;
import labeljoin.core.limits.MemoryBudget;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.EventLoop;
import labeljoin.core.runtime.NodeContext;
import labeljoin.join.partition.PartitionTable;
import labeljoin.join.query.PageWriter;
import labeljoin.join.query.QueryProtocol;
import labeljoin.join.query.ScanType;
import labeljoin.join.store.Cursor;
import labeljoin.join.store.HashRange;
import labeljoin.join.store.ReadPendingException;
import org.jspecify.annotations.Nullable;

/**
 * The open scans of one store. Each keeps its last page, so a repeated request gets the same page
 * and skips nothing. A page is filled in short tasks. Those of all scans share one queue, so the
 * cuts keep their share of the loop however many scans are open. Used on the store loop.
 */
final class ScanCursors {
  /** Each pool has a limit of its own, so long scans cannot delay those of another pool. */
  private enum Pool {
    EXPORTS,
    /** Scans from cut 0 for new copies of the aggregates, of which a move starts three a slot. */
    AGGREGATE_BUILDS,
    /** The scans of the copies that follow the cuts. */
    AGGREGATE_CHANGES,
    /** The cluster's other scans, as for training. */
    INTERNAL;

    static Pool of(QueryProtocol.ScanQuery query) {
      if (query.kind() == QueryProtocol.ScanKind.AGGREGATE_CHANGES) {
        return query.afterCut() == 0 ? AGGREGATE_BUILDS : AGGREGATE_CHANGES;
      }
      return query.kind().isExport() ? EXPORTS : INTERNAL;
    }
  }

  /** What the pools of the cluster's own scans have beyond the limit for exports. */
  private static final int RESERVED_CURSOR_COUNT = 16;

  /** The cursor of a small slot has smaller pages, and counts as at least this part of one. */
  private static final double MIN_CURSOR_WEIGHT = 1.0 / 32;

  /** A slot with more than this part of the keys counts as a whole cursor. */
  private static final double FULL_WEIGHT_KEY_SHARE = 1.0 / 4;

  private static final long FINISHED_IDLE_TIMEOUT_MILLIS = 5000;
  private static final long FULL_IDLE_TIMEOUT_MILLIS = 30_000;

  /** Exceeds the time for which a scorer waits for a consumer that reads nothing. */
  private static final long IDLE_TIMEOUT_MILLIS = 180_000;

  /** A cursor's last page, the items for its next, and its plan. None grows with the state. */
  private static final long CURSOR_BYTES = 2 << 20;

  /** A page, the next items and the buffers of their columns each hold at least one record. */
  private static final long RECORDS_PER_CURSOR = 4;

  /** What a cursor reads ahead from the bucket. */
  private static final long READ_AHEAD_BYTES = 2 << 20;

  /** A scan fails once the bucket has failed for this long. */
  private static final long BUCKET_TIMEOUT_MILLIS = 10_000;

  private static final long BUCKET_RETRY_DELAY_MILLIS = 100;
  private static final long MAX_PAGE_MILLIS = 300;
  private static final long MAX_TASK_MILLIS = 5;
  private static final int MAX_READS_PER_TASK = 64;

  private final Clock clock;
  private final long nodeBudgetBytes;
  private final RandomGenerator random;
  private final PartitionRunner runner;
  private final TimeSlicedQueue<Runnable> fillTasks;
  private final LinkedHashMap<Long, OpenCursor<?>> cursorsByScan = new LinkedHashMap<>();

  /** That of the last page, whose buffer the next one reuses. */
  private @Nullable PageWriter idleWriter;

  ScanCursors(NodeContext context, RandomGenerator random, PartitionRunner runner) {
    clock = context.getClock();
    nodeBudgetBytes = MemoryBudget.SCAN_CURSORS.getBytes(context.getMemoryBytes());
    this.random = random;
    this.runner = runner;
    fillTasks =
        new TimeSlicedQueue<>(
            clock,
            runner.getLoop(),
            task -> {
              task.run();
              return true;
            });
  }

  /**
   * Fails with {@code CONFLICT} if the cursor of a later page is gone.
   *
   * @param storeCount the stores that share this node's memory for cursors
   */
  CompletableFuture<QueryProtocol.Page> readPage(
      QueryProtocol.ScanRequest request, QueryProtocol.PagePosition position, int storeCount) {
    OpenCursor<?> cursor = cursorsByScan.get(request.scanId());
    if (cursor == null && position.pageIndex() == 0) {
      checkCapacity(request.query(), storeCount);
      cursor = new OpenCursor<>(request, ScanType.of(request.query()));
    }
    if (cursor == null || !cursor.canServe(position)) {
      throw createClosedError(position.range());
    }
    cursorsByScan.putLast(request.scanId(), cursor);

    return cursor.readPage(position.pageIndex());
  }

  static ServiceException createClosedError(HashRange range) {
    return new ServiceException(
        ErrorCode.CONFLICT,
        "the cursor on join partition " + PartitionTable.formatRange(range) + " is closed");
  }

  boolean isEmpty() {
    return cursorsByScan.isEmpty();
  }

  void renewCursor(long scanId) {
    OpenCursor<?> cursor = cursorsByScan.get(scanId);
    if (cursor != null && !cursor.isFinished()) {
      cursor.lastUseMillis = clock.getMonotonicMillis();
      cursorsByScan.putLast(scanId, cursor);
    }
  }

  void removeCursor(long scanId) {
    cursorsByScan.remove(scanId);
  }

  /**
   * Refuses a new scan before it harms a running one. Finished and long idle ones are evicted
   * first.
   */
  private void checkCapacity(QueryProtocol.ScanQuery query, int storeCount) {
    long stringCount =
        query.layout() == null
            ? 0
            : Collections.frequency(query.layout().featureTypes(), FeatureType.STRING);
    long fixedBytes = CURSOR_BYTES + (runner.hasBucket() ? READ_AHEAD_BYTES : 0);
    long cursorBytes = fixedBytes + RECORDS_PER_CURSOR * stringCount * Schema.MAX_STRING_BYTES;
    long budgetBytes = Math.clamp(nodeBudgetBytes / fixedBytes / storeCount, 16, 256) * fixedBytes;
    // The minimum above assumes that most cursors stay small, which those of large records do not.
    long largeCursorCount =
        Math.max(1, nodeBudgetBytes / storeCount / Math.max(1, cursorBytes - fixedBytes));
    Pool pool = Pool.of(query);
    long limit =
        Math.min(Math.ceilDiv(budgetBytes, cursorBytes), largeCursorCount)
            + (pool == Pool.EXPORTS ? 0 : RESERVED_CURSOR_COUNT);
    if (sumWeights(pool) >= limit) {
      long nowMillis = clock.getMonotonicMillis();
      cursorsByScan
          .values()
          .removeIf(
              cursor ->
                  Pool.of(cursor.request.query()) == pool
                      && nowMillis - cursor.lastUseMillis
                          > (cursor.isFinished()
                              ? FINISHED_IDLE_TIMEOUT_MILLIS
                              : FULL_IDLE_TIMEOUT_MILLIS));
    }
    if (sumWeights(pool) >= limit) {
      throw ServiceException.unavailable(
          "join partition "
              + PartitionTable.formatRange(runner.getRange())
              + " has reached its limit of "
              + limit
              + " open scans");
    }
  }

  private double sumWeights(Pool pool) {
    return cursorsByScan.values().stream()
        .filter(cursor -> Pool.of(cursor.request.query()) == pool)
        .mapToDouble(cursor -> getWeight(cursor.request.query()))
        .sum();
  }

  /** Every copy scans every partition at once, so a limit on their number would exclude some. */
  private static double getWeight(QueryProtocol.ScanQuery query) {
    if (query.aggregates() == null) {
      return 1;
    }
    double keyShare = (double) query.aggregates().getPositionCount() / SeriesKey.POSITION_COUNT;
    return Math.clamp(keyShare / FULL_WEIGHT_KEY_SHARE, MIN_CURSOR_WEIGHT, 1);
  }

  void removeIdleCursors() {
    while (!cursorsByScan.isEmpty()
        && clock.getMonotonicMillis() - cursorsByScan.firstEntry().getValue().lastUseMillis
            > IDLE_TIMEOUT_MILLIS) {
      cursorsByScan.pollFirstEntry();
    }
  }

  private final class OpenCursor<T> {
    private final QueryProtocol.ScanRequest request;
    private final ScanType<T> type;
    private final Cursor<T> cursor;
    private final int pageBytes;
    private final long id = random.nextLong();
    private final List<T> items = new ArrayList<>();
    private int nextItemIndex;
    private boolean exhausted;
    private int pageIndex = -1;
    private CompletableFuture<QueryProtocol.Page> page = new CompletableFuture<>();
    private long lastUseMillis;

    /** When the first of the reads began that have failed in a row. */
    private long failingSinceMillis;

    private @Nullable ServiceException bucketFailure;

    OpenCursor(QueryProtocol.ScanRequest request, ScanType<T> type) {
      this.request = request;
      this.type = type;
      double weight = getWeight(request.query());
      pageBytes =
          weight == 1
              ? request.pageBytes()
              : (int) Math.min(request.pageBytes(), weight * CURSOR_BYTES / 2);
      cursor =
          runner
              .getQueries()
              .runQuery(request.query().cut(), store -> type.opener().apply(store, request));
    }

    boolean isFinished() {
      return exhausted && nextItemIndex == items.size();
    }

    boolean canServe(QueryProtocol.PagePosition position) {
      return position.pageIndex() == 0
          ? pageIndex <= 0
          : position.cursorId() == id
              && (position.pageIndex() == pageIndex || position.pageIndex() == pageIndex + 1);
    }

    CompletableFuture<QueryProtocol.Page> readPage(int index) {
      lastUseMillis = clock.getMonotonicMillis();
      if (index > pageIndex) {
        pageIndex = index;
        page = new CompletableFuture<>();
        PageWriter writer = idleWriter == null ? new PageWriter() : idleWriter;
        idleWriter = null;
        scheduleFill(writer, lastUseMillis + MAX_PAGE_MILLIS);
      }
      return page;
    }

    private void scheduleFill(PageWriter writer, long deadlineMillis) {
      fillTasks.addTask(() -> fillPage(writer, deadlineMillis));
    }

    private void fillPage(PageWriter writer, long deadlineMillis) {
      try {
        writeItems(writer);
      } catch (ServiceException failure) {
        failScan(failure);
        return;
      } catch (ReadPendingException pending) {
        if (clock.getMonotonicMillis() < deadlineMillis) {
          waitForRead(pending.getRead(), writer, deadlineMillis);
          return;
        }
      }
      boolean last = isFinished();
      if (!last && writer.getSize() < pageBytes && clock.getMonotonicMillis() < deadlineMillis) {
        scheduleFill(writer, deadlineMillis);
        return;
      }
      if (last && pageIndex == 0) {
        // A repeated request can compute this page again, so the client need not close the cursor.
        cursorsByScan.remove(request.scanId(), this);
      }
      QueryProtocol.Page filled = writer.takePage(runner.getStoreId(), id, last);
      idleWriter = writer;
      page.complete(filled);
    }

    /**
     * Goes on at the deadline at the latest, so that a slow read gives a short page, not a timeout.
     */
    private void waitForRead(CompletableFuture<?> read, PageWriter writer, long deadlineMillis) {
      EventLoop loop = runner.getLoop();
      long startMillis = clock.getMonotonicMillis();
      CompletableFuture<Boolean> wakeUp = new CompletableFuture<>();
      EventLoop.Timer timer =
          loop.scheduleMillis(deadlineMillis - startMillis, () -> wakeUp.complete(true));
      loop.onComplete(
          read,
          _ -> {
            bucketFailure = null;
            wakeUp.complete(true);
          },
          failure -> {
            failingSinceMillis = bucketFailure == null ? startMillis : failingSinceMillis;
            bucketFailure = failure;
            loop.scheduleMillis(BUCKET_RETRY_DELAY_MILLIS, () -> wakeUp.complete(true));
          });
      loop.onComplete(
          wakeUp,
          _ -> {
            timer.cancel();
            if (bucketFailure != null
                && clock.getMonotonicMillis() - failingSinceMillis > BUCKET_TIMEOUT_MILLIS) {
              // The cursor stays, so that a repeated request gets this cause too.
              page.completeExceptionally(PartitionQueries.createBucketFailure(bucketFailure));
            } else {
              scheduleFill(writer, deadlineMillis);
            }
          },
          this::failScan);
    }

    private void failScan(ServiceException failure) {
      cursorsByScan.remove(request.scanId(), this);
      page.completeExceptionally(failure);
    }

    private void writeItems(PageWriter writer) {
      long endMillis = clock.getMonotonicMillis() + MAX_TASK_MILLIS;
      for (int readCount = 0; writer.getSize() < pageBytes; ) {
        if (nextItemIndex < items.size()) {
          type.encoding().writeItem(items.get(nextItemIndex++), writer);
        } else if (exhausted
            || readCount++ == MAX_READS_PER_TASK
            || clock.getMonotonicMillis() > endMillis) {
          return;
        } else {
          items.clear();
          nextItemIndex = 0;
          exhausted =
              !runner.getQueries().runQuery(request.query().cut(), _ -> cursor.readPage(items));
        }
      }
    }
  }
}
