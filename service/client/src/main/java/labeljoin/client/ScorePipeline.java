package labeljoin.client;

import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * One I/O thread of the client: it collects requests into batches and drives a {@link
 * BatchDispatcher}. Thread-safe.
 *
 * <p>The batch interval limits the rate of batches, and does not delay a request that follows an
 * idle period.
 */
final class ScorePipeline {
  private static final int MAX_BATCH_ROW_COUNT = 512;
  private static final int MAX_BATCH_BYTES = 1 << 20;

  /** A longer task would keep the thread from reading replies. */
  private static final int MAX_BATCHES_PER_TASK = 4;

  private static final long BUSY_CHECK_INTERVAL_MILLIS = 1;
  private static final long CONNECTION_CHECK_INTERVAL_MILLIS = 20;

  /** Loaded classes serve every client of the process. */
  private static final AtomicBoolean IS_FAILOVER_WARM = new AtomicBoolean();

  private final EventLoopGroup thread = ChannelFactory.createThread("labeljoin-client-score");
  private final ChannelFactory channels;
  private final ClientCounters counters;
  private final BatchDispatcher dispatcher;
  private final long batchIntervalNanos;
  private final Queue<PendingBatch.Row> queue = new ConcurrentLinkedQueue<>();
  private final AtomicInteger queuedRowCount = new AtomicInteger();
  private final AtomicBoolean sendScheduled = new AtomicBoolean();

  private volatile boolean closed;
  private long lastBatchId;
  private long nextSendNanos = System.nanoTime();
  private boolean checkScheduled;
  private @Nullable FailoverWarmUp warmUp;

  ScorePipeline(
      ChannelFactory channels,
      ClientCounters counters,
      Duration hedgeDelay,
      Duration batchInterval) {
    this.channels = channels;
    this.counters = counters;
    batchIntervalNanos = batchInterval.toNanos();
    dispatcher = new BatchDispatcher(hedgeDelay, counters, System::nanoTime);
    thread.scheduleWithFixedDelay(
        () -> dispatcher.maintainConnections(System.nanoTime()),
        0,
        CONNECTION_CHECK_INTERVAL_MILLIS,
        TimeUnit.MILLISECONDS);
  }

  CompletableFuture<Boolean> getFirstReady() {
    return dispatcher.getFirstReady();
  }

  boolean hasBacklog() {
    return isQueueFull() || !dispatcher.getBacklogEnd().isDone();
  }

  /** Blocks until the thread has caught up with its queue, and the scorers with the batches. */
  void awaitBacklogEnd() {
    while (isQueueFull()) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(BUSY_CHECK_INTERVAL_MILLIS));
    }
    dispatcher.getBacklogEnd().join();
  }

  private boolean isQueueFull() {
    return queuedRowCount.get() >= MAX_BATCH_ROW_COUNT * MAX_BATCHES_PER_TASK;
  }

  boolean isCurrentThread() {
    return thread.next().inEventLoop();
  }

  void setScorers(List<String> addresses) {
    runOnThread(
        () -> {
          if (!closed) {
            dispatcher.setScorers(addresses, address -> channels.openChannel(address, thread));
            dispatcher.maintainConnections(System.nanoTime());
            if (!addresses.isEmpty() && !IS_FAILOVER_WARM.getAndSet(true)) {
              warmUp = new FailoverWarmUp(channels, addresses.get(0), thread);
            }
          }
        });
  }

  /** Takes a row that holds one of the client's pending slots. */
  void submit(PendingBatch.Row row) {
    queuedRowCount.incrementAndGet();
    queue.add(row);
    if (closed) {
      failQueuedRows();
    } else if (!sendScheduled.get() && !sendScheduled.getAndSet(true)) {
      runOnThread(this::sendQueuedRows);
    }
  }

  void close() {
    closed = true;
    failQueuedRows();
    runOnThread(
        () -> {
          dispatcher.close();
          if (warmUp != null) {
            warmUp.close();
          }
          channels.stopThread(thread);
        });
  }

  private void sendQueuedRows() {
    long nowNanos = System.nanoTime();
    if (nextSendNanos - nowNanos > 0) {
      thread.schedule(this::sendQueuedRows, nextSendNanos - nowNanos, TimeUnit.NANOSECONDS);
      return;
    }
    boolean full = true;
    for (int count = 0; count < MAX_BATCHES_PER_TASK && full; count++) {
      full = sendBatch();
    }
    nextSendNanos = nowNanos + (full ? 0 : batchIntervalNanos);
    sendScheduled.set(false);
    if (!queue.isEmpty() && !sendScheduled.getAndSet(true)) {
      thread.schedule(this::sendQueuedRows, 1, TimeUnit.MICROSECONDS);
    }
    scheduleCheck();
  }

  /** Returns whether the batch reached a limit. */
  private boolean sendBatch() {
    List<PendingBatch.Row> rows = new ArrayList<>();
    int byteCount = 0;
    boolean full = false;
    for (PendingBatch.Row row = queue.poll(); row != null; row = full ? null : queue.poll()) {
      if (!rows.isEmpty()
          && rows.get(0).request().schema.generation != row.request().schema.generation) {
        dispatcher.dispatch(new PendingBatch(++lastBatchId, rows), System.nanoTime());
        rows = new ArrayList<>();
        byteCount = 0;
      }
      queuedRowCount.decrementAndGet();
      rows.add(row);
      byteCount += row.request().getMaxEncodedBytes();
      full = rows.size() == MAX_BATCH_ROW_COUNT || byteCount >= MAX_BATCH_BYTES;
    }
    if (!rows.isEmpty()) {
      dispatcher.dispatch(new PendingBatch(++lastBatchId, rows), System.nanoTime());
    }
    if (closed) {
      dispatcher.close();
    }
    return full;
  }

  private void scheduleCheck() {
    if (!checkScheduled && dispatcher.hasPendingBatches()) {
      checkScheduled = true;
      thread.schedule(this::checkPendingBatches, BUSY_CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private void checkPendingBatches() {
    checkScheduled = false;
    dispatcher.checkPendingBatches(System.nanoTime());
    scheduleCheck();
  }

  private void runOnThread(Runnable task) {
    try {
      thread.execute(task);
    } catch (RejectedExecutionException stopped) {
      failQueuedRows();
    }
  }

  private void failQueuedRows() {
    for (PendingBatch.Row row = queue.poll(); row != null; row = queue.poll()) {
      queuedRowCount.decrementAndGet();
      counters.pendingSlots.release();
      counters.failedCount.increment();
      row.result().completeExceptionally(LabeljoinException.createClosed());
    }
  }
}
