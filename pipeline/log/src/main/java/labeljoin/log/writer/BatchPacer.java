package labeljoin.log.writer;

import labeljoin.core.limits.LogLimits;
import labeljoin.core.log.LogWriter;
import labeljoin.core.runtime.Clock;
import labeljoin.core.runtime.TickBarrier;
import labeljoin.log.protocol.StreamKind;

/**
 * Decides when the writers of a scorer send a batch. A batch costs the same messages, wake-ups and
 * fsyncs whatever its size, so a busy writer sends one per tick. The ticks are multiples of an
 * interval in wall time: the batches of a group's writers then arrive together and share one fsync
 * on each disk. Clock skew costs only that sharing.
 *
 * <p>The producers read their requests at the tick, and the last one to finish releases the batch.
 * A timer sends it only if one of them is late, and that one then releases a second batch.
 *
 * <p>A writer is busy while more than one call per interval overlaps an earlier one. Otherwise
 * waiting would merge nothing, so a writer with a sequential client, or with one that batches by
 * itself, sends at once. Only {@link #getTickMicros} and the producers may be used on other loops.
 */
final class BatchPacer {
  private static final long WINDOW_MILLIS = 100;

  /** How long after a batch of predictions another one is expected. */
  private static final long ACTIVE_MILLIS = 20;

  private final Clock clock;
  private final long intervalMicros;
  private final long maxWaitMicros;
  private final TickBarrier barrier = new TickBarrier();
  private long windowStartMillis;
  private long overlapCount;
  private long flushedTick = Long.MIN_VALUE;
  private long activeUntilMillis = Long.MIN_VALUE;
  private volatile long busyUntilMillis = Long.MIN_VALUE;

  BatchPacer(Clock clock, LogLimits.Pacing pacing) {
    this.clock = clock;
    this.intervalMicros = pacing.lingerMicros();
    this.maxWaitMicros = pacing.commitWaitMicros();
    this.windowStartMillis = clock.getMonotonicMillis();
  }

  /** Returns the interval while predictions are sent at ticks, and otherwise 0. */
  long getTickMicros() {
    return clock.getMonotonicMillis() < busyUntilMillis ? intervalMicros : 0;
  }

  /** Returns a producer that runs {@code releaseBatch} at most once per tick. */
  LogWriter.Producer createProducer(Runnable releaseBatch) {
    return new LogWriter.Producer() {
      private long finishedTick = Long.MIN_VALUE;

      @Override
      public void finishTick() {
        if (getTickMicros() == 0) {
          return;
        }
        long tick = getCurrentTick();
        if (tick != finishedTick) {
          finishedTick = tick;
          if (barrier.countArrival(tick)) {
            releaseBatch.run();
          }
        }
      }
    };
  }

  /** Returns how long a batch of {@code kind} waits, unless a producer releases it. */
  long getDelayMicros(StreamKind kind) {
    if (getTickMicros() == 0) {
      boolean waits = kind == StreamKind.LABELS && clock.getMonotonicMillis() < activeUntilMillis;
      return waits && intervalMicros > 0 ? getMicrosUntilTick() : 0;
    }
    boolean awaitsProducers = kind == StreamKind.PREDICTIONS && flushedTick != getCurrentTick();
    return maxWaitMicros + (awaitsProducers ? 0 : getMicrosUntilTick());
  }

  private long getCurrentTick() {
    return Math.floorDiv(clock.getWallMicros(), Math.max(1, intervalMicros));
  }

  private long getMicrosUntilTick() {
    return intervalMicros - Math.floorMod(clock.getWallMicros(), intervalMicros);
  }

  /**
   * Records a flush of predictions; {@code overlappingCallCount} of its calls arrived before an
   * earlier one was committed.
   */
  void recordFlush(long overlappingCallCount) {
    flushedTick = getCurrentTick();
    overlapCount += overlappingCallCount;
    long nowMillis = clock.getMonotonicMillis();
    activeUntilMillis = nowMillis + ACTIVE_MILLIS;
    long elapsedMillis = nowMillis - windowStartMillis;
    if (elapsedMillis >= WINDOW_MILLIS) {
      boolean busy = overlapCount * intervalMicros > elapsedMillis * 1000;
      busyUntilMillis = busy ? nowMillis + 2 * WINDOW_MILLIS : Long.MIN_VALUE;
      windowStartMillis += elapsedMillis;
      overlapCount = 0;
    }
  }
}
