package labeljoin.control.cut;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import labeljoin.control.source.SourceRegistry.Snapshot;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.cut.SourceProgress;

/**
 * Withholds each snapshot of the sources until the log's barrier covers the round that began with
 * it. The labels and aliases that its watermarks cover are then in the same cut or an earlier one.
 */
final class SnapshotGate {
  private static final int MAX_PENDING_COUNT = 16;

  private record Pending(long round, long startTime, Snapshot snapshot) {}

  private final ArrayDeque<Pending> pending = new ArrayDeque<>();
  private Snapshot released;
  private long releasedRound;
  private long releasedTime = Times.NONE;

  /** Creates a gate that has released what {@code cut} has. */
  SnapshotGate(CutSummary cut) {
    released =
        new Snapshot(new long[0], limitProgress(cut.sourceProgress(), cut.time(), List.of()));
  }

  void addSnapshot(long round, long startTime, Snapshot snapshot) {
    if (pending.size() == MAX_PENDING_COUNT) {
      pending.removeLast();
    }
    pending.add(new Pending(round, startTime, snapshot));
  }

  /** Returns the newest snapshot that {@code coveredRound} or an earlier one has released. */
  Snapshot release(long coveredRound) {
    while (!pending.isEmpty() && pending.getFirst().round <= coveredRound) {
      Pending passed = pending.removeFirst();
      released = passed.snapshot;
      releasedRound = passed.round;
      releasedTime = passed.startTime;
    }
    return released;
  }

  /** Returns the round of the released snapshot, which may precede the covered one. */
  long getReleasedRound() {
    return releasedRound;
  }

  /** Returns the event time at which that round began, or {@link Times#NONE}. */
  long getReleasedTime() {
    return releasedTime;
  }

  /** Returns {@code progress} as a cut at {@code time} shows it. */
  static SourceProgress limitProgress(
      SourceProgress progress, long time, List<Integer> aliasedSources) {
    Map<Integer, List<Long>> watermarks = new TreeMap<>(progress.partitionWatermarks());
    watermarks.replaceAll(
        (_, own) -> own.stream().map(watermark -> Math.min(watermark, time)).toList());
    return new SourceProgress(
        watermarks,
        progress.rejectedCounts(),
        Math.min(progress.aliasWatermark(), time),
        aliasedSources);
  }
}
