package labeljoin.scoring;

import java.util.concurrent.Executor;
import labeljoin.core.ServiceException;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether one event loop's {@link BatchScorer} takes a request or a batch, from the memory
 * of unlogged records and the loop's backlog. It allocates nothing. Not thread-safe.
 */
public final class Admission {
  private final ScoringService service;
  private final Executor executor;
  private final MemoryPool.Account unloggedMemory;
  private final LoadShedder shedder;
  private final @Nullable AggregateQueue awaitingAggregates;
  private final Runnable scheduleEndOfIteration;
  private boolean shedsLoads;

  /** {@code scheduleEndOfIteration} must lead to a call of {@link #endBacklog}. */
  Admission(
      ScoringService service,
      Executor executor,
      @Nullable AggregateQueue awaitingAggregates,
      Runnable scheduleEndOfIteration) {
    this.service = service;
    this.executor = executor;
    this.awaitingAggregates = awaitingAggregates;
    this.scheduleEndOfIteration = scheduleEndOfIteration;
    unloggedMemory = service.memory.unloggedRecords;
    shedder = new LoadShedder(service.clock, LoadShedder.Policy.EVENT_LOOP, this::countRefusal);
  }

  /** Throws {@code UNAVAILABLE} on overload. */
  void checkAdmission() {
    if (!tryAdmit()) {
      throw createOverloadFailure();
    }
  }

  /** Returns false on overload. Call it before decoding a request or a batch. */
  public boolean tryAdmit() {
    if (isFull()) {
      countRefusal();
      return false;
    }
    shedsLoads = !hasBulkCapacity(0);
    if (awaitingAggregates != null) {
      awaitingAggregates.startCall(/* isBulk= */ false, /* isMemoryShort= */ shedsLoads);
    }
    scheduleEndOfIteration.run();
    return shedder.tryAdmit();
  }

  /** Admits a batch of a caller that waits while {@link #isBusy}, and is therefore never shed. */
  public void admitBulkLoad() {
    shedsLoads = false;
    if (awaitingAggregates != null) {
      awaitingAggregates.startCall(/* isBulk= */ true, /* isMemoryShort= */ false);
    }
  }

  /** Reports the size of a batch that {@link #tryAdmit} has admitted. */
  public void countAdmittedRows(int rowCount) {
    shedder.countRows(rowCount);
  }

  /** Reports the size of a batch that was not admitted, and has so far counted as one request. */
  public void countShedRows(int rowCount) {
    service.metrics.shedCount().accept(Math.max(0, rowCount - 1));
  }

  /** Returns whether so many requests wait for the log that no further one may be submitted. */
  private boolean isFull() {
    return unloggedMemory.isFull();
  }

  /** Returns whether a bulk load should wait, so that other callers keep half of the capacity. */
  public boolean isBusy() {
    return unloggedMemory.isHalfFull();
  }

  /**
   * Returns whether a bulk load without a batch in progress may submit one of {@code byteCount}.
   */
  public boolean hasBulkCapacity(Object load, int byteCount) {
    Object reservingLoad = service.reservingLoad.get();
    return (reservingLoad == null || reservingLoad.equals(load)) && hasBulkCapacity(byteCount);
  }

  /**
   * Makes the other bulk loads wait until {@link #releaseBulkCapacity}, unless one of them has done
   * so. Otherwise small batches could keep a larger one waiting forever.
   */
  public void reserveBulkCapacity(Object load) {
    service.reservingLoad.compareAndSet(null, load);
  }

  public void releaseBulkCapacity(Object load) {
    service.reservingLoad.compareAndSet(load, null);
  }

  private boolean hasBulkCapacity(int byteCount) {
    return !isBusy()
        || unloggedMemory.getUsedBytes() + byteCount <= unloggedMemory.getMaxBytes() / 4 * 3;
  }

  void countRefusal() {
    service.metrics.shedCount().accept(1);
  }

  /** Returns the further admission check of one stream of batches. */
  public StreamAdmission createStreamAdmission() {
    return new StreamAdmission(service.clock, executor, this::countRefusal);
  }

  public static ServiceException createOverloadFailure() {
    return ServiceException.unavailable("the scorer is overloaded; retry on any scorer");
  }

  /** Returns whether the last admitted request or batch may not wait for a version to be loaded. */
  boolean shedsLoads() {
    return shedsLoads;
  }

  /** Records that the loop has scored all requests that were ready. */
  void endBacklog() {
    shedder.endBacklog();
  }
}
