package labeljoin.control.cut;

import java.util.ArrayDeque;
import java.util.Objects;
import java.util.function.Supplier;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.Expiry;

/**
 * Decides each cut's {@link Expiry}. A prediction expires once it is older than the retention, and
 * its last example has been readable for a grace period. That period passes only while the join
 * advances, so no outage lets an example expire before a consumer could read it.
 *
 * <p>A backfilled payment may pass the retention before its cut is joined. So expiry follows the
 * time up to which the cuts hold every acknowledged record. A cut with new entries stops it until
 * it is joined, and then for as long as those may have waited, up to the grace period.
 */
final class ExpiryPlanner {
  /** Half of the time within which an expired prediction must leave the example calls. */
  private static final long MAX_GRACE_WALL_MILLIS = 15_000;

  /** Omitting a cut only postpones the expiry until a later one is joined. */
  private static final int MAX_UNJOINED_COUNT = 1024;

  private record UnjoinedCut(long number, long completeTime) {}

  private record JoinedCut(long releaseMillis, long completeTime) {}

  /** Entries up to {@code cut}, which were acknowledged from {@code startTime} on. */
  private record UnjoinedEntries(long cut, long expirableTime, long startTime) {}

  /** Until a cut is later than {@code endTime}, nothing from {@code expirableTime} on expires. */
  private record Hold(long expirableTime, long endTime) {}

  private final Supplier<PipelineConfig> configSupplier;
  private final ArrayDeque<UnjoinedEntries> unjoinedEntries = new ArrayDeque<>();
  private final ArrayDeque<Hold> holds = new ArrayDeque<>();
  private final ArrayDeque<UnjoinedCut> unjoinedCuts = new ArrayDeque<>();
  private final ArrayDeque<JoinedCut> joinedCuts = new ArrayDeque<>();
  private long completeTime = Times.NONE;

  /** No acknowledged record that the previous cut lacks has an earlier event time. */
  private long minUncoveredTime = Times.NONE;

  private long lastCoveredTime = Times.NONE;
  private long lastRetentionMillis;

  /**
   * A replaced retention, by which records were acknowledged until {@code shorteningTime}; or 0.
   */
  private long longerRetentionMillis;

  private long shorteningTime;
  private boolean isFirstCut = true;
  private long lastJoinedCut;
  private long lastAdvanceMillis;

  /** The wall time for which the join has been readable. */
  private long readableMillis;

  ExpiryPlanner(Supplier<PipelineConfig> configSupplier) {
    this.configSupplier = configSupplier;
  }

  /**
   * Returns the expiry of the cut after {@code previous}.
   *
   * @param coveredTime that cut or an earlier one holds all that was acknowledged before this event
   *     time; {@link Times#NONE} if that is unknown
   */
  Expiry planExpiry(CutSummary previous, long time, long coveredTime, boolean hasEntries) {
    PipelineConfig config = configSupplier.get();
    if (isFirstCut && previous.number() > lastJoinedCut) {
      // An earlier term's cuts may have entries that wait for the join.
      unjoinedEntries.add(new UnjoinedEntries(previous.number(), Times.NONE, previous.time()));
    }
    isFirstCut = false;
    if (unjoinedCuts.size() < MAX_UNJOINED_COUNT) {
      unjoinedCuts.add(
          new UnjoinedCut(
              previous.number(), Expiry.computeCompleteTime(config, previous.frontiers())));
    }
    if (hasEntries) {
      UnjoinedEntries first =
          unjoinedEntries.size() < MAX_UNJOINED_COUNT
              ? new UnjoinedEntries(
                  0,
                  minUncoveredTime,
                  lastCoveredTime == Times.NONE ? previous.time() : lastCoveredTime)
              : unjoinedEntries.removeLast();
      unjoinedEntries.add(
          new UnjoinedEntries(previous.number() + 1, first.expirableTime, first.startTime));
    }
    while (!holds.isEmpty() && holds.getFirst().endTime < time) {
      holds.removeFirst();
    }
    // Reads already hide what only a hold has kept, so a longer retention must not return it. From
    // release 0.4.1 on, the configuration keeps that bound for the reads and the holds.
    long hiddenTime =
        previous.protocolVersion() < ProtocolVersions.RELEASE_0_4_1
                && lastCoveredTime != Times.NONE
                && config.retentionMillis() > lastRetentionMillis
            ? previous.time() - lastRetentionMillis
            : Times.NONE;
    if (config.retentionMillis() < lastRetentionMillis) {
      longerRetentionMillis = Math.max(longerRetentionMillis, lastRetentionMillis);
      shorteningTime = time;
    } else if (coveredTime >= shorteningTime) {
      longerRetentionMillis = 0;
    }
    lastRetentionMillis = config.retentionMillis();
    lastCoveredTime = coveredTime;
    minUncoveredTime = config.getExpirableTime(coveredTime);
    if (coveredTime != Times.NONE) {
      minUncoveredTime = Math.min(minUncoveredTime, coveredTime - longerRetentionMillis);
    }
    long expirableTime = minUncoveredTime;
    if (!holds.isEmpty()) {
      expirableTime = Math.min(expirableTime, holds.getFirst().expirableTime);
    }
    if (!unjoinedEntries.isEmpty()) {
      expirableTime = Math.min(expirableTime, unjoinedEntries.getFirst().expirableTime);
    }
    return Objects.requireNonNullElse(previous.expiry(), Expiry.NONE)
        .advance(Math.max(expirableTime, hiddenTime), completeTime);
  }

  private static long computeGraceMillis(PipelineConfig config) {
    return Math.min(
        MAX_GRACE_WALL_MILLIS, (long) (config.retentionMillis() / 4.0 / config.clockSpeed()));
  }

  /** Call it only while the join is current, since reads may fail otherwise. */
  void recordJoinedCut(long cut, long eventTime, long monotonicMillis) {
    if (cut <= lastJoinedCut) {
      return;
    }
    long graceMillis = computeGraceMillis(configSupplier.get());
    long maxHoldMillis = (long) (graceMillis * configSupplier.get().clockSpeed());
    while (!unjoinedEntries.isEmpty() && unjoinedEntries.getFirst().cut <= cut) {
      UnjoinedEntries entries = unjoinedEntries.removeFirst();
      holds.add(
          new Hold(
              entries.expirableTime,
              eventTime + Math.clamp(eventTime - entries.startTime, 0, maxHoldMillis)));
    }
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
