package labeljoin.testkit;

import java.time.Duration;
import java.util.concurrent.locks.LockSupport;

/** Waits for a condition in wall time. A simulated test uses {@link Simulator#waitUntil}. */
public final class Polling {
  private static final long MIN_DELAY_NANOS = 5_000_000;
  private static final long MAX_DELAY_NANOS = 50_000_000;

  /** A condition whose check may throw. */
  public interface Condition<E extends Exception> {
    boolean isMet() throws E;
  }

  private Polling() {}

  /** Throws an {@link AssertionError} that names {@code description} after {@code timeout}. */
  public static <E extends Exception> void waitUntil(
      String description, Duration timeout, Condition<E> condition) throws E {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    long delayNanos = MIN_DELAY_NANOS;
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new AssertionError("timed out after " + timeout + " waiting until " + description);
      }
      LockSupport.parkNanos(delayNanos);
      delayNanos = Math.min(delayNanos * 5 / 4, MAX_DELAY_NANOS);
    }
  }
}
