package labeljoin.learning.learner.maturity;

import java.util.TreeMap;
import labeljoin.core.join.DailyCount;

/**
 * Keeps an open step's estimate while its reports are behind their weekly mean, as between two
 * weekly files. The {@link OpenStepEstimator} would take the missing ones for less fraud. The
 * fields are the saved state.
 */
public final class ReportBacklog {
  private static final int WEEK_DAY_COUNT = 7;

  /** A delay of one calendar day may be a few minutes. */
  private static final int MIN_DELAY_DAY_COUNT = 2;

  private static final double MIN_BACKLOG_DAY_COUNT = 0.5;
  private static final double MIN_Z_SCORE = 4;

  /** By label day: the fraud labels whose delay reaches the step. */
  private final TreeMap<Integer, Long> reportCounts = new TreeMap<>();

  /** The estimate of the last fit without a backlog. */
  private double openShare = 1;

  /** {@code startMillis} is the length of the step's first window. */
  void addCount(DailyCount count, long startMillis) {
    DailyCount.Key key = count.key();
    if (key.kind() == DailyCount.Kind.FRAUD_ADDED
        && key.labelDay() - key.eventDay()
            >= Math.max(MIN_DELAY_DAY_COUNT, startMillis / DailyCount.DAY_MILLIS)) {
      reportCounts.merge(key.labelDay(), count.count(), Long::sum);
    }
  }

  /**
   * Returns the early share to use instead of the current {@code estimate}.
   *
   * @param today the first label day that is not complete
   */
  double chooseOpenShare(double estimate, int today) {
    reportCounts.headMap(today - WEEK_DAY_COUNT).clear();
    if (!hasBacklog(today)) {
      openShare = estimate;
    }
    return Math.min(estimate, openShare);
  }

  private boolean hasBacklog(int today) {
    double dailyCount = (double) countReports(today - WEEK_DAY_COUNT, today) / WEEK_DAY_COUNT;
    for (int dayCount = 1; dayCount < WEEK_DAY_COUNT; dayCount++) {
      double expectedCount = dayCount * dailyCount;
      if (expectedCount - countReports(today - dayCount, today + 1)
          > Math.max(MIN_BACKLOG_DAY_COUNT * dailyCount, MIN_Z_SCORE * Math.sqrt(expectedCount))) {
        return true;
      }
    }
    return false;
  }

  private long countReports(int fromDay, int toDay) {
    return reportCounts.subMap(fromDay, toDay).values().stream().mapToLong(Long::longValue).sum();
  }
}
