package labeljoin.learning.trainer.coordinator;

import java.util.ArrayDeque;
import labeljoin.core.model.ScoreTotals;

/**
 * The mean of the scores served in about the last hour, or of the last {@link #MIN_COUNT} if an
 * hour has fewer. Older scores have no weight at all, so a bulk load leaves no trace.
 */
final class RecentScores {
  private record Period(long startTime, long endTime, ScoreTotals totals) {}

  private static final long MIN_MILLIS = 3_600_000;
  private static final int MIN_COUNT = 2000;
  private static final int PERIOD_COUNT = 12;

  private final ArrayDeque<Period> periods = new ArrayDeque<>();

  void addScores(long time, ScoreTotals totals) {
    Period newest = periods.peekLast();
    if (newest != null
        && (time - newest.startTime() < MIN_MILLIS / PERIOD_COUNT
            || newest.totals().count() < MIN_COUNT / PERIOD_COUNT)) {
      periods.removeLast();
      periods.addLast(new Period(newest.startTime(), time, newest.totals().add(totals)));
    } else {
      periods.addLast(new Period(time, time, totals));
    }
    while (periods.getFirst().endTime() <= time - MIN_MILLIS
        && sumPeriods().count() - periods.getFirst().totals().count() >= MIN_COUNT) {
      periods.removeFirst();
    }
  }

  /** Returns NaN before the first score. */
  double computeMean() {
    ScoreTotals totals = sumPeriods();
    if (totals.count() > MIN_COUNT
        && periods.getFirst().endTime() <= periods.getLast().endTime() - MIN_MILLIS) {
      // The oldest period only fills up the count.
      ScoreTotals oldest = periods.getFirst().totals();
      return (totals.sum() - oldest.sum() * (totals.count() - MIN_COUNT) / oldest.count())
          / MIN_COUNT;
    }
    return totals.sum() / totals.count();
  }

  private ScoreTotals sumPeriods() {
    return periods.stream().map(Period::totals).reduce(ScoreTotals.EMPTY, ScoreTotals::add);
  }
}
