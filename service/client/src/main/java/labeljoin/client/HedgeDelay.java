package labeljoin.client;

import java.time.Duration;

/**
 * The time after which an unanswered request is also sent to another scorer: twice the recent
 * latency, and at least a minimum. So a distant or overloaded cluster gets no extra load. It is
 * public for callers with a transport of their own. Not thread-safe.
 */
public final class HedgeDelay {
  /** Weight of one reply in the recent latency, as a shift. */
  private static final int SMOOTHING_SHIFT = 5;

  private final long minDelayNanos;
  private long recentLatencyNanos;

  public HedgeDelay(Duration minDelay) {
    minDelayNanos = minDelay.toNanos();
  }

  /**
   * Records the first reply to a request. {@code latencyNanos} counts from the transmission that it
   * answers, so that one silent scorer does not raise the delay.
   */
  public void recordReply(long latencyNanos) {
    recentLatencyNanos += (latencyNanos - recentLatencyNanos) >> SMOOTHING_SHIFT;
  }

  public long getNanos() {
    return Math.max(minDelayNanos, 2 * recentLatencyNanos);
  }
}
