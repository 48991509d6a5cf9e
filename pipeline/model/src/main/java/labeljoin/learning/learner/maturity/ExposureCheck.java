package labeljoin.learning.learner.maturity;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.core.join.DailyCount;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;

/**
 * Checks the exposures that depend on time against the young rows' own labels.
 *
 * <p>The newest rows that have completed a step may be from a first weekend or a holiday, on which
 * nothing was reported. Younger rows inherit their exposure, and would have their frauds divided by
 * nearly 0. So would the last hours before a weekend, whose steps' forests have inexact bounds.
 */
public final class ExposureCheck {
  /** A period with this many times the frauds that its exposures explain contradicts them. */
  private static final double MAX_EXCESS_FACTOR = 2;

  private static final double MIN_Z_SCORE = 3;

  private static final long HOUR_MILLIS = 3_600_000;

  private ExposureCheck() {}

  /**
   * Raises the {@code exposures} of each contradicted hour or day toward {@code timelessExposures},
   * until they explain its frauds at the rate of the other rows.
   */
  public static void raiseContradicted(
      TrainingSample sample,
      List<SampledRow> rows,
      double[] exposures,
      double[] timelessExposures) {
    raisePeriods(sample, rows, exposures, timelessExposures, HOUR_MILLIS);
    raisePeriods(sample, rows, exposures, timelessExposures, DailyCount.DAY_MILLIS);
  }

  private static void raisePeriods(
      TrainingSample sample,
      List<SampledRow> rows,
      double[] exposures,
      double[] timelessExposures,
      long periodMillis) {
    double[] weights =
        rows.stream().mapToDouble(row -> row.isDeclined() ? 0 : sample.getWeight(row)).toArray();
    IntToDoubleFunction getFraudCount = row -> rows.get(row).isFraud() ? weights[row] : 0;
    IntToDoubleFunction getDeficit =
        row ->
            timelessExposures[row] > MAX_EXCESS_FACTOR * exposures[row]
                ? timelessExposures[row] - exposures[row]
                : 0;
    int[] trustedRows =
        IntStream.range(0, rows.size()).filter(row -> getDeficit.applyAsDouble(row) == 0).toArray();
    double meanRate =
        (0.5 + Arrays.stream(trustedRows).mapToDouble(getFraudCount).sum())
            / (1
                + Arrays.stream(trustedRows)
                    .mapToDouble(row -> weights[row] * exposures[row])
                    .sum());
    for (int start = 0, end = 0; start < rows.size(); start = end) {
      while (end < rows.size()
          && hasSamePeriodAndStage(rows.get(start), rows.get(end), periodMillis)) {
        end++;
      }
      double fraudCount = sumValues(start, end, getFraudCount);
      double expectedCount = meanRate * sumValues(start, end, row -> weights[row] * exposures[row]);
      double deficitCount =
          meanRate * sumValues(start, end, row -> weights[row] * getDeficit.applyAsDouble(row));
      if (deficitCount > 0
          && fraudCount
              > MAX_EXCESS_FACTOR * expectedCount + MIN_Z_SCORE * Math.sqrt(expectedCount)) {
        double share = Math.min(1, (fraudCount - expectedCount) / deficitCount);
        for (int row = start; row < end; row++) {
          exposures[row] += share * getDeficit.applyAsDouble(row);
        }
      }
    }
  }

  private static boolean hasSamePeriodAndStage(
      SampledRow first, SampledRow second, long periodMillis) {
    return first.getStage() == second.getStage()
        && Math.floorDiv(first.eventTime(), periodMillis)
            == Math.floorDiv(second.eventTime(), periodMillis);
  }

  private static double sumValues(int start, int end, IntToDoubleFunction getValue) {
    return IntStream.range(start, end).mapToDouble(getValue).sum();
  }
}
