package labeljoin.control.completeness;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import labeljoin.core.config.Times;
import labeljoin.core.join.LabelEffect;

/**
 * The past label events of one window, in a bounded number of cohorts.
 *
 * <p>A cohort is complete once every counted watermark has passed its end plus the window. Only
 * complete cohorts are evidence: a young one makes labels look fast, and a paused feed look empty.
 */
final class WindowHistory {
  /** The saved form. */
  record Saved(long ignoredBefore, long completeThrough, List<Cohort.Saved> cohorts) {}

  private static final int COHORTS_PER_WINDOW = 16;
  private static final int MAX_INCOMPLETE_COHORT_COUNT = 24;
  private static final int MAX_COMPLETE_COHORT_COUNT = 12;

  /**
   * Old cohorts are forgotten once the newer ones span this time and hold this many fraud events.
   */
  private static final long SUFFICIENT_MILLIS = 30 * 86_400_000L;

  private static final long SUFFICIENT_FRAUD_COUNT = 5000;

  private final DelayCells cells;
  private final long cohortMillis;
  private final NavigableMap<Long, Cohort> cohortsByStart = new TreeMap<>();
  private long ignoredBefore = Times.NONE;
  private long completeThrough = Times.NONE;

  WindowHistory(long windowMillis) {
    cells = new DelayCells(windowMillis);
    cohortMillis = Math.max(1, windowMillis / COHORTS_PER_WINDOW);
  }

  void restore(Saved saved) {
    ignoredBefore = saved.ignoredBefore();
    completeThrough = saved.completeThrough();
    saved
        .cohorts()
        .forEach(cohort -> cohortsByStart.put(cohort.startTime(), Cohort.restore(cohort)));
  }

  Saved save() {
    return new Saved(
        ignoredBefore,
        completeThrough,
        cohortsByStart.values().stream().map(Cohort::save).toList());
  }

  DelayCells getCells() {
    return cells;
  }

  /** Returns the complete cohorts, oldest first. */
  List<Cohort> getCompleteCohorts() {
    return cohortsByStart.values().stream().filter(this::isComplete).toList();
  }

  void add(LabelEffect effect) {
    int cell =
        cells.findCell(effect.feedIndex(), effect.fraud(), effect.labelTime() - effect.eventTime());
    findCohort(effect.eventTime())
        .add(effect.attributed() ? cell : DelayCells.markUnattributed(cell), 1);
  }

  /** Adds the cohorts of {@code recent}, which has never been {@link #advance advanced}. */
  void merge(WindowHistory recent) {
    for (Cohort cohort : recent.cohortsByStart.values()) {
      if (cohort.getStartTime() >= ignoredBefore) {
        findCohort(cohort.getStartTime()).merge(cohort);
      }
    }
  }

  /**
   * Records that every event of the predictions up to {@code eventTime} has been added, and
   * restores the bounds.
   */
  void advance(long eventTime) {
    completeThrough = Math.max(completeThrough, eventTime);
    // A burst has many events, so merging by count keeps it in a cohort of its own.
    mergeAdjacent(
        getCompleteCohorts(), MAX_COMPLETE_COHORT_COUNT, cohort -> cohort.getEventCount(true) + 1);
    mergeAdjacent(
        cohortsByStart.values().stream().filter(cohort -> !isComplete(cohort)).toList(),
        MAX_INCOMPLETE_COHORT_COUNT,
        cohort -> cohort.getEndTime() - cohort.getStartTime());
    dropOldestIfRedundant();
  }

  /** Discards what a gap in the events up to {@code time} may have left incomplete. */
  void skipTo(long time) {
    cohortsByStart.values().removeIf(cohort -> !isComplete(cohort));
    ignoredBefore = Math.max(ignoredBefore, time);
  }

  private boolean isComplete(Cohort cohort) {
    return cohort.getEndTime() - 1 <= completeThrough;
  }

  private Cohort findCohort(long eventTime) {
    Map.Entry<Long, Cohort> floor = cohortsByStart.floorEntry(eventTime);
    if (floor != null && eventTime < floor.getValue().getEndTime()) {
      return floor.getValue();
    }
    long startTime = Math.floorDiv(eventTime, cohortMillis) * cohortMillis;
    Cohort cohort = new Cohort(startTime, startTime + cohortMillis);
    cohortsByStart.put(startTime, cohort);
    return cohort;
  }

  /** Merges the lightest neighbors until {@code maxCount} of {@code adjacent} remain. */
  private void mergeAdjacent(List<Cohort> adjacent, int maxCount, ToLongFunction<Cohort> weight) {
    List<Cohort> cohorts = new ArrayList<>(adjacent);
    while (cohorts.size() > maxCount) {
      long[] weights = cohorts.stream().mapToLong(weight).toArray();
      long[] pairWeights =
          IntStream.range(1, weights.length)
              .mapToLong(index -> weights[index - 1] + weights[index])
              .sorted()
              .toArray();
      // Each pass merges a fixed share of the excess, so that a catch-up over months is not
      // quadratic.
      int mergeCount = Math.ceilDiv(cohorts.size() - maxCount, 4);
      long maxPairWeight = pairWeights[mergeCount - 1];
      List<Cohort> remaining = new ArrayList<>();
      for (int index = 0; index < weights.length; index++) {
        remaining.add(cohorts.get(index));
        if (mergeCount > 0
            && index + 1 < weights.length
            && weights[index] + weights[index + 1] <= maxPairWeight) {
          Cohort next = cohorts.get(++index);
          cohortsByStart.remove(next.getStartTime());
          remaining.getLast().merge(next);
          mergeCount--;
        }
      }
      cohorts = remaining;
    }
  }

  private void dropOldestIfRedundant() {
    List<Cohort> complete = getCompleteCohorts();
    if (complete.size() < 2) {
      return;
    }
    List<Cohort> newer = complete.subList(1, complete.size());
    if (newer.getLast().getEndTime() - newer.getFirst().getStartTime() >= SUFFICIENT_MILLIS
        && newer.stream().mapToLong(cohort -> cohort.getEventCount(true)).sum()
            >= SUFFICIENT_FRAUD_COUNT) {
      cohortsByStart.remove(complete.getFirst().getStartTime());
      ignoredBefore = Math.max(ignoredBefore, complete.getFirst().getEndTime());
    }
  }
}
