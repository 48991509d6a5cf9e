package labeljoin.core.runtime;

/** A node's clocks. Thread-safe. */
public interface Clock {
  /**
   * Returns a time that never moves back, for timeouts. Its origin is arbitrary, and usually lasts
   * until the machine reboots.
   */
  long getMonotonicNanos();

  /** Returns wall time since the epoch. It may be skewed, and may step either way. */
  long getWallMillis();

  /** Returns {@link #getWallMillis} at the best resolution that the clock has. */
  default long getWallMicros() {
    return getWallMillis() * 1000;
  }

  /** Returns for how long the machine has been suspended, which monotonic time does not count. */
  default long getSuspendedMillis() {
    return 0;
  }

  default long getMonotonicMillis() {
    return Math.floorDiv(getMonotonicNanos(), 1_000_000);
  }
}
