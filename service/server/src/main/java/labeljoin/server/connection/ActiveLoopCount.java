package labeljoin.server.connection;

/**
 * Decides how many event loops should share the busy connections. Each further loop costs wake-ups,
 * cold caches and smaller batches, so a moderate load is cheapest on one. The count rises at once,
 * and falls only after a steady period. journal/decisions/client-threads.md has the measurements.
 * Not thread-safe.
 */
final class ActiveLoopCount {
  /** Loads are in cores. A poll's duration, which adds to the latency, grows with them. */
  static final double TARGET_LOAD = 0.38;

  static final double MAX_LOAD = 0.6;

  /** A loop this busy hides how much more is offered. */
  static final double SATURATED_LOAD = 0.85;

  /** Below this there is nothing to save, and a sudden load should find all loops in use. */
  static final double MIN_LOAD = 0.05;

  static final int STEADY_SAMPLE_COUNT = 30;

  private final int maxCount;
  private int count;
  private double loadSum;
  private int sampleCount;

  ActiveLoopCount(int maxCount) {
    this.maxCount = maxCount;
    count = maxCount;
  }

  /** Takes the CPU time per second of all loops in the last interval, and returns the count. */
  int addSample(double load) {
    loadSum += load;
    sampleCount++;
    if (count < maxCount && load > MAX_LOAD * count) {
      startPeriod(load > SATURATED_LOAD * count ? maxCount : computeCount(load));
    } else if (sampleCount == STEADY_SAMPLE_COUNT) {
      double meanLoad = loadSum / sampleCount;
      startPeriod(meanLoad < MIN_LOAD ? maxCount : Math.min(count, computeCount(meanLoad)));
    }
    return count;
  }

  private int computeCount(double load) {
    return Math.min(maxCount, (int) Math.ceil(load / TARGET_LOAD));
  }

  private void startPeriod(int newCount) {
    count = newCount;
    loadSum = 0;
    sampleCount = 0;
  }
}
