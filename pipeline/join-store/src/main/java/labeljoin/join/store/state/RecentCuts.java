package labeljoin.join.store.state;

import java.util.ArrayDeque;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.config.Times;

/**
 * Decides which cuts are recent: those that a consumer of the change feed has had less than 15 s to
 * read. That time starts once a cut is joined, and passes only while the join advances. It is not
 * part of the store's deterministic state.
 */
final class RecentCuts {
  /** Half of the time within which an expired prediction must leave the change feed. */
  private static final long MAX_WALL_MILLIS = 15_000;

  private record Advance(long cut, long runningMillis) {}

  private final CutTable cuts;
  private final long durationMillis;
  private final long wallMillis;
  private final ArrayDeque<Advance> advances = new ArrayDeque<>();

  /** The joined cut when the store opened, or -1 if none has been recorded. */
  private long initialCut = -1;

  /** The last cut that has been joined for long enough, or -1. */
  private long settledCut = -1;

  private long runningMillis;
  private long lastAdvanceMillis;
  private long lastRecordMillis;

  RecentCuts(CutTable cuts, PipelineConfig config) {
    this.cuts = cuts;
    durationMillis =
        Math.min((long) (MAX_WALL_MILLIS * config.clockSpeed()), config.retentionMillis() / 4);
    wallMillis = Math.max(2, (long) (durationMillis / config.clockSpeed()));
  }

  void recordJoinedCut(long joinedCut, long appliedCut, long monotonicMillis) {
    lastRecordMillis = monotonicMillis;
    initialCut = initialCut < 0 ? Math.max(joinedCut, appliedCut) : initialCut;
    if (joinedCut > appliedCut || (!advances.isEmpty() && joinedCut <= advances.getLast().cut)) {
      return;
    }
    // An outage takes at most half of a cut's time.
    runningMillis +=
        advances.isEmpty()
            ? 0
            : Math.min(monotonicMillis - lastAdvanceMillis, Math.ceilDiv(wallMillis, 2));
    lastAdvanceMillis = monotonicMillis;
    advances.add(new Advance(joinedCut, runningMillis));
    while (advances.getFirst().runningMillis <= runningMillis - wallMillis) {
      settledCut = advances.removeFirst().cut;
    }
  }

  boolean isStalled() {
    return !advances.isEmpty() && lastRecordMillis - lastAdvanceMillis >= MAX_WALL_MILLIS;
  }

  /** Returns the first recent cut, which is not after {@code appliedCut}. */
  long findFirstCut(long appliedCut) {
    long firstCut = findFirstCutNear(appliedCut);
    if (settledCut >= 0) {
      return Math.clamp(settledCut + 1, cuts.getFirstCut(), firstCut);
    }
    return initialCut < 0
        ? firstCut
        : findFirstCutNear(Math.clamp(initialCut, cuts.getFirstCut(), appliedCut));
  }

  private long findFirstCutNear(long cut) {
    long time = cuts.getExpiryTime(cut);
    return time == Times.NONE ? cut : cuts.findFirstCutAt(time - durationMillis);
  }
}
