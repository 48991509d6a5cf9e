package labeljoin.log.wal;

import java.util.HashMap;
import java.util.Map;
import labeljoin.core.limits.LogLimits;
import labeljoin.core.runtime.Clock;

/**
 * Decides when the next commit starts, so that one fsync takes as much as it can at little delay.
 *
 * <p>A busy writer sends once per tick, which makes its next batch predictable. Predictions wait
 * only while such a batch is due within their bound, which their writer's slack may raise. Labels,
 * watermarks, and predictions with more than a tick of slack wait for the next commit of other
 * predictions, if one is coming, and nothing waits for them. With no busy writer nothing waits.
 */
final class CommitScheduler {
  /** The batches of one prediction stream, or of all. */
  private static final class Arrivals {
    long lastNanos;

    /** Whether the last batch came about one interval after the one before. */
    boolean periodic;

    long expectedNanos;

    /** The number of the commit that takes the last batch. */
    long commitNumber;

    Arrivals(long lastNanos) {
      this.lastNanos = lastNanos;
    }
  }

  /** One late batch moves the expected time of the next by this share of its lateness. */
  private static final int LATENESS_DIVISOR = 4;

  private static final int DURATION_SMOOTHING_COUNT = 8;

  private final Clock clock;
  private final long intervalNanos;
  private final long maxWaitNanos;
  private final Map<String, Arrivals> arrivalsByStream = new HashMap<>();

  /** A client that batches rotates over the writers, so no single stream is periodic. */
  private final Arrivals allArrivals;

  private long predictionDeadlineNanos = Long.MAX_VALUE;
  private long otherDeadlineNanos = Long.MAX_VALUE;
  private long nextCommitNumber;
  private long commitStartNanos;
  private long commitDurationNanos;

  CommitScheduler(Clock clock, LogLimits.Pacing pacing) {
    this.clock = clock;
    this.intervalNanos = pacing.lingerMicros() * 1000;
    this.maxWaitNanos = pacing.commitWaitMicros() * 1000;
    this.allArrivals = new Arrivals(clock.getMonotonicNanos() - 2 * intervalNanos);
  }

  /** Records a batch that should be durable within {@code slackMicros}, or else soon. */
  void recordPredictions(String streamId, long slackMicros) {
    long waitNanos = Math.max(maxWaitNanos, slackMicros * 1000 - commitDurationNanos);
    if (waitNanos > intervalNanos + maxWaitNanos) {
      recordOtherData();
      return;
    }
    long nowNanos = clock.getMonotonicNanos();
    predictionDeadlineNanos = Math.min(predictionDeadlineNanos, nowNanos + waitNanos);
    recordArrival(allArrivals, nowNanos);
    Arrivals arrivals =
        arrivalsByStream.computeIfAbsent(streamId, _ -> new Arrivals(nowNanos - 2 * intervalNanos));
    arrivals.commitNumber = nextCommitNumber;
    if (nowNanos - arrivals.lastNanos > intervalNanos / 4) {
      long latenessNanos = arrivals.periodic ? Math.max(0, nowNanos - arrivals.expectedNanos) : 0;
      recordArrival(arrivals, nowNanos);
      arrivals.expectedNanos =
          nowNanos - latenessNanos + latenessNanos / LATENESS_DIVISOR + intervalNanos;
    }
  }

  private void recordArrival(Arrivals arrivals, long nowNanos) {
    arrivals.periodic = nowNanos - arrivals.lastNanos < intervalNanos * 3 / 2;
    arrivals.lastNanos = nowNanos;
  }

  void recordOtherData() {
    otherDeadlineNanos =
        Math.min(otherDeadlineNanos, clock.getMonotonicNanos() + intervalNanos + maxWaitNanos);
  }

  void recordCommitStart() {
    predictionDeadlineNanos = Long.MAX_VALUE;
    otherDeadlineNanos = Long.MAX_VALUE;
    nextCommitNumber++;
    commitStartNanos = clock.getMonotonicNanos();
  }

  void recordCommitEnd() {
    long durationNanos = clock.getMonotonicNanos() - commitStartNanos;
    commitDurationNanos += (durationNanos - commitDurationNanos) / DURATION_SMOOTHING_COUNT;
  }

  /** Returns how long the queued chunks may still wait for others, or 0. */
  long getDelayMicros() {
    long nowNanos = clock.getMonotonicNanos();
    long deadlineNanos = Math.min(predictionDeadlineNanos, otherDeadlineNanos);
    boolean waits =
        deadlineNanos != Long.MAX_VALUE
            && (isBatchDue(nowNanos, deadlineNanos)
                || (predictionDeadlineNanos == Long.MAX_VALUE
                    && allArrivals.periodic
                    && nowNanos - allArrivals.lastNanos < intervalNanos * 3 / 2));
    return waits ? Math.max(0, (deadlineNanos - nowNanos) / 1000) : 0;
  }

  /** Returns whether a stream with no queued batch will probably send before the deadline. */
  private boolean isBatchDue(long nowNanos, long deadlineNanos) {
    arrivalsByStream
        .values()
        .removeIf(arrivals -> nowNanos - arrivals.lastNanos > 2 * intervalNanos);
    for (Arrivals arrivals : arrivalsByStream.values()) {
      if (arrivals.periodic
          && arrivals.commitNumber != nextCommitNumber
          && arrivals.expectedNanos < deadlineNanos) {
        return true;
      }
    }
    return false;
  }
}
