package labeljoin.learning.quality;

import java.util.Arrays;
import java.util.List;

/**
 * The columns on which the logarithm of a fraud's maturity weight is linear. They span what the
 * figures depend on: the models' logits with their squares and products, the amount, and the logits
 * within each of the largest segments. So a model that finds slowly reported fraud gets credit for
 * it.
 */
final class DelayBasis {
  private static final int MAX_SEGMENT_COLUMN_COUNT = 36;

  /** Limits the extrapolation of the squares, in standard deviations. */
  private static final double MAX_DEVIATION = 3;

  private final Segments segments;
  private final int modelCount;
  private final int segmentCount;

  /** Of the raw values among the frauds. A constant one has a scale of 0. */
  private final double[] means;

  private final double[] scales;

  /** Standardises the columns on {@code frauds}, which is not empty. */
  DelayBasis(List<Payment> frauds, Segments segments) {
    this.segments = segments;
    modelCount = Math.max(1, frauds.getFirst().delayScores().length);
    int valueCount = segments.listValues().size();
    segmentCount =
        valueCount < 2 ? 0 : Math.min(MAX_SEGMENT_COLUMN_COUNT / (1 + modelCount), valueCount);
    means = new double[modelCount + 1];
    scales = new double[modelCount + 1];
    List<double[]> rows = frauds.stream().map(this::listRawValues).toList();
    Arrays.setAll(
        means, column -> rows.stream().mapToDouble(row -> row[column]).sum() / rows.size());
    Arrays.setAll(
        scales,
        column -> {
          double variance =
              rows.stream().mapToDouble(row -> row[column] - means[column]).map(x -> x * x).sum()
                  / rows.size();
          return variance < 1e-12 ? 0 : 1 / Math.sqrt(variance);
        });
  }

  /** Returns the payment's columns. The first is the intercept. */
  double[] createRow(Payment payment) {
    double[] values = listRawValues(payment);
    for (int index = 0; index < values.length; index++) {
      values[index] =
          Math.clamp((values[index] - means[index]) * scales[index], -MAX_DEVIATION, MAX_DEVIATION);
    }
    double[] row = new double[1 + 3 * modelCount + segmentCount * (1 + modelCount)];
    int column = 0;
    row[column++] = 1;
    row[column++] = values[modelCount];
    for (int index = 0; index < modelCount; index++) {
      row[column++] = values[index];
      row[column++] = values[index] * values[index] / 2;
      if (index > 0) {
        row[column++] = values[index] * values[0] / 2;
      }
    }
    int segmentIndex = segmentCount == 0 ? Segments.NONE : segments.findIndex(payment);
    if (segmentIndex != Segments.NONE && segmentIndex < segmentCount) {
      column += segmentIndex * (1 + modelCount);
      row[column] = 1;
      System.arraycopy(values, 0, row, column + 1, modelCount);
    }
    return row;
  }

  /** Returns the mean logit, each further model's difference from the first, and the log amount. */
  private double[] listRawValues(Payment payment) {
    float[] scores = payment.delayScores().length > 0 ? payment.delayScores() : payment.scores();
    double[] values = new double[modelCount + 1];
    double firstLogit = scores.length == 0 ? 0 : Payment.computeLogit(scores[0]);
    values[0] = firstLogit;
    for (int index = 1; index < scores.length; index++) {
      values[index] = Payment.computeLogit(scores[index]) - firstLogit;
      values[0] += values[index] / scores.length;
    }
    values[modelCount] = StrictMath.log1p(payment.amount());
    return values;
  }
}
