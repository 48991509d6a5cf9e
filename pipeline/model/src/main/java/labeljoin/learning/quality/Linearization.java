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
    double value, double[] labelEffects, double[] paymentEffects, double[] probabilities) {
  Linearization subtract(Linearization other) {
    IntStream indexes = IntStream.range(0, labelEffects.length);
    return new Linearization(
        value - other.value,
        subtract(labelEffects, other.labelEffects),
        subtract(paymentEffects, other.paymentEffects),
        indexes.mapToDouble(i -> (probabilities[i] + other.probabilities[i]) / 2).toArray());
  }

  Estimate toEstimate(Cohort cohort) {
    FraudSum sum = new FraudSum();
    double variance = 0;
    for (int index = 0; index < cohort.getSize(); index++) {
      if (cohort.isMeasured(index)) {
        sum.addPayment(cohort, index, labelEffects[index], probabilities[index]);
        variance +=
            cohort.getSamplingVariance(index) * paymentEffects[index] * paymentEffects[index];
      }
    }
    return sum.createInterval(value, variance);
  }

  private static double[] subtract(double[] first, double[] second) {
    return IntStream.range(0, first.length).mapToDouble(i -> first[i] - second[i]).toArray();
  }
}
