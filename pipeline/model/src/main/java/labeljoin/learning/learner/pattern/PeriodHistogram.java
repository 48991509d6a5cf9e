package labeljoin.learning.learner.pattern;

import labeljoin.learning.learner.tree.Column;

/** One column's observed and expected labels 1 by bin, before and after the start of a period. */
final class PeriodHistogram {
  // The fields of a bin.
  private static final int OBSERVED_BEFORE = 0;
  private static final int EXPECTED_BEFORE = 1;
  private static final int OBSERVED_AFTER = 2;
  private static final int EXPECTED_AFTER = 3;
  private static final int FIELD_COUNT = 4;

  private static final int MIN_FRAUD_COUNT = 4;
  private static final double MIN_EXPECTED_COUNT = 0.02;

  private final byte[] bins;
  private final double[] counts;

  /** By bin: the counts of the bins below it, as of the last {@link #accumulateCounts}. */
  private final double[] sums;

  PeriodHistogram(Column column) {
    bins = column.bins();
    counts = new double[FIELD_COUNT * column.upperKeys().length];
    sums = new double[counts.length + FIELD_COUNT];
  }

  /**
   * Adds to the counts of the row's bin, in the period if {@code after} and otherwise before it.
   */
  void addRow(int row, boolean after, double observedCount, double expectedCount) {
    int offset = FIELD_COUNT * (bins[row] & 0xFF) + (after ? OBSERVED_AFTER : OBSERVED_BEFORE);
    counts[offset] += observedCount;
    counts[offset + 1] += expectedCount;
  }

  /** Prepares the queries of ranges, and returns the number of bins. */
  int accumulateCounts() {
    for (int index = 0; index < counts.length; index++) {
      sums[index + FIELD_COUNT] = sums[index] + counts[index];
    }
    return counts.length / FIELD_COUNT;
  }

  /**
   * Returns the log-likelihood ratio of a rise in the bins {@code [lowBin, highBin]}, against none.
   * It may return 0 for a ratio below {@code minStatistic}.
   */
  double computeStatistic(int lowBin, int highBin, double minStatistic) {
    double after = sumField(lowBin, highBin, OBSERVED_AFTER);
    if (after < MIN_FRAUD_COUNT) {
      return 0;
    }
    double before = sumField(lowBin, highBin, OBSERVED_BEFORE);
    double expectedBefore = sumField(lowBin, highBin, EXPECTED_BEFORE) + MIN_EXPECTED_COUNT;
    double expectedAfter = sumField(lowBin, highBin, EXPECTED_AFTER) + MIN_EXPECTED_COUNT;
    double scale = (before + after) / (expectedBefore + expectedAfter);
    double excess = after - scale * expectedAfter;
    // The chi-squared statistic is an upper bound, and needs no logarithm.
    if (excess <= 0
        || excess * excess * (1 / expectedAfter + 1 / expectedBefore) < minStatistic * scale) {
      return 0;
    }
    return after * StrictMath.log(after / (scale * expectedAfter))
        + (before == 0 ? 0 : before * StrictMath.log(before / (scale * expectedBefore)));
  }

  /** Returns the factor by which observed over expected labels 1 have risen in those bins. */
  double computeRise(int lowBin, int highBin) {
    return sumField(lowBin, highBin, OBSERVED_AFTER)
        / (sumField(lowBin, highBin, EXPECTED_AFTER) + MIN_EXPECTED_COUNT)
        * (sumField(lowBin, highBin, EXPECTED_BEFORE) + 1)
        / (sumField(lowBin, highBin, OBSERVED_BEFORE) + 1);
  }

  private double sumField(int lowBin, int highBin, int field) {
    return sums[FIELD_COUNT * (highBin + 1) + field] - sums[FIELD_COUNT * lowBin + field];
  }
}
