package labeljoin.learning.quality;

import static labeljoin.learning.quality.DelayCorrection.REPLICATE_COUNT;

/**
 * An estimate of {@code Σ coefficient · final label} over some payments, and its intervals.
 *
 * <p>An explored fraud can stand for 50 others, so a sample that happens to have few of them
 * understates both the sum and its variance. As in Jeffreys's interval for a count, the intervals
 * therefore allow for half of a further fraud, whose size the scores predict.
 */
final class FraudSum {
  private static final double Z = 1.96;

  private double value;
  private final double[] deviations = new double[REPLICATE_COUNT];

  /** The cumulants that the scores predict. The first is of the terms' magnitudes. */
  private double firstCumulant;

  private double secondCumulant;

  private double thirdCumulant;

  /** Adds the measured payment {@code index}, whose label is 1 with about {@code probability}. */
  void addPayment(Cohort cohort, int index, double coefficient, double probability) {
    Payment payment = cohort.getPayment(index);
    double size = coefficient * cohort.getFraudSize(index);
    double mean = payment.weight() * Payment.clampScore(probability) * coefficient;
    firstCumulant += Math.abs(mean);
    secondCumulant += mean * size;
    thirdCumulant += mean * size * size;
    DelayCorrection.Fraud fraud = cohort.findFraud(index);
    if (fraud != null) {
      double factor = coefficient * cohort.getLabelWeight(index);
      value += factor * fraud.pseudoLabel;
      for (int replicate = 0; replicate < REPLICATE_COUNT; replicate++) {
        deviations[replicate] += factor * fraud.deviations[replicate];
      }
    }
  }

  FraudSum copy() {
    FraudSum copy = new FraudSum();
    copy.value = value;
    System.arraycopy(deviations, 0, copy.deviations, 0, REPLICATE_COUNT);
    copy.firstCumulant = firstCumulant;
    copy.secondCumulant = secondCumulant;
    copy.thirdCumulant = thirdCumulant;
    return copy;
  }

  double getValue() {
    return value;
  }

  /**
   * Returns the sum with a gamma interval. No coefficient may be negative.
   *
   * @param relativeVariance from the sampling of other payments
   */
  Estimate estimateTotal(double relativeVariance) {
    double variance = computeCovariance(this) + relativeVariance * value * value;
    double size = getFurtherFraudSize();
    return new Estimate(
        value,
        computeGammaQuantile(value, variance, -Z),
        Math.max(value, computeGammaQuantile(value + size / 2, variance + size * size / 2, Z)));
  }

  /** Returns {@code this / (this + rest)}, by combining the two sums' limits on a log scale. */
  Estimate estimateShare(FraudSum rest, double relativeVariance) {
    Estimate own = estimateTotal(relativeVariance);
    Estimate other = rest.estimateTotal(0);
    double variances = computeCovariance(this) * rest.computeCovariance(rest);
    double correlation = variances == 0 ? 0 : computeCovariance(rest) / Math.sqrt(variances);
    return new Estimate(
        value / (value + rest.value),
        1 - computeUpperShare(other, own, correlation),
        computeUpperShare(own, other, correlation));
  }

  /** Returns an interval for {@code estimate}, whose error is that of this sum plus another. */
  Estimate createInterval(double estimate, double otherVariance) {
    double size = getFurtherFraudSize();
    double margin = Z * Math.sqrt(computeCovariance(this) + otherVariance + size * size / 2);
    return new Estimate(
        estimate,
        estimate - margin + Math.min(0, size / 2),
        estimate + margin + Math.max(0, size / 2));
  }

  private static double computeUpperShare(Estimate part, Estimate rest, double correlation) {
    if (part.high() == 0) {
      return 0;
    }
    if (rest.low() == 0) {
      return 1;
    }
    if (part.estimate() == 0) {
      return part.high() / (part.high() + rest.estimate());
    }
    double up = StrictMath.log(part.high() / part.estimate());
    double down = StrictMath.log(rest.estimate() / rest.low());
    double margin = Math.sqrt(Math.max(0, up * up + down * down - 2 * correlation * up * down));
    return 1 / (1 + rest.estimate() / part.estimate() * StrictMath.exp(-margin));
  }

  /** The limit leaves out huge terms that are too rare to matter to a 95% interval. */
  private double getFurtherFraudSize() {
    if (secondCumulant == 0) {
      return 0;
    }
    double limit = Math.max(Math.sqrt(secondCumulant), secondCumulant / firstCumulant);
    return Math.clamp(thirdCumulant / secondCumulant, -limit, limit);
  }

  private double computeCovariance(FraudSum other) {
    double sum = 0;
    for (int replicate = 0; replicate < REPLICATE_COUNT; replicate++) {
      sum += deviations[replicate] * other.deviations[replicate];
    }
    return sum / REPLICATE_COUNT;
  }

  /** The Wilson-Hilferty approximation, at {@code z} standard deviations. */
  private static double computeGammaQuantile(double mean, double variance, double z) {
    if (mean == 0) {
      return 0;
    }
    double spread = variance / (9 * mean * mean);
    double root = Math.max(0, 1 - spread + z * Math.sqrt(spread));
    return mean * root * root * root;
  }
}
