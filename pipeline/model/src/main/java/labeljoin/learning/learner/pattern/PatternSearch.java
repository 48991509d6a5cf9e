package labeljoin.learning.learner.pattern;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.learning.learner.pattern.FraudPattern.Condition;
import labeljoin.learning.learner.tree.BinRanges;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.learner.tree.Observations;
import org.jspecify.annotations.Nullable;

/**
 * Finds the region of the inputs whose fraud rate has risen most clearly since some time.
 *
 * <p>The statistic is the log-likelihood ratio of how the region's labels 1 divide between before
 * and after, against how its expected counts do. An effect that the model has yet to learn cancels,
 * since it is in both periods, so a few trees are enough of a model. For each start time,
 * conditions are added greedily while they gain more than chance would.
 */
public final class PatternSearch {
  static final int MAX_CONDITION_COUNT = 5;

  /** A start time for each factor of 1.5 in age. {@link PatternFit} then finds the exact one. */
  private static final int PERIOD_BIN_STEP = 11;

  /** The log-likelihood that a region must gain beyond its conditions' penalties. */
  private static final double MIN_GAIN = 6;

  /** A first condition rarely isolates a pattern, so its penalty is this much lower. */
  private static final double FIRST_CONDITION_ALLOWANCE = 2;

  private static final double MIN_RISE_FACTOR = 2;
  private static final int WORK_PER_BIN = 32;

  private record Choice(Condition condition, double statistic, double penalty, double rise) {
    double getGain() {
      return statistic - penalty;
    }
  }

  private record Region(List<Condition> conditions, double gain, double rise) {}

  private final List<Column> columns;

  private final TimeIndex times;
  private final double[] observedCounts;
  private final double[] expectedCounts;
  private long workCount;

  public PatternSearch(List<Column> columns, Observations observations, TimeIndex times) {
    this.columns = columns;

    this.times = times;
    observedCounts = new double[observations.getCount()];
    Arrays.setAll(observedCounts, row -> observations.labels[row] ? 1 : 0);
    expectedCounts = new double[observations.getCount()];
    Arrays.setAll(
        expectedCounts, row -> observations.computeProbability(row, observations.margins[row]));
  }

  public long getWorkCount() {
    return workCount;
  }

  /** Returns the conditions of the best region, the first on the time; null if none is certain. */
  public @Nullable List<Condition> findConditions() {
    Region best = null;
    int[] allRows = IntStream.range(0, observedCounts.length).toArray();
    // The histograms of all rows are shared: each period moves its older rows to "before".
    List<PeriodHistogram> histograms = buildHistograms(allRows, 0);
    int previousRow = 0;
    for (int startBin : times.listPeriodStarts(PERIOD_BIN_STEP)) {
      moveRowsBefore(histograms, previousRow, times.getFirstRow(startBin));
      previousRow = times.getFirstRow(startBin);
      Region region = growRegion(allRows, histograms, startBin);
      if (region.rise() >= MIN_RISE_FACTOR
          && region.gain() > (best == null ? MIN_GAIN : best.gain())) {
        best = region;
      }
    }
    return best == null ? null : best.conditions();
  }

  /** Returns a region with a rise of 0 if no condition beats the whole period. */
  private Region growRegion(int[] allRows, List<PeriodHistogram> allHistograms, int startBin) {
    List<Condition> conditions = new ArrayList<>(List.of(times.createCondition(startBin)));
    int[] rows = allRows;
    List<PeriodHistogram> histograms = allHistograms;
    int binCount = histograms.getFirst().accumulateCounts();
    double statistic =
        histograms.getFirst().computeStatistic(0, binCount - 1, 0) - FIRST_CONDITION_ALLOWANCE;
    double penalty = 0;
    double rise = 0;
    while (conditions.size() <= MAX_CONDITION_COUNT) {
      Choice choice = chooseCondition(histograms, statistic);
      if (choice == null) {
        break;
      }
      conditions.add(choice.condition());
      statistic = choice.statistic();
      penalty += choice.penalty();
      rise = choice.rise();
      rows = choice.condition().filterRows(columns, rows);
      histograms = buildHistograms(rows, times.getFirstRow(startBin));
    }
    return new Region(conditions, statistic - penalty, rise);
  }

  /** Returns the condition with the highest gain, or null if none exceeds {@code minGain}. */
  private @Nullable Choice chooseCondition(List<PeriodHistogram> histograms, double minGain) {
    @Nullable Choice[] best = {null};
    for (int index = 0; index < columns.size(); index++) {
      if (!BinRanges.isEligible(columns.get(index))) {
        continue;
      }
      int columnIndex = index;
      PeriodHistogram histogram = histograms.get(index);
      workCount += (long) WORK_PER_BIN * histogram.accumulateCounts();
      double penalty = BinRanges.computePenalty(columns.get(index));
      BinRanges.visitRanges(
          columns.get(index),
          (lowBin, highBin) -> {
            Choice previous = best[0];
            double minStatistic = penalty + (previous == null ? minGain : previous.getGain());
            double statistic = histogram.computeStatistic(lowBin, highBin, minStatistic);
            if (statistic > minStatistic) {
              Condition condition = new Condition(columnIndex, lowBin, highBin);
              best[0] =
                  new Choice(condition, statistic, penalty, histogram.computeRise(lowBin, highBin));
            }
          });
    }
    return best[0];
  }

  private List<PeriodHistogram> buildHistograms(int[] rows, int firstRow) {
    List<PeriodHistogram> histograms = columns.stream().map(PeriodHistogram::new).toList();
    for (PeriodHistogram histogram : histograms) {
      for (int row : rows) {
        histogram.addRow(row, row >= firstRow, observedCounts[row], expectedCounts[row]);
      }
    }
    workCount += 2L * rows.length * columns.size();
    return histograms;
  }

  private void moveRowsBefore(List<PeriodHistogram> histograms, int startRow, int endRow) {
    for (PeriodHistogram histogram : histograms) {
      for (int row = startRow; row < endRow; row++) {
        histogram.addRow(row, true, -observedCounts[row], -expectedCounts[row]);
        histogram.addRow(row, false, observedCounts[row], expectedCounts[row]);
      }
    }
    workCount += 3L * (endRow - startRow) * columns.size();
  }
}
