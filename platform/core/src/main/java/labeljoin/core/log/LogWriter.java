package labeljoin.core.log;

import java.util.concurrent.CompletableFuture;
import labeljoin.core.config.Times;
import labeljoin.core.record.LogEntries;

/**
 * Appends to this scorer's streams. Thread-safe and non-blocking. A future completes, on a thread
 * that must not be blocked, once the entries are fsynced in two zones. It fails with {@code
 * UNAVAILABLE} at once on overload, and within a bounded time without a peer. One call's entries
 * enter the same cut, or none.
 */
public interface LogWriter {
  /** An event loop that reads its requests at each tick. Use it on that loop. */
  interface Producer {
    /**
     * Reports that all requests of this tick are appended. The log sends its batch once as many
     * producers have reported as in the tick before, or else after a short timeout.
     */
    void finishTick();
  }

  default Producer createProducer() {
    return () -> {};
  }

  /**
   * Appends {@link LogEntries#PREDICTION} entries. The log takes ownership of the array.
   *
   * @param callCount the number of concurrent calls that the entries came from, which tells the log
   *     whether waiting for further ones would save work
   */
  CompletableFuture<?> appendPredictions(byte[] entries, int callCount);

  default CompletableFuture<?> appendPredictions(byte[] entries) {
    return appendPredictions(entries, 1);
  }

  /**
   * Returns the time between the log's ticks, or 0 if it sends each append at once. The ticks are
   * at the multiples of that interval in wall time, and the log sends one batch after each.
   */
  default long getTickMicros() {
    return 0;
  }

  /**
   * Appends entries of labels or aliases, perhaps none, and a watermark or {@link Times#NONE}.
   * Never delays predictions.
   */
  CompletableFuture<?> appendLabels(byte[] entries, int feedIndex, long watermark);

  /** Appends the tombstones of an erasure, for which a disk has space after it refuses labels. */
  default CompletableFuture<?> appendErasures(byte[] entries) {
    return appendLabels(entries, 0, Times.NONE);
  }

  /** Replicates an entry that changes nothing, so that a warm-up can run the real append path. */
  default CompletableFuture<?> appendNoOp() {
    return CompletableFuture.completedFuture(true);
  }

  /** Returns whether a peer in another zone is accepting appends of predictions. */
  boolean isWritable();
}
