package labeljoin.server.runtime;

/**
 * Decides when an event loop polls while the log has ticks: once in each tick, as early as it can.
 * Times are wall time, as the ticks are. Not thread-safe.
 */
final class PollSchedule {
  private long nextPollNanos;

  /** Returns the time until the next poll, or 0 if it is due or the clock has stepped back. */
  long getDelayNanos(long nowNanos, long intervalNanos) {
    long delayNanos = nextPollNanos - nowNanos;
    return delayNanos > 0 && delayNanos <= intervalNanos ? delayNanos : 0;
  }

  void recordPoll(long startNanos, long intervalNanos) {
    nextPollNanos = startNanos + intervalNanos - Math.floorMod(startNanos, intervalNanos);
  }
}
