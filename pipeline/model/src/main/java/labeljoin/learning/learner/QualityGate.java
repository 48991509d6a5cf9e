package labeljoin.learning.learner;

import java.util.Locale;
import labeljoin.learning.learner.tree.Observations;
import labeljoin.learning.model.Forest;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a fit that has failed. It compares with no earlier model, which would favour that model
 * on the rows of its own time for as long as the sample has them.
 */
final class QualityGate {
  private static final double MAX_STANDARD_ERRORS = 3;

  private QualityGate() {}

  /**
   * Returns the reason to refuse {@code candidate}, or null.
   *
   * @param holdout the rows that it was not fitted to, with its margins
   */
  static @Nullable String findRefusalReason(
      Forest candidate, Observations holdout, double constantMargin) {
    if (!candidate.isFinite()) {
      return "non_finite_weights: the candidate has a weight that is NaN or infinite";
    }
    double increase = 0;
    double squareSum = 0;
    for (int row = 0; row < holdout.getCount(); row++) {
      double difference =
          holdout.computeLogLoss(row, holdout.margins[row])
              - holdout.computeLogLoss(row, constantMargin);
      increase += difference;
      squareSum += difference * difference;
    }
    return increase > MAX_STANDARD_ERRORS * Math.sqrt(squareSum)
        ? String.format(
            Locale.ROOT,
            "worse_than_constant: the log loss on %d held-out examples is %.5f above that of a constant score",
            holdout.getCount(),
            increase / holdout.getCount())
        : null;
  }
}
