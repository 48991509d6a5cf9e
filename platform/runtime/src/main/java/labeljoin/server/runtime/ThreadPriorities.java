package labeljoin.server.runtime;

/**
 * Tells the kernel which threads a request waits for.
 *
 * <p>A request passes about eight thread wake-ups on two nodes. On busy cores each may wait out
 * another thread's time slice of several milliseconds. Niceness divides the CPU time, but does not
 * shorten that wait; a shorter slice does, since it lets the waking thread preempt.
 * journal/decisions/thread-priorities.md has the measurements.
 */
public final class ThreadPriorities {
  private static final long INTERACTIVE_SLICE_NANOS = 500_000;

  /**
   * Low enough to yield to scoring; high enough that a busy machine does not hold up a safepoint.
   */
  private static final int BACKGROUND_NICENESS = 5;

  private static final ThreadLocal<Boolean> IS_BACKGROUND = ThreadLocal.withInitial(() -> false);

  private ThreadPriorities() {}

  static boolean isBackground() {
    return IS_BACKGROUND.get();
  }

  /** Marks the calling thread as one that runs briefly, and that others wait for. */
  public static void markInteractive() {
    Posix.setThreadTimeSlice(INTERACTIVE_SLICE_NANOS);
  }

  /** Marks the calling thread as one that yields to scoring. */
  public static void markBackground() {
    IS_BACKGROUND.set(true);
    Posix.setThreadTimeSlice(0);
    Posix.setThreadNiceness(Posix.CURRENT_THREAD, BACKGROUND_NICENESS);
  }
}
