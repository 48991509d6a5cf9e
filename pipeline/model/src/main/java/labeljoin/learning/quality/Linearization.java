package labeljoin.learning.quality;

import java.util.stream.IntStream;

/**
 * A figure of a {@link Cohort}, with its derivatives by payment. The difference of two has a paired
 * interval, which is much narrower than their own.
 *
 * @param labelEffects the change for one more fraud label
 * @param paymentEffects the change for one more such payment without one
 * @param probabilities a guess of each payment's fraud probability
 */
record Linearization(
    Cohort cohort,
    double value,
    double[] labelEffects,
    double[] paymentEffects,
    double[] probabilities) {
  Estimate toEstimate() {
    FraudSum sum = new FraudSum();
    cohort
        .streamMeasuredIndexes()
        .forEach(index -> sum.addPayment(cohort, index, labelEffects[index], probabilities[index]));
    return sum.createInterval(value, computeSamplingVariance(paymentEffects));
  }

  /** Returns this figure minus {@code other}, which is of the same payments. */
  Estimate estimateDifference(Linearization other) {
    FraudSum sum = new FraudSum();
    for (int index : cohort.streamMeasuredIndexes().toArray()) {
      double probability = (probabilities[index] + other.probabilities[index]) / 2;
      sum.addDifference(
          cohort, other.cohort, index, labelEffects[index], other.labelEffects[index], probability);
    }
    return sum.createInterval(
        value - other.value,
        computeSamplingVariance(subtract(paymentEffects, other.paymentEffects)));
  }

  private double computeSamplingVariance(double[] effects) {
    return cohort
        .streamMeasuredIndexes()
        .mapToDouble(index -> cohort.getSamplingVariance(index) * effects[index] * effects[index])
        .sum();
  }

  private static double[] subtract(double[] first, double[] second) {
    return IntStream.range(0, first.length).mapToDouble(i -> first[i] - second[i]).toArray();
  }
}
