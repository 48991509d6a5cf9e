package labeljoin.control.cut;

/**
 * A token bucket for the cuts that flushes cause. Each cut costs messages between all scorers and
 * joiners, so the sustained rate falls with the cluster's size. A short series of flushes is not
 * delayed. Not thread-safe.
 */
final class FlushPacer {
  static final long MIN_SPACING_MILLIS = 50;
  static final int BURST_CUT_COUNT = 8;

  private static final long SPACING_MILLIS_PER_MEMBER = 5;

  /** The longest interval of the regular cuts. */
  private static final long MAX_SPACING_MILLIS = 1000;

  /** The monotonic time at which the bucket is full again. */
  private long refillMillis = Long.MIN_VALUE;

  private long nextCutMillis = Long.MIN_VALUE;

  /** Takes a token for a cut that completed a flush, and whose round began at {@code nowMillis}. */
  void recordCut(long nowMillis, int memberCount) {
    long spacingMillis =
        Math.clamp(memberCount * SPACING_MILLIS_PER_MEMBER, MIN_SPACING_MILLIS, MAX_SPACING_MILLIS);
    // A regular round completes flushes even if the bucket is empty, which must leave no debt.
    refillMillis =
        Math.min(
                Math.max(refillMillis, nowMillis),
                nowMillis + (BURST_CUT_COUNT - 1) * spacingMillis)
            + spacingMillis;
    nextCutMillis = refillMillis - (BURST_CUT_COUNT - 1) * spacingMillis;
  }

  /** Returns how long after {@code nowMillis} a round may start for a flush. */
  long getDelayMillis(long nowMillis) {
    return Math.max(nextCutMillis, nowMillis) - nowMillis;
  }
}
