package labeljoin.scoring;

import labeljoin.core.runtime.Clock;

/**
 * Limits the requests of an {@link AggregateQueue} that are in progress. Not thread-safe.
 *
 * <p>The windows of all scorers share the copies, so no fixed size keeps their queues below the
 * deadline. Beyond half of it, every call is hedged, which triples its reads. So the limit is
 * halved after such a call, as TCP's is after a loss, and grows while calls take under a quarter.
 */
final class AggregateWindow {
  static final int MAX_REQUEST_COUNT = 512;
  private static final int MIN_REQUEST_COUNT = 16;
  private static final int ANSWERS_PER_INCREMENT = 4;

  private final Clock clock;
  private final long deadlineMillis;
  private int requestCount;
  private int limit = MAX_REQUEST_COUNT;
  private long lastDecreaseMillis = Long.MIN_VALUE;

  AggregateWindow(Clock clock, long deadlineMillis) {
    this.clock = clock;
    this.deadlineMillis = deadlineMillis;
  }

  boolean isEmpty() {
    return requestCount == 0;
  }

  boolean isFull() {
    return requestCount >= limit;
  }

  void addRequest() {
    requestCount++;
  }

  /** The requests were sent at the monotonic time {@code startMillis}. */
  void removeRequests(int count, long startMillis, long latencyMillis) {
    if (latencyMillis < deadlineMillis / 4) {
      limit = Math.min(MAX_REQUEST_COUNT, limit + Math.ceilDiv(count, ANSWERS_PER_INCREMENT));
    } else if (latencyMillis >= deadlineMillis / 2 && startMillis >= lastDecreaseMillis) {
      limit = Math.max(MIN_REQUEST_COUNT, limit / 2);
      lastDecreaseMillis = clock.getMonotonicMillis();
    }
    requestCount -= count;
  }
}
