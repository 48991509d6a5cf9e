package labeljoin.control.completeness;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The highest frontier of one window that its history supports.
 *
 * <p>For predictions at time T, a feed with watermark w may lack the events with a delay above w -
 * T. Their share of the window's past events, for fraud and for the others apart, estimates what is
 * missing at T. That is the newest slice: older predictions lack less. The share is bounded from
 * above in two ways, and the higher bound counts: over the whole history with a margin for sampling
 * error, and over each cohort, so that a feed that carried a past burst is not averaged away.
 *
 * <p>Fraud needs enough history even if the lagging feeds never sent any. The other events are
 * often too rare for that, so they hold a frontier only from the first past one that would be
 * missing. While they are that rare, each counts for every partition of its source, as does any
 * event whose partition is unknown.
 */
record DeliveryEstimate(long frontier, double completeness) {
  /** By feed index: its own watermark, and the lowest and the highest of its source. */
  record Watermarks(long[] own, long[] lowest, long[] highest) {}

  /** {@code count} past events would be missing for a frontier above {@code lastCoveredTime}. */
  private record Risk(long lastCoveredTime, boolean fraud, int cohortIndex, long count) {}

  /** One-sided 99% for the pooled share. */
  private static final double POOLED_Z = 2.33;

  /**
   * A cohort counts with its lower bound, since the highest of twelve noisy shares would hold every
   * window.
   */
  private static final double COHORT_Z = -2;

  /**
   * Returns the highest frontier up to {@code targetFrontier} that meets {@code threshold}, or null
   * if the history is too short. An imported history, or that of an earlier release, fills the
   * oldest cohorts with events whose partitions are unknown. The cohorts after those give a second
   * estimate.
   *
   * @param fromTime earlier cohorts are no evidence
   */
  static @Nullable DeliveryEstimate compute(
      WindowHistory history,
      long fromTime,
      Watermarks watermarks,
      long targetFrontier,
      double threshold) {
    List<Cohort> cohorts =
        history.getCompleteCohorts().stream()
            .filter(cohort -> cohort.getStartTime() >= fromTime)
            .toList();
    List<Cohort> attributedCohorts =
        cohorts.stream()
            .dropWhile(
                cohort ->
                    1
                            - computeAmbiguousShare(
                                history.getCells(), cohort, watermarks, targetFrontier)
                        < threshold)
            .toList();
    return Stream.of(cohorts, attributedCohorts)
        .map(
            evidence ->
                computeFromCohorts(history, evidence, watermarks, targetFrontier, threshold))
        .filter(Objects::nonNull)
        .max(Comparator.comparingLong(DeliveryEstimate::frontier))
        .orElse(null);
  }

  /** Returns the share of a class of events that is missing or not by their unknown partitions. */
  private static double computeAmbiguousShare(
      DelayCells cells, Cohort cohort, Watermarks watermarks, long targetFrontier) {
    MissingShare fraudShare = new MissingShare(List.of(cohort), true);
    MissingShare otherShare = new MissingShare(List.of(cohort), false);
    for (Int2LongMap.Entry entry : cohort.getCells()) {
      int cell = entry.getIntKey();
      int feedIndex = DelayCells.getFeedIndex(cell);
      long requiredWatermark = targetFrontier + cells.getMaxDelay(cell);
      if (DelayCells.isUnattributed(cell)
          && watermarks.lowest[feedIndex] < requiredWatermark
          && requiredWatermark <= watermarks.highest[feedIndex]) {
        (DelayCells.isFraud(cell) ? fraudShare : otherShare).add(0, entry.getLongValue());
      }
    }
    return Math.max(fraudShare.highestCohortShare, otherShare.highestCohortShare);
  }

  private static @Nullable DeliveryEstimate computeFromCohorts(
      WindowHistory history,
      List<Cohort> cohorts,
      Watermarks watermarks,
      long targetFrontier,
      double threshold) {
    MissingShare fraudShare = new MissingShare(cohorts, true);
    boolean othersAreRare = 1 - new MissingShare(cohorts, false).getUpperBound() < threshold;
    List<Cohort> otherCohorts = othersAreRare ? history.getCompleteCohorts() : cohorts;
    MissingShare otherShare = new MissingShare(otherCohorts, false);
    double completeness = 1 - fraudShare.getUpperBound();
    if (completeness < threshold) {
      return null;
    }
    DelayCells cells = history.getCells();
    List<Risk> risks =
        listRisks(cells, cohorts, true, watermarks.own, watermarks.lowest, targetFrontier);
    long[] otherWatermarks = othersAreRare ? watermarks.lowest : watermarks.own;
    risks.addAll(
        listRisks(cells, otherCohorts, false, otherWatermarks, watermarks.lowest, targetFrontier));
    risks.sort(Comparator.comparingLong(Risk::lastCoveredTime));
    for (Risk risk : risks) {
      MissingShare share = risk.fraud() ? fraudShare : otherShare;
      share.add(risk.cohortIndex(), risk.count());
      double lowered = Math.min(completeness, 1 - share.getUpperBound());
      if (lowered < threshold) {
        return new DeliveryEstimate(risk.lastCoveredTime(), completeness);
      }
      completeness = lowered;
    }
    return new DeliveryEstimate(targetFrontier, completeness);
  }

  private static List<Risk> listRisks(
      DelayCells cells,
      List<Cohort> cohorts,
      boolean fraud,
      long[] attributedWatermarks,
      long[] unattributedWatermarks,
      long targetFrontier) {
    List<Risk> risks = new ArrayList<>();
    for (int cohortIndex = 0; cohortIndex < cohorts.size(); cohortIndex++) {
      for (Int2LongMap.Entry entry : cohorts.get(cohortIndex).getCells()) {
        int cell = entry.getIntKey();
        long[] watermarks =
            DelayCells.isUnattributed(cell) ? unattributedWatermarks : attributedWatermarks;
        long lastCoveredTime = watermarks[DelayCells.getFeedIndex(cell)] - cells.getMaxDelay(cell);
        if (DelayCells.isFraud(cell) == fraud && lastCoveredTime < targetFrontier) {
          risks.add(new Risk(lastCoveredTime, fraud, cohortIndex, entry.getLongValue()));
        }
      }
    }
    return risks;
  }

  /**
   * Returns the end of the Wilson score interval that lies {@code z} standard deviations from the
   * observed share.
   */
  private static double computeWilsonBound(long count, long total, double z) {
    double deviation = Math.sqrt((double) count * (total - count) / total + z * z / 4);
    return (count + z * z / 2 + z * deviation) / (total + z * z);
  }

  /** The share of one class of events that may be missing. */
  private static final class MissingShare {
    private final long[] eventCounts;
    private final long[] missingCounts;
    private final long eventCount;
    private long missingCount;
    private double highestCohortShare;

    MissingShare(List<Cohort> cohorts, boolean fraud) {
      eventCounts = cohorts.stream().mapToLong(cohort -> cohort.getEventCount(fraud)).toArray();
      missingCounts = new long[eventCounts.length];
      eventCount = Arrays.stream(eventCounts).sum();
    }

    void add(int cohortIndex, long count) {
      missingCount += count;
      missingCounts[cohortIndex] += count;
      highestCohortShare =
          Math.max(
              highestCohortShare,
              computeWilsonBound(missingCounts[cohortIndex], eventCounts[cohortIndex], COHORT_Z));
    }

    double getUpperBound() {
      return eventCount == 0
          ? 1
          : Math.max(highestCohortShare, computeWilsonBound(missingCount, eventCount, POOLED_Z));
    }
  }
}
