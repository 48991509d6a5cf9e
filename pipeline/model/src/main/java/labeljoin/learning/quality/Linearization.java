package labeljoin.learning.quality;

/**
 * A figure of a {@link Cohort}, with its derivatives by payment. The difference of two has a paired
 * interval, which is much narrower than their own.
 *
 * @param labelEffects the change for one more fraud label
 * @param paymentEffects the change for one more such payment without one
 * @param probabilities a guess of each payment's fraud probability
 */
record Linearization(
    Cohort cohort, double value, double[] labelEffects, double[] paymentEffects, double[] probabilities) {
  Estimate toEstimate() {
    FraudSum sum = new FraudSum();
    double variance = 0;
    for (int index : cohort.streamMeasuredIndexes().toArray()) {
      sum.addPayment(cohort, index, labelEffects[index], probabilities[index]);
      variance += cohort.getSamplingVariance(index) * paymentEffects[index] * paymentEffects[index];
    }
    return sum.createInterval(value, variance);
  }

  /** Returns this figure minus {@code other}, whose cohort has the same payments. */
  Estimate estimateDifference(Linearization other) {
    FraudSum sum = new FraudSum();
    double variance = 0;
    for (int index : cohort.streamMeasuredIndexes().toArray()) {
      double otherEffect = other.labelEffects[index];
      double probability = (probabilities[index] + other.probabilities[index]) / 2;
      sum.addPayment(cohort, index, labelEffects[index] - otherEffect, probability);
      // The other model has its own pseudo-labels.
      sum.addLabel(cohort, index, otherEffect);
      sum.addLabel(other.cohort, index, -otherEffect);
      double paymentEffect = paymentEffects[index] - other.paymentEffects[index];
      variance += cohort.getSamplingVariance(index) * paymentEffect * paymentEffect;
    }
    return sum.createInterval(value - other.value, variance);
  }
}
