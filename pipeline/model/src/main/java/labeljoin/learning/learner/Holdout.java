package labeljoin.learning.learner;

import java.util.List;
import labeljoin.learning.learner.sample.SampledRow;

/**
 * The shares of each class that the trees are not fitted to. They serve the quality gate and the
 * calibration.
 */
record Holdout(double fraudShare, double negativeShare) {
  private static final double FRAUD_SHARE = 0.1;
  private static final double NEGATIVE_SHARE = 0.2;

  // With fewer rows of a class, the fit needs them all, and a test on them has no power.
  private static final int MIN_FRAUD_COUNT = 200;
  private static final int MIN_NEGATIVE_COUNT = 2000;

  static Holdout choose(List<SampledRow> rows) {
    long fraudCount = rows.stream().filter(SampledRow::isFraud).count();
    if (rows.size() - fraudCount < MIN_NEGATIVE_COUNT) {
      return new Holdout(0, 0);
    }
    return new Holdout(fraudCount < MIN_FRAUD_COUNT ? 0 : FRAUD_SHARE, NEGATIVE_SHARE);
  }

  boolean containsRow(SampledRow row) {
    double uniform = (it.unimi.dsi.fastutil.HashCommon.murmurHash3(row.idHash()) >>> 11) * 0x1p-53;
    return uniform < (row.isFraud() ? fraudShare : negativeShare);
  }

  /** Returns the factor by which the split multiplies the odds of fraud on the row's side of it. */
  double getOddsFactor(SampledRow row) {
    return containsRow(row) ? fraudShare / negativeShare : (1 - fraudShare) / (1 - negativeShare);
  }
}
