package labeljoin.control.cut;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Supplier;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;

/**
 * Decides each cut's {@link Expiry}. A prediction expires once it is older than the retention, and
 * its last example has been readable for a grace period. That period passes only while the join
 * advances, so no outage lets an example expire before a consumer could read it.
 */
final class ExpiryPlanner {
  /** Half of the time within which an expired prediction must leave the example calls. */
  private static final long MAX_GRACE_WALL_MILLIS = 15_000;

  /** Omitting a cut only postpones the expiry until a later one is joined. */
  private static final int MAX_UNJOINED_COUNT = 1024;

  private record UnjoinedCut(long number, long completeTime) {}

  private record JoinedCut(long releaseMillis, long completeTime) {}

  private final Supplier<PipelineConfig> configSupplier;
  private final ArrayDeque<UnjoinedCut> unjoinedCuts = new ArrayDeque<>();
  private final ArrayDeque<JoinedCut> joinedCuts = new ArrayDeque<>();
  private long completeTime = Times.NONE;
  private long lastJoinedCut;
  private long lastAdvanceMillis;

  /** The wall time for which the join has been readable. */
  private long readableMillis;

  ExpiryPlanner(Supplier<PipelineConfig> configSupplier) {
    this.configSupplier = configSupplier;
  }

  /** Returns the expiry of the cut after {@code previous}. */
  Expiry planExpiry(CutSummary previous, long time) {
    PipelineConfig config = configSupplier.get();
    if (unjoinedCuts.size() < MAX_UNJOINED_COUNT) {
      unjoinedCuts.add(
          new UnjoinedCut(
              previous.number(), Expiry.computeCompleteTime(config, previous.frontiers())));
    }
    return Objects.requireNonNullElse(previous.expiry(), Expiry.NONE)
        .advance(config.getRetainedTime(time), completeTime);
  }

  /** Call it only while the join is current, since reads may fail otherwise. */
  void recordJoinedCut(long cut, long monotonicMillis) {
    if (cut <= lastJoinedCut) {
      return;
    }
    PipelineConfig config = configSupplier.get();
    long graceMillis =
        Math.min(
            MAX_GRACE_WALL_MILLIS, (long) (config.retentionMillis() / 4.0 / config.clockSpeed()));
    // An outage between two advances takes at most half of the grace period.
    readableMillis += Math.clamp(monotonicMillis - lastAdvanceMillis, 0, (graceMillis + 1) / 2);
    lastAdvanceMillis = monotonicMillis;
    lastJoinedCut = cut;
    while (!unjoinedCuts.isEmpty() && unjoinedCuts.getFirst().number <= cut) {
      joinedCuts.add(
          new JoinedCut(readableMillis + graceMillis, unjoinedCuts.removeFirst().completeTime));
    }
    while (!joinedCuts.isEmpty() && joinedCuts.getFirst().releaseMillis <= readableMillis) {
      completeTime = joinedCuts.removeFirst().completeTime;
    }
  }
}
