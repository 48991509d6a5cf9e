package labeljoin.log.writer;

import labeljoin.core.runtime.Clock;

/**
 * Decides when a writer sends a batch. A batch costs the same messages, wake-ups and fsyncs
 * whatever its size, so a busy writer sends one per interval. It does so at multiples of the
 * interval in wall time: the batches of a group's writers then arrive together and share one fsync
 * on each disk. Clock skew costs only that sharing.
 *
 * <p>A writer is busy while more than one call per interval overlaps an earlier one. Otherwise
 * waiting would merge nothing, so a writer with a sequential client, or with one that batches by
 * itself, sends at once.
 */
final class BatchPacer {
  private static final long WINDOW_MILLIS = 100;

  private final Clock clock;
  private final long intervalMicros;
  private long windowStartMillis;
  private long overlapCount;
  private boolean busy;

  BatchPacer(Clock clock, long intervalMicros) {
    this.clock = clock;
    this.intervalMicros = intervalMicros;
    this.windowStartMillis = clock.getMonotonicMillis();
  }

  boolean isBusy() {
    return busy
        && intervalMicros > 0
        && clock.getMonotonicMillis() - windowStartMillis < 2 * WINDOW_MILLIS;
  }

  /** Returns the time until the next multiple of the interval. */
  long getDelayMicros() {
    return intervalMicros - Math.floorMod(clock.getWallMicros(), intervalMicros);
  }

  /**
   * Records a flush; {@code overlappingCallCount} of its calls arrived before an earlier one was
   * committed.
   */
  void recordFlush(long overlappingCallCount) {
    overlapCount += overlappingCallCount;
    long elapsedMillis = clock.getMonotonicMillis() - windowStartMillis;
    if (elapsedMillis >= WINDOW_MILLIS) {
      busy = overlapCount * intervalMicros > elapsedMillis * 1000;
      windowStartMillis += elapsedMillis;
      overlapCount = 0;
    }
  }
}
