package labeljoin.learning.quality;

import java.util.Arrays;
import java.util.List;

/**
 * The columns on which the logarithm of a fraud's maturity weight is linear. They span what one
 * model's figures depend on: its logit and that logit's square, the amount, and the logit within
 * each of the largest segments. So a model that finds slowly reported fraud gets credit for it.
 */
final class DelayBasis {
  private static final int MAX_SEGMENT_COUNT = 12;

  /** Limits the extrapolation of the squares, in standard deviations. */
  private static final double MAX_DEVIATION = 3;

  private final Segments segments;
  private final int modelIndex;
  private final int segmentCount;

  /** Of the raw values among the frauds. A constant one has a scale of 0. */
  private final double[] means;

  private final double[] scales;

  /** Standardises the columns on {@code frauds}, which is not empty. */
  DelayBasis(List<Payment> frauds, Segments segments, int modelIndex) {
    this.segments = segments;
    this.modelIndex = modelIndex;
    int valueCount = segments.listValues().size();
    segmentCount = valueCount < 2 ? 0 : Math.min(MAX_SEGMENT_COUNT, valueCount);
    means = new double[2];
    scales = new double[2];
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
    double logit = values[0];
    double[] common = {1, values[1], logit, logit * logit / 2};
    double[] row = Arrays.copyOf(common, common.length + 2 * segmentCount);
    int segmentIndex = segmentCount == 0 ? Segments.NONE : segments.findIndex(payment);
    if (segmentIndex != Segments.NONE && segmentIndex < segmentCount) {
      row[common.length + 2 * segmentIndex] = 1;
      row[common.length + 2 * segmentIndex + 1] = logit;
    }
    return row;
  }

  /** Returns the model's logit and the log amount. */
  private double[] listRawValues(Payment payment) {
    float[] scores = payment.delayScores().length > 0 ? payment.delayScores() : payment.scores();
    return new double[] {
      Payment.computeLogit(scores[modelIndex]), StrictMath.log1p(payment.amount())
    };
  }
}
