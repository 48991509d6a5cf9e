package labeljoin.learning.quality;

import static labeljoin.learning.quality.ClassifiedPayment.REPLICATE_COUNT;

/**
 * An estimate of {@code Σ coefficient · final label} over some payments, and its intervals.
 *
 * <p>An explored fraud can stand for 50 others, so a sample that happens to have few of them
 * understates both the sum and its variance. As in Jeffreys's interval for a count, the intervals
 * therefore allow for half of a further fraud, whose size the scores predict. They also allow for
 * the whole range of each {@link Cohort#isImputed imputed} label.
 */
final class FraudSum {
  private static final double Z = 1.96;

  /**
   * The classes explain only a part of how the delay depends on a score. So the intervals hold if
   * the classes' true effect on a sum is larger by this share.
   */
  private static final double MAX_MISSED_CLASS_EFFECT = 0.2;

  /** What the classes miss is at most this share of the labels that are still to be reported. */
  private static final double MAX_MISSED_UNREPORTED_SHARE = 0.25;

  /** Of the reported labels. */
  private double value;

  private final double[] deviations = new double[REPLICATE_COUNT];

  /** The cumulants that the scores predict. The first is of the terms' magnitudes. */
  private double firstCumulant;

  private double secondCumulant;

  private double thirdCumulant;

  /**
   * The third cumulant of the terms' magnitudes, in which those of opposite signs do not cancel.
   */
  private double absoluteThirdCumulant;

  /** The part of {@code value} that one class for all frauds would not give. */
  private double classEffect;

  private double unreportedMagnitude;

  /** The sum of the imputed labels, with its limits. */
  private double imputedValue;

  private double minImputedValue;
  private double maxImputedValue;

  /** Adds the measured payment {@code index}, whose label is 1 with about {@code probability}. */
  void addPayment(Cohort cohort, int index, double coefficient, double probability) {
    addPrediction(cohort, index, coefficient, probability);
    addLabel(cohort, index, coefficient);
  }

  /**
   * Adds a payment's term in {@code cohort}, less that in {@code other}, which has its own weights.
   */
  void addDifference(
      Cohort cohort,
      Cohort other,
      int index,
      double coefficient,
      double otherCoefficient,
      double probability) {
    if (cohort.isImputed(index) && other.isImputed(index)) {
      // The two terms have one label, so its range counts once.
      double maxCount = Math.max(cohort.getMaxImputedCount(index), other.getMaxImputedCount(index));
      addImputedTerm(
          coefficient * cohort.getFraudCount(index) - otherCoefficient * other.getFraudCount(index),
          (coefficient - otherCoefficient) * maxCount);
    } else {
      addPrediction(cohort, index, coefficient - otherCoefficient, probability);
      addLabel(cohort, index, coefficient);
      addLabel(other, index, -otherCoefficient);
    }
  }

  private void addPrediction(Cohort cohort, int index, double coefficient, double probability) {
    if (!cohort.isImputed(index)) {
      double size = coefficient * cohort.getFraudSize(index);
      double mean =
          cohort.getPayment(index).weight() * Payment.clampScore(probability) * coefficient;
      firstCumulant += Math.abs(mean);
      secondCumulant += mean * size;
      thirdCumulant += mean * size * size;
      absoluteThirdCumulant += Math.abs(mean) * size * size;
    }
  }

  private void addLabel(Cohort cohort, int index, double coefficient) {
    double term = coefficient * cohort.getFraudCount(index);
    if (cohort.isImputed(index)) {
      addImputedTerm(term, coefficient * cohort.getMaxImputedCount(index));
    } else if (term != 0) {
      value += term;
      classEffect += term * cohort.getClassEffect(index);
      unreportedMagnitude += Math.abs(term) * cohort.getUnreportedShare(index);
      cohort.addDeviations(index, term, deviations);
    }
  }

  /** Adds a term that may be anything from 0 to {@code limit}. */
  private void addImputedTerm(double term, double limit) {
    imputedValue += term;
    minImputedValue += Math.min(term, Math.min(0, limit));
    maxImputedValue += Math.max(term, Math.max(0, limit));
  }

  FraudSum copy() {
    FraudSum copy = new FraudSum();
    copy.value = value;
    System.arraycopy(deviations, 0, copy.deviations, 0, REPLICATE_COUNT);
    copy.firstCumulant = firstCumulant;
    copy.secondCumulant = secondCumulant;
    copy.thirdCumulant = thirdCumulant;
    copy.absoluteThirdCumulant = absoluteThirdCumulant;
    copy.classEffect = classEffect;
    copy.unreportedMagnitude = unreportedMagnitude;
    copy.imputedValue = imputedValue;
    copy.minImputedValue = minImputedValue;
    copy.maxImputedValue = maxImputedValue;
    return copy;
  }

  double getValue() {
    return value + imputedValue;
  }

  /**
   * Returns the sum with a gamma interval. No coefficient may be negative.
   *
   * @param relativeVariance from the sampling of other payments
   */
  Estimate estimateTotal(double relativeVariance) {
    double variance = computeCovariance(this) + relativeVariance * value * value;
    double size = getFurtherFraudSize(thirdCumulant);
    return new Estimate(
        getValue(),
        computeGammaQuantile(value + Math.min(0, computeMisfit()), variance, -Z),
        maxImputedValue
            + Math.max(0, computeMisfit())
            + Math.max(
                value, computeGammaQuantile(value + size / 2, variance + size * size / 2, Z)));
  }

  /** Returns {@code this / (this + rest)}, by combining the two sums' limits on a log scale. */
  Estimate estimateShare(FraudSum rest, double relativeVariance) {
    Estimate own = estimateTotal(relativeVariance);
    Estimate other = rest.estimateTotal(0);
    double variances = computeCovariance(this) * rest.computeCovariance(rest);
    double correlation = variances == 0 ? 0 : computeCovariance(rest) / Math.sqrt(variances);
    return new Estimate(
        getValue() / (getValue() + rest.getValue()),
        1 - computeUpperShare(other, own, correlation),
        computeUpperShare(own, other, correlation));
  }

  /**
   * Returns an interval for {@code estimate}, whose error is that of this sum plus another. Its
   * terms have a longer tail than a count's, so it allows for a whole further fraud.
   */
  Estimate createInterval(double estimate, double otherVariance) {
    double size = getFurtherFraudSize(thirdCumulant);
    double magnitude = getFurtherFraudSize(absoluteThirdCumulant);
    double margin = Z * Math.sqrt(computeCovariance(this) + otherVariance + magnitude * magnitude);
    return new Estimate(
        estimate,
        estimate
            - margin
            + Math.min(0, size)
            + Math.min(0, computeMisfit())
            + minImputedValue
            - imputedValue,
        estimate
            + margin
            + Math.max(0, size)
            + Math.max(0, computeMisfit())
            + maxImputedValue
            - imputedValue);
  }

  private double computeMisfit() {
    double limit = MAX_MISSED_UNREPORTED_SHARE * unreportedMagnitude;
    return Math.clamp(MAX_MISSED_CLASS_EFFECT * classEffect, -limit, limit);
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
  private double getFurtherFraudSize(double cumulant) {
    if (secondCumulant == 0) {
      return 0;
    }
    double limit = Math.max(Math.sqrt(secondCumulant), secondCumulant / firstCumulant);
    return Math.clamp(cumulant / secondCumulant, -limit, limit);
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
