package labeljoin.server.runtime;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Makes the large syncs and the truncations of background threads yield to the log's commits.
 * Thread-safe.
 *
 * <p>A device serves its queue in order, so a commit waits for every such call in progress. While
 * commits run, those calls therefore run one at a time, and write in slices. While commits are
 * slow, each is followed by a delay of up to its own duration. The kinds of threads take turns, so
 * that many compactions cannot hold back the one thread that copies checkpoints.
 * journal/decisions/disk-contention.md has the measurements.
 */
final class BulkIoScheduler {
  /** A smaller sync delays a commit less than it would itself be delayed here. */
  static final long MIN_BULK_BYTES = 128 << 10;

  /** A commit waits for at most one write of this size. */
  static final long SLICE_BYTES = 256 << 10;

  /** Bounds the wait of one call, so that a hung call blocks no other. */
  static final long MAX_WAIT_NANOS = 500_000_000;

  /** The delays begin at this mean duration of a commit, and are longest at twice that. */
  static final long SLOW_COMMIT_NANOS = 4_000_000;

  /** After this long without a commit, nothing waits. */
  static final long IDLE_NANOS = 100_000_000;

  private static final int SMOOTHING_COUNT = 8;
  private static final Pattern THREAD_NUMBER = Pattern.compile("\\d+$");

  private final LongSupplier clockNanos;
  private final LongConsumer sleepNanos;
  private final ReentrantLock lock = new ReentrantLock(/* fair= */ true);
  private final Map<String, ReentrantLock> locksByThreadKind = new ConcurrentHashMap<>();
  private volatile long meanCommitNanos;
  private volatile long lastCommitNanos;

  /** Guarded by {@link #lock}. */
  private long nextStartNanos;

  BulkIoScheduler() {
    this(System::nanoTime, LockSupport::parkNanos);
  }

  BulkIoScheduler(LongSupplier clockNanos, LongConsumer sleepNanos) {
    this.clockNanos = clockNanos;
    this.sleepNanos = sleepNanos;
    nextStartNanos = clockNanos.getAsLong();
    lastCommitNanos = nextStartNanos - IDLE_NANOS;
  }

  /** Runs a sync that requests may wait for. Concurrent ones may lose a sample. */
  <T> T runCommit(DiskWatchdog.Call<T> call) throws IOException {
    long startNanos = clockNanos.getAsLong();
    lastCommitNanos = startNanos;
    T result = DiskWatchdog.runCall(call);
    long endNanos = clockNanos.getAsLong();
    long meanNanos = meanCommitNanos;
    meanCommitNanos = meanNanos + (endNanos - startNanos - meanNanos) / SMOOTHING_COUNT;
    lastCommitNanos = endNanos;
    return result;
  }

  /** Runs {@code call} after at most {@link #MAX_WAIT_NANOS}. */
  <T> T runBulkCall(DiskWatchdog.Call<T> call) throws IOException {
    long arrivalNanos = clockNanos.getAsLong();
    if (arrivalNanos - lastCommitNanos >= IDLE_NANOS) {
      return DiskWatchdog.runCall(call);
    }
    String kind = THREAD_NUMBER.matcher(Thread.currentThread().getName()).replaceFirst("");
    ReentrantLock kindLock =
        locksByThreadKind.computeIfAbsent(kind, _ -> new ReentrantLock(/* fair= */ true));
    long deadlineNanos = arrivalNanos + MAX_WAIT_NANOS;
    try {
      if (!tryLock(kindLock, deadlineNanos) || !tryLock(lock, deadlineNanos)) {
        return DiskWatchdog.runCall(call);
      }
      long nowNanos = clockNanos.getAsLong();
      long delayNanos = Math.min(nextStartNanos - nowNanos, deadlineNanos - nowNanos);
      if (delayNanos > 0) {
        sleepNanos.accept(delayNanos);
      }
      long startNanos = clockNanos.getAsLong();
      T result = DiskWatchdog.runCall(call);
      long endNanos = clockNanos.getAsLong();
      double delayRatio = Math.clamp((double) meanCommitNanos / SLOW_COMMIT_NANOS - 1, 0, 1);
      nextStartNanos = endNanos + (long) (delayRatio * (endNanos - startNanos));
      return result;
    } finally {
      Stream.of(lock, kindLock).filter(ReentrantLock::isHeldByCurrentThread).forEach(Lock::unlock);
    }
  }

  /** Returns whether the calling thread is in a bulk call that commits compete with. */
  boolean isInBulkCall() {
    return lock.isHeldByCurrentThread();
  }

  private boolean tryLock(Lock target, long deadlineNanos) {
    try {
      return target.tryLock(deadlineNanos - clockNanos.getAsLong(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return false;
    }
  }
}
