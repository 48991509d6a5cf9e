package labeljoin.log.writer;

/** The lowest value of the current and the previous window that have one. Not thread-safe. */
final class RecentMinimum {
  private static final long WINDOW_NANOS = 250_000_000;

  private long windowStartNanos;
  private long currentMinimum = Long.MAX_VALUE;
  private long previousMinimum = Long.MAX_VALUE;

  void addValue(long value, long nowNanos) {
    if (nowNanos - windowStartNanos >= WINDOW_NANOS) {
      windowStartNanos = nowNanos;
      previousMinimum = currentMinimum;
      currentMinimum = value;
    }
    currentMinimum = Math.min(currentMinimum, value);
  }

  /** Returns 0 before the first value. */
  long getValue() {
    return currentMinimum == Long.MAX_VALUE ? 0 : Math.min(currentMinimum, previousMinimum);
  }
}
