package labeljoin.core.aggregate;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Lease;

/** Counts current requests under their keys, and reads their aggregates. Thread-safe. */
public interface Aggregates {
  /** Requests that are sent together. One thread uses it at a time. */
  interface Batch {
    /** {@code record} must not change until {@link #submit} completes, or {@link #stopWaiting}. */
    void addRecord(PredictionRecord record);

    /**
     * Queues the batch until the next {@linkplain #createFlusher flush} at the latest. Completes on
     * any thread, once each call has been answered or has timed out, and never fails. A request
     * that has values may be acknowledged only if its record is durable before the returned lease
     * ends: a copy that has restarted relies on finding it in a cut from then on.
     */
    CompletableFuture<Lease> submit();

    /**
     * Ignores all later answers and starts no further call, so that {@link #setNextValues} may be
     * called before {@link #submit} completes. Returns the same lease.
     */
    Lease stopWaiting();

    /** Sets the aggregates that could be had. Call it for each request, in their order. */
    void setNextValues(PredictionRecord record);
  }

  /** Returns false while the cluster has no aggregates, so that requests need no batch. */
  boolean isInUse();

  /** Returns whether requests get the aggregate at {@code featureIndex} of the schema. */
  boolean isComputed(int featureIndex);

  /** Returns the longest time for which a request waits for its values, from its arrival. */
  long getDeadlineMillis();

  /** Returns a future that completes on any thread after {@code delayMillis}. */
  CompletableFuture<?> createDelay(long delayMillis);

  /**
   * Returns how many ticks of the log a busy scorer collects requests for, before it sends them.
   */
  default int getTicksPerRound() {
    return 1;
  }

  Batch createBatch();

  /** Returns a task that one thread runs whenever it has submitted all batches that it has. */
  Runnable createFlusher();

  /** Records that requests got no values, and were sent to no copy, because of an overload. */
  void countShedRequests(int requestCount);

  /** Returns a cut that every later value reflects, or 0 if two copies of a slot do not answer. */
  CompletableFuture<Long> readAppliedCut();

  /**
   * Returns aggregates for warm-up. They run the same code on a store in memory, and call no copy.
   */
  Aggregates createDryRun();

  /** Returns false while this scorer's copies catch up after its start, for a limited time. */
  boolean isReady();
}
