package labeljoin.control.agent;

import java.util.Collection;
import java.util.OptionalLong;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.Endpoint;
import labeljoin.core.runtime.Endpoint.Empty;
import labeljoin.core.runtime.Endpoint.TrafficClass;
import labeljoin.core.runtime.NodeContext;
import labeljoin.core.runtime.StepVerifier;
import org.jspecify.annotations.Nullable;

/** The messages by which a node checks its wall clock. */
public final class ClockProtocol {
  /** A node's {@link StepVerifier.State verified time}, in milliseconds since the epoch. */
  public record VerifiedTime(long wallMillis, boolean isContinuous) {
    /** Returns null if the node has none. */
    public static @Nullable VerifiedTime read(NodeContext context) {
      StepVerifier.State state = context.getClusterClock().getStepVerifier().getState();
      return state == null
          ? null
          : new VerifiedTime(
              context.getClock().getMonotonicMillis() + state.offsetMillis(), state.isContinuous());
    }
  }

  /** The zones' time, in milliseconds since the epoch. */
  public record WallTime(long wallMillis, @Nullable VerifiedTime verified) {}

  /**
   * A node's clocks.
   *
   * @param wallMillis its own wall clock, uncorrected
   * @param referenceMillis the last agreed time plus the monotonic time since; null if it has none
   * @param restoredMillis the same from the node's previous run; it is arbitrary after a reboot
   */
  public record NodeTime(
      long wallMillis,
      @Nullable Long referenceMillis,
      @Nullable Long restoredMillis,
      @Nullable VerifiedTime verified) {}

  /** To the controller: returns the wall time that the zones agree on. */
  public static final Endpoint<Empty, WallTime> AGREED_TIME =
      new Endpoint<>("control.agreed-time", 2, Empty.class, WallTime.class, TrafficClass.CONTROL);

  /** To any node. */
  public static final Endpoint<Empty, NodeTime> NODE_TIME =
      new Endpoint<>("agent.wall-time", 4, Empty.class, NodeTime.class, TrafficClass.CONTROL);

  /** The error of a reference from two clocks is at most their difference. */
  public static final long MAX_PAIR_DIFFERENCE_MILLIS =
      ClusterClock.MAX_SKEW_MILLIS - ClusterClock.MAX_DEVIATION_MILLIS;

  private ClockProtocol() {}

  /**
   * Returns the lower median of the zones' clock offsets, unless one wrong zone could determine it:
   * there is only one, or there are two that disagree.
   */
  public static OptionalLong findMedian(Collection<Long> offsetsMillis) {
    long[] sorted = offsetsMillis.stream().mapToLong(Long::longValue).sorted().toArray();
    boolean conclusive =
        sorted.length > 2
            || (sorted.length == 2 && sorted[1] - sorted[0] <= MAX_PAIR_DIFFERENCE_MILLIS);
    return conclusive ? OptionalLong.of(sorted[(sorted.length - 1) / 2]) : OptionalLong.empty();
  }
}
