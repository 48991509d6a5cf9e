package labeljoin.node.api;

import java.util.PriorityQueue;
import java.util.function.LongSupplier;
import labeljoin.core.ServiceException;
import labeljoin.core.runtime.Clock;

/**
 * Limits the rate of labels while a scorer scores, so that a replay leaves it the CPU and the disk,
 * and while the join lags, so that a replay does not outrun it. Thread-safe.
 *
 * <p>The limit is a base rate plus one label per scored request, so live feeds stay below it at any
 * load. It is enforced by delaying replies, which slows a sender without holding its labels in
 * memory. The base rate falls with the join's lag, but never to 0, so labels need no joiner.
 * Batches share the rate equally, so a live feed's small batch does not wait behind a replay's
 * large ones. journal/decisions/label-throttle.md has the measurements.
 */
public final class LabelThrottle {
  /**
   * About a quarter of a core. It does not rise with the processor count, since the allocations of
   * a higher rate lengthen the collector's pauses on any machine.
   */
  static final long BASE_LABELS_PER_SECOND = 40_000;

  static final long MAX_DELAY_NANOS = 5_000_000_000L;

  /** The lag beyond which the rate falls, with the square of the lag: about 5 s under load. */
  static final long TOLERATED_LAG_CUT_COUNT = 20;

  /** The lowest rate is this fraction of the base, which is below the join's rate on cold rows. */
  static final long MAX_SLOWDOWN = 16;

  /** A scorer without a request for this long has no limit, unless the join lags. */
  static final long IDLE_NANOS = 1_000_000_000;

  private static final long NANOS_PER_LABEL = 1_000_000_000 / BASE_LABELS_PER_SECOND;

  /** The backlog that delays no batch. */
  private static final long BURST_LABEL_COUNT = 4000;

  private final Clock clock;
  private final LongSupplier scoredCounter;
  private final LongSupplier unjoinedCutCounter;
  private final PriorityQueue<Long> replyTimesNanos = new PriorityQueue<>();
  private long backlogNanos;

  /** The reply time of the last batch whose share of the rate would have delayed it for longer. */
  private long cappedReplyNanos;

  private long lastUpdateNanos;
  private long lastScoringNanos;
  private long lastScoredCount;

  /** {@code scoredCounter} returns the number of requests that this scorer has scored. */
  public LabelThrottle(Clock clock, LongSupplier scoredCounter, LongSupplier unjoinedCutCounter) {
    this.clock = clock;
    this.scoredCounter = scoredCounter;
    this.unjoinedCutCounter = unjoinedCutCounter;
    lastUpdateNanos = clock.getMonotonicNanos();
    lastScoringNanos = lastUpdateNanos - IDLE_NANOS;
    cappedReplyNanos = lastUpdateNanos;
  }

  /**
   * Admits a batch, and returns the monotonic time before which it must not be acknowledged.
   *
   * @throws ServiceException {@code UNAVAILABLE} if that is more than {@link #MAX_DELAY_NANOS}
   *     away, and another such batch waits. One at a time is admitted, so that small batches cannot
   *     starve a large one
   */
  public synchronized long admitBatch(int labelCount) {
    long nowNanos = clock.getMonotonicNanos();
    long lagCutCount = Math.max(0, unjoinedCutCounter.getAsLong());
    double lagRatio = (double) lagCutCount / TOLERATED_LAG_CUT_COUNT;
    long nanosPerLabel =
        (long) (NANOS_PER_LABEL * Math.clamp(lagRatio * lagRatio, 1, MAX_SLOWDOWN));
    drainBacklog(nowNanos, nanosPerLabel);
    if (nowNanos - lastScoringNanos >= IDLE_NANOS && lagCutCount <= TOLERATED_LAG_CUT_COUNT) {
      return nowNanos;
    }
    long costNanos = labelCount * nanosPerLabel;
    long delayNanos =
        Math.min(
            backlogNanos + costNanos - BURST_LABEL_COUNT * nanosPerLabel,
            costNanos * (replyTimesNanos.size() + 1));
    if (delayNanos > MAX_DELAY_NANOS && nowNanos - cappedReplyNanos >= 0) {
      delayNanos = MAX_DELAY_NANOS;
      cappedReplyNanos = nowNanos + delayNanos;
    } else if (delayNanos > MAX_DELAY_NANOS) {
      throw ServiceException.unavailable(
          "this scorer takes about %d labels a second while the join lags by %d cuts, and %d batches are waiting; retry on any scorer"
              .formatted(1_000_000_000 / nanosPerLabel, lagCutCount, replyTimesNanos.size()));
    }
    backlogNanos = Math.min(backlogNanos + costNanos, 2 * MAX_DELAY_NANOS);
    if (delayNanos <= 0) {
      return nowNanos;
    }
    replyTimesNanos.add(nowNanos + delayNanos);
    return nowNanos + delayNanos;
  }

  private void drainBacklog(long nowNanos, long nanosPerLabel) {
    long newScoredCount = scoredCounter.getAsLong() - lastScoredCount;
    if (newScoredCount > 0) {
      lastScoredCount += newScoredCount;
      lastScoringNanos = nowNanos;
    }
    long drainedNanos = nowNanos - lastUpdateNanos + newScoredCount * nanosPerLabel;
    backlogNanos = Math.max(0, backlogNanos - drainedNanos);
    lastUpdateNanos = nowNanos;
    while (!replyTimesNanos.isEmpty() && replyTimesNanos.peek() <= nowNanos) {
      replyTimesNanos.remove();
    }
  }
}
