package labeljoin.scoring;

import java.util.concurrent.Executor;
import labeljoin.core.ServiceException;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.log.LogWriter;
import labeljoin.core.record.BatchEntryWriter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.request.Failures;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Lease;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one event loop's scored records into appends to the log, and answers their listeners once
 * those are durable. It allocates per append, not per record. Not thread-safe.
 */
final class RecordAppender {
  /** Below a chunk of the log, which would otherwise split the append by copying it. */
  private static final int MAX_APPEND_BYTES = 80 << 10;

  private final ScoringService service;
  private final Executor executor;
  private final MemoryPool.Account unloggedMemory;
  private final LogWriter.Producer logProducer;
  private final ByteWriter entries = new ByteWriter(4096);
  private final BatchEntryWriter entryWriter;
  private ScoredRows scoredRows = new ScoredRows(8);
  private @Nullable Lease aggregateLease;
  private long appendStartNanos;
  private boolean hasAppended;

  RecordAppender(ScoringService service, Executor executor) {
    this.service = service;
    this.executor = executor;
    logProducer = service.log.createProducer();
    entryWriter = new BatchEntryWriter(service.hasher, entries);
    unloggedMemory = service.memory.unloggedRecords;
  }

  /** Sets the lease of the aggregates in the next records, or null if they have none. */
  void setAggregateLease(@Nullable Lease lease) {
    aggregateLease = lease;
  }

  void addRecords(PredictionRecord[] scored, ScoreListener[] listeners, int[] rows, int count) {
    for (int index = 0; index < count; index++) {
      listeners[index].onRecord(rows[index], scored[index]);
    }
    // The join lowers the time to that of its cut.
    ClusterClock clock = service.clusterClock;
    long scoredTime = clock.isConfirmed() ? clock.getEventTime() : Long.MAX_VALUE;
    for (int index = 0; index < count; ) {
      if (scoredRows.getCount() == 0) {
        appendStartNanos = service.clock.getMonotonicNanos();
      }
      if (aggregateLease != null) {
        scoredRows.leases.add(aggregateLease);
      }
      for (int end = writeEntry(scored, index, count, scoredTime); index < end; index++) {
        scoredRows.add(listeners[index], rows[index], scored[index]);
        listeners[index] = null;
      }
      if (entries.getSize() >= MAX_APPEND_BYTES) {
        startAppend();
      }
    }
  }

  /** Leaves no partial entry after a failure, since the next append would log it. */
  private int writeEntry(PredictionRecord[] scored, int start, int end, long scoredTime) {
    int size = entries.getSize();
    try {
      return entryWriter.writeEntry(scored, start, end, scoredTime);
    } catch (RuntimeException | Error failure) {
      entries.truncate(size);
      throw failure;
    }
  }

  /** Sends the records that are in no append yet. */
  void flushRecords() {
    if (scoredRows.getCount() > 0) {
      startAppend();
    }
  }

  /** Returns whether an append has started since {@link #finishTick}. */
  boolean hasAppended() {
    return hasAppended;
  }

  /** Tells the log that this loop has no further append for the current tick. */
  void finishTick() {
    hasAppended = false;
    logProducer.finishTick();
  }

  private void startAppend() {
    hasAppended = true;
    ScoredRows rows = scoredRows;
    scoredRows = new ScoredRows(8 + rows.getCount() * 5 / 4);
    byte[] bytes = entries.toByteArray();
    entries.truncate(0);
    int byteCount = bytes.length + rows.getCount() * MemoryPool.REQUEST_OVERHEAD_BYTES;
    long startNanos = appendStartNanos;
    unloggedMemory.charge(byteCount);
    service
        .log
        .appendPredictions(bytes, rows.getCallCount())
        .whenComplete(
            (_, failure) ->
                executor.execute(() -> finishAppend(rows, byteCount, startNanos, failure)));
  }

  private void finishAppend(
      ScoredRows rows, int byteCount, long startNanos, @Nullable Throwable failure) {
    unloggedMemory.release(byteCount);
    if (failure != null || !rows.leases.stream().allMatch(Lease::isValid)) {
      service.metrics.failedCount().accept(rows.getCount());
      rows.fail(
          failure != null
              ? Failures.toUnconfirmed(failure)
              : ServiceException.unavailable(
                  "the record was logged too long after its aggregates were read; retry on any scorer"));
      return;
    }
    service.loggedCount.addAndGet(rows.getCount());
    service.metrics.batchSeconds().accept((service.clock.getMonotonicNanos() - startNanos) / 1e9);
    service.metrics.scoredCount().accept(rows.getCount());
    rows.complete(service.metrics.servedScores(), service.rules.getRetainedTime());
  }
}
