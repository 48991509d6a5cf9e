package labeljoin.scoring;

import labeljoin.core.runtime.Clock;

/**
 * Refuses calls by their queueing delay. A scorer that is short of CPU queues calls in its sockets
 * and at their senders, where no memory limit sees them. Their delay is at most the time since the
 * queue was last empty, which is what this measures. Not thread-safe.
 *
 * <p>A backlog is first taken for a burst, and answered. Once it has lasted too long, calls are
 * admitted only in the first quarter of each short period, so that refusals drain the queue and
 * scoring goes on even if they cannot. That ends with a second of few refusals.
 * journal/decisions/overload.md has the measurements.
 */
final class LoadShedder {
  /**
   * What counts as a backlog in one kind of queue.
   *
   * @param burstCallCount a backlog of at most this many calls is a stall, and no overload
   * @param minCallCount a backlog admits this many even in overload, as after a stall
   */
  record Policy(long burstNanos, int burstCallCount, int minCallCount) {
    /** The ready sockets of an event loop, which each of its iterations empties. */
    static final Policy EVENT_LOOP = new Policy(250_000_000, 2000, 100);

    static final Policy STREAM = new Policy(500_000_000, 0, 0);
  }

  static final long ADMITTING_NANOS = 10_000_000;
  static final long PERIOD_NANOS = 4 * ADMITTING_NANOS;
  static final long RECOVERY_NANOS = 1_000_000_000;

  /** A short delay limit refuses a few percent of a light load, which must not prolong it. */
  private static final int RECOVERED_SHARE_DIVISOR = 5;

  private final Clock clock;
  private final Policy policy;
  private final Runnable onRefusal;
  private long backlogStartNanos;
  private long backlogCallCount;
  private long backlogRowCount;
  private boolean overloaded;
  private long lastRefusalNanos;
  private long intervalStartNanos;
  private long intervalCallCount;
  private long intervalRefusalCount;

  LoadShedder(Clock clock, Policy policy, Runnable onRefusal) {
    this.clock = clock;
    this.policy = policy;
    this.onRefusal = onRefusal;
  }

  /** Returns whether to serve the next call, which is one request or one batch. */
  boolean tryAdmit() {
    if (backlogCallCount++ == 0) {
      beginBacklog();
    }
    intervalCallCount++;
    if (backlogCallCount + backlogRowCount <= policy.burstCallCount()
        && (!overloaded || backlogCallCount <= policy.minCallCount())) {
      return true;
    }
    long nowNanos = clock.getMonotonicNanos();
    long delayNanos = nowNanos - backlogStartNanos;
    if (!overloaded && delayNanos > policy.burstNanos()) {
      overloaded = true;
      startInterval(nowNanos);
    }
    if (!overloaded || delayNanos % PERIOD_NANOS < ADMITTING_NANOS) {
      return true;
    }
    intervalRefusalCount++;
    lastRefusalNanos = nowNanos;
    onRefusal.run();
    return false;
  }

  /** Counts each row of an admitted batch as a further call of the burst. */
  void countRows(int rowCount) {
    backlogRowCount += rowCount;
  }

  /** Records that no call is waiting. */
  void endBacklog() {
    backlogCallCount = 0;
    backlogRowCount = 0;
  }

  private void beginBacklog() {
    backlogStartNanos = clock.getMonotonicNanos();
    if (overloaded && backlogStartNanos - intervalStartNanos >= RECOVERY_NANOS) {
      overloaded =
          backlogStartNanos - lastRefusalNanos < RECOVERY_NANOS
              && intervalRefusalCount > intervalCallCount / RECOVERED_SHARE_DIVISOR;
      startInterval(backlogStartNanos);
    }
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    intervalCallCount = 0;
    intervalRefusalCount = 0;
  }
}
