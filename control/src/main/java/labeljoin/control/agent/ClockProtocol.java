package labeljoin.control.agent;

import java.util.Collection;
import java.util.OptionalLong;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.Lane;

/** The messages by which a scorer checks its wall clock. */
public final class ClockProtocol {
  /** Milliseconds since the epoch. */
  public record WallTime(long wallMillis) {}

  /** To the controller: returns the median of the live nodes' wall clocks. */
  public static final Endpoint<Empty, WallTime> MEDIAN_TIME =
      new Endpoint<>("control.median-time", 1, Empty.class, WallTime.class, Lane.CONTROL);

  /** To a scorer: returns its own wall clock, uncorrected. */
  public static final Endpoint<Empty, WallTime> NODE_TIME =
      new Endpoint<>("agent.wall-time", 1, Empty.class, WallTime.class, Lane.CONTROL);

  /** The error of a reference from two clocks is at most their difference. */
  private static final long MAX_PAIR_DIFFERENCE_MILLIS =
      ClusterClock.MAX_SKEW_MILLIS - ClusterClock.MAX_DEVIATION_MILLIS;

  private ClockProtocol() {}

  /**
   * Returns the lower median of clock offsets, unless one wrong clock could determine it: there is
   * only one, or there are two that disagree.
   */
  public static OptionalLong findMedian(Collection<Long> offsetsMillis) {
    long[] sorted = offsetsMillis.stream().mapToLong(Long::longValue).sorted().toArray();
    boolean conclusive =
        sorted.length > 2
            || (sorted.length == 2 && sorted[1] - sorted[0] <= MAX_PAIR_DIFFERENCE_MILLIS);
    return conclusive ? OptionalLong.of(sorted[(sorted.length - 1) / 2]) : OptionalLong.empty();
  }
}
