package labeljoin.learning.quality;

import java.util.Arrays;
import java.util.List;
import java.util.function.ToDoubleFunction;

/**
 * The columns on which the logarithm of a fraud's maturity weight is linear. They span what the
 * figures depend on: the models' logits with their squares and products, the amount, and the
 * largest segments. So a model that finds slowly reported fraud gets credit for it.
 */
final class DelayBasis {
  private static final int MAX_SEGMENT_COLUMN_COUNT = 16;

  /** Limits the extrapolation of the squares, in standard deviations. */
  private static final double MAX_DEVIATION = 3;

  private DelayBasis() {}

  /** Returns a row for each of {@code frauds}, which is not empty. Column 0 is the intercept. */
  static double[][] createRows(List<Payment> frauds, Segments segments) {
    int modelCount = frauds.getFirst().delayScores().length;
    int segmentCount = segments.listValues().size();
    int segmentColumnCount =
        segmentCount < 2 ? 0 : Math.min(MAX_SEGMENT_COLUMN_COUNT, segmentCount);
    int denseCount = 1 + 3 * Math.max(1, modelCount);
    double[][] rows = new double[frauds.size()][denseCount + segmentColumnCount];
    double[] amounts = standardize(frauds, fraud -> StrictMath.log1p(fraud.amount()));
    double[] means = standardize(frauds, DelayBasis::computeMeanLogit);
    for (int index = 0; index < rows.length; index++) {
      rows[index][0] = 1;
      rows[index][1] = amounts[index];
      rows[index][2] = means[index];
      rows[index][3] = means[index] * means[index] / 2;
      int segmentIndex = segments.findIndex(frauds.get(index));
      if (segmentIndex != Segments.NONE && segmentIndex < segmentColumnCount) {
        rows[index][denseCount + segmentIndex] = 1;
      }
    }
    for (int model = 1; model < modelCount; model++) {
      int modelIndex = model;
      double[] differences =
          standardize(
              frauds,
              fraud ->
                  Payment.computeLogit(fraud.delayScores()[modelIndex])
                      - Payment.computeLogit(fraud.delayScores()[0]));
      for (int index = 0; index < rows.length; index++) {
        rows[index][1 + 3 * model] = differences[index];
        rows[index][2 + 3 * model] = differences[index] * differences[index] / 2;
        rows[index][3 + 3 * model] = differences[index] * means[index] / 2;
      }
    }
    return rows;
  }

  private static double computeMeanLogit(Payment fraud) {
    double sum = 0;
    for (float score : fraud.delayScores()) {
      sum += Payment.computeLogit(score);
    }
    return sum / Math.max(1, fraud.delayScores().length);
  }

  /** A constant column becomes 0. */
  private static double[] standardize(List<Payment> frauds, ToDoubleFunction<Payment> column) {
    double[] values = frauds.stream().mapToDouble(column).toArray();
    double mean = Arrays.stream(values).sum() / values.length;
    double variance =
        Arrays.stream(values).map(value -> (value - mean) * (value - mean)).sum() / values.length;
    double scale = variance < 1e-12 ? 0 : 1 / Math.sqrt(variance);
    return Arrays.stream(values)
        .map(value -> Math.clamp((value - mean) * scale, -MAX_DEVIATION, MAX_DEVIATION))
        .toArray();
  }
}
