package labeljoin.client;

/**
 * The recent latency of one scorer. A scorer that answers, but far later than another, keeps only
 * enough of its requests to show when it has recovered. Hedging alone would spend its budget on
 * that scorer's whole share. It is public for callers with a transport of their own. Not
 * thread-safe.
 */
public final class ScorerLatency {
  /** A slow scorer takes one of this many turns. */
  static final int PROBE_INTERVAL_TURNS = 16;

  /** Replies are weighted by time, so one pause of the collector counts little at any rate. */
  private static final long SMOOTHING_NANOS = 100_000_000;

  private static final long MIN_EXCESS_NANOS = 4_000_000;

  /** Bounds the weight of one reply, which at a low rate would otherwise replace the mean. */
  private static final double MAX_WEIGHT = 0.25;

  /** The mean starts at the fastest of these, since a new connection's first replies are slow. */
  private static final int INITIAL_REPLY_COUNT = 4;

  private int initialReplyCount;
  private double meanNanos = Double.POSITIVE_INFINITY;
  private long lastReplyNanos;
  private int skippedCount;
  private boolean isSlow;

  /** Records any reply, also one that a hedge has overtaken. */
  public void recordReply(long nowNanos, long latencyNanos) {
    double weight = Math.min(MAX_WEIGHT, (double) (nowNanos - lastReplyNanos) / SMOOTHING_NANOS);
    if (initialReplyCount < INITIAL_REPLY_COUNT) {
      initialReplyCount++;
      meanNanos = Math.min(meanNanos, (double) latencyNanos);
    } else {
      meanNanos += weight * (latencyNanos - meanNanos);
    }
    lastReplyNanos = nowNanos;
  }

  /** Returns infinity before the first reply. */
  public double getMeanNanos() {
    return meanNanos;
  }

  /**
   * Returns whether the scorer should get the request whose turn it has.
   *
   * @param bestMeanNanos the lowest {@link #getMeanNanos} of the available scorers
   */
  public boolean takeTurn(double bestMeanNanos) {
    isSlow =
        initialReplyCount == INITIAL_REPLY_COUNT
            && meanNanos - bestMeanNanos > Math.max(bestMeanNanos, MIN_EXCESS_NANOS);
    skippedCount = isSlow ? (skippedCount + 1) % PROBE_INTERVAL_TURNS : 0;
    return skippedCount == 0;
  }

  /** Returns whether the scorer was slow at its last turn. Hedge its requests at once then. */
  public boolean isSlow() {
    return isSlow;
  }
}
