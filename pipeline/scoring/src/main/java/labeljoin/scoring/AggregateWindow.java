package labeljoin.scoring;

import labeljoin.core.runtime.Clock;

/**
 * Limits the requests of an {@link AggregateQueue} that are in progress. Not thread-safe.
 *
 * <p>The windows of all scorers share the copies, so no fixed size keeps their queues below the
 * deadline. Beyond half of it, every call is hedged, which triples its reads. So the limit is
 * halved after such a call, as TCP's is after a loss, and grows while calls take under a quarter.
 * It also grows with the time since the last slow call, so that it recovers at any lower latency,
 * and without traffic.
 */
final class AggregateWindow {
  static final int MAX_REQUEST_COUNT = 512;
  private static final int MIN_REQUEST_COUNT = 16;
  private static final int ANSWERS_PER_INCREMENT = 4;

  /** The limit returns from its minimum to its maximum in five of these. */
  private static final double DOUBLING_MILLIS = 500;

  private final Clock clock;
  private final long deadlineMillis;
  private int requestCount;
  private double limit = MAX_REQUEST_COUNT;
  private long lastDecreaseMillis = Long.MIN_VALUE;
  private long lastUpdateMillis;

  AggregateWindow(Clock clock, long deadlineMillis) {
    this.clock = clock;
    this.deadlineMillis = deadlineMillis;
  }

  boolean isFull() {
    return requestCount >= limit;
  }

  void addRequest() {
    if (requestCount++ == 0) {
      growLimit(0);
    }
  }

  /** The requests were sent at the monotonic time {@code startMillis}. */
  void removeRequests(int count, long startMillis, long latencyMillis) {
    if (latencyMillis < deadlineMillis / 2) {
      growLimit(
          latencyMillis < deadlineMillis / 4 ? Math.ceilDiv(count, ANSWERS_PER_INCREMENT) : 0);
    } else {
      lastUpdateMillis = clock.getMonotonicMillis();
      if (startMillis >= lastDecreaseMillis) {
        limit = Math.max(MIN_REQUEST_COUNT, limit / 2);
        lastDecreaseMillis = lastUpdateMillis;
      }
    }
    requestCount -= count;
  }

  private void growLimit(int increment) {
    if (limit < MAX_REQUEST_COUNT) {
      long nowMillis = clock.getMonotonicMillis();
      double factor = StrictMath.pow(2, (nowMillis - lastUpdateMillis) / DOUBLING_MILLIS);
      limit = Math.min(MAX_REQUEST_COUNT, limit * factor + increment);
      lastUpdateMillis = nowMillis;
    }
  }
}
