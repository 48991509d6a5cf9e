package labeljoin.server.runtime;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import labeljoin.core.runtime.Disk;

/**
 * Detects disk calls of this process that do not return. It counts its own ticks, so that a pause
 * of the process is not taken for a stall. Thread-safe.
 */
public final class DiskWatchdog {
  /** A blocking call on a file. */
  public interface Call<T> {
    T run() throws IOException;
  }

  /** The calls of one thread. */
  static final class ThreadCalls {
    private final Thread thread;

    /** Rises when a call begins and when it ends, so it is odd during one. */
    private final AtomicLong sequence = new AtomicLong();

    private volatile long stalledSequence = -1;
    private long observedSequence;
    private long observedMillis;

    private ThreadCalls(Thread thread) {
      this.thread = thread;
    }

    boolean isStalled() {
      return sequence.get() == stalledSequence;
    }

    private void observeCall() {
      long current = sequence.get();
      observedMillis =
          current == observedSequence && current % 2 == 1 ? observedMillis + TICK_MILLIS : 0;
      observedSequence = current;
      if (observedMillis == Disk.STALL_MILLIS) {
        stalledSequence = current;
      }
    }
  }

  private static final long TICK_MILLIS = 500;
  private static final Map<Thread, ThreadCalls> CALLS_BY_THREAD = new ConcurrentHashMap<>();
  private static final ThreadLocal<ThreadCalls> CURRENT_CALLS =
      ThreadLocal.withInitial(
          () -> CALLS_BY_THREAD.computeIfAbsent(Thread.currentThread(), ThreadCalls::new));

  static {
    Thread.ofPlatform().name("disk-watchdog").daemon().start(DiskWatchdog::runTicks);
  }

  private DiskWatchdog() {}

  /** Runs {@code call} under observation. Nested calls count as one. */
  public static <T> T runCall(Call<T> call) throws IOException {
    AtomicLong sequence = CURRENT_CALLS.get().sequence;
    long before = sequence.getPlain();
    if (before % 2 == 1) {
      return call.run();
    }
    sequence.setRelease(before + 1);
    try {
      return call.run();
    } finally {
      sequence.setRelease(before + 2);
    }
  }

  public static boolean isAnyThreadStalled() {
    return CALLS_BY_THREAD.values().stream().anyMatch(ThreadCalls::isStalled);
  }

  static ThreadCalls getCurrentThreadCalls() {
    return CURRENT_CALLS.get();
  }

  private static void runTicks() {
    while (true) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(TICK_MILLIS));
      CALLS_BY_THREAD.values().removeIf(calls -> !calls.thread.isAlive());
      CALLS_BY_THREAD.values().forEach(ThreadCalls::observeCall);
    }
  }
}
