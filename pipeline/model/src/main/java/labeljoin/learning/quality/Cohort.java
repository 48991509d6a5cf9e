package labeljoin.learning.quality;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import labeljoin.core.record.Decisions;
import org.jspecify.annotations.Nullable;

/** The payments of a period or of one segment, with the weights of their labels. */
final class Cohort {
  /**
   * What the period's cohorts share.
   *
   * @param stoppedShare the share of the explored payments that the caller declined anyway; 1 if
   *     none was explored
   * @param fraudWeight the mean sample weight of the reported frauds; 0 if there is none
   */
  record Weights(DelayCorrection delays, double stoppedShare, double fraudWeight) {
    /** Above this {@code stoppedShare}, the caller evidently does not follow the decisions. */
    private static final double MAX_STOPPED_SHARE = 0.5;

    static Weights create(List<Payment> period, DelayCorrection delays) {
      double exploredWeight = 0;
      double stoppedWeight = 0;
      int fraudCount = 0;
      double fraudWeight = 0;
      for (Payment payment : period) {
        if (payment.isExplored()) {
          exploredWeight += payment.weight();
          stoppedWeight += payment.stopped() ? payment.weight() : 0;
        }
        DelayCorrection.Fraud fraud = delays.findFraud(payment);
        if (fraud != null && fraud.pseudoLabel > 0) {
          fraudCount++;
          fraudWeight += payment.weight();
        }
      }
      return new Weights(
          delays,
          exploredWeight == 0 ? 1 : stoppedWeight / exploredWeight,
          fraudWeight / Math.max(1, fraudCount));
    }

    boolean hasExploration() {
      return stoppedShare <= MAX_STOPPED_SHARE;
    }

    /** Returns false if the period has no fraud label to estimate from. */
    boolean hasLabels() {
      return delays.isDue() && fraudWeight > 0;
    }
  }

  private final List<Payment> payments;
  private final Weights weights;
  private final double[] fraudSizes;

  Cohort(List<Payment> payments, Weights weights) {
    this.payments = payments;
    this.weights = weights;
    fraudSizes = new double[payments.size()];
    Arrays.setAll(
        fraudSizes,
        index ->
            weights.fraudWeight()
                * weights.delays().predictPseudoLabel(payments.get(index))
                * getInversePropensity(index));
  }

  int getSize() {
    return payments.size();
  }

  Payment getPayment(int index) {
    return payments.get(index);
  }

  /** Returns whether the estimates describe this payment. */
  boolean isMeasured(int index) {
    Payment payment = payments.get(index);
    return weights.hasExploration() ? payment.isMeasured() : payment.isObserved();
  }

  IntStream streamMeasuredIndexes() {
    return IntStream.range(0, payments.size()).filter(this::isMeasured);
  }

  boolean canEstimate() {
    return weights.hasLabels() && streamMeasuredIndexes().findAny().isPresent();
  }

  DelayCorrection.@Nullable Fraud findFraud(int index) {
    return weights.delays().findFraud(payments.get(index));
  }

  /** Returns the factor on the payment's pseudo-label: its sample weight over its propensity. */
  double getLabelWeight(int index) {
    return payments.get(index).weight() * getInversePropensity(index);
  }

  /** Returns the final fraud labels that the payment stands for. */
  double getFraudCount(int index) {
    DelayCorrection.Fraud fraud = findFraud(index);
    return fraud == null ? 0 : fraud.pseudoLabel * getLabelWeight(index);
  }

  /** Returns what {@link #getFraudCount} would be if the payment were a reported fraud. */
  double getFraudSize(int index) {
    return fraudSizes[index];
  }

  /** Returns the variance that sampling adds to a sum in which this payment has a term of 1. */
  double getSamplingVariance(int index) {
    double weight = payments.get(index).weight();
    return weight * (weight - 1);
  }

  private double getInversePropensity(int index) {
    float decision = payments.get(index).decision();
    double probability = Decisions.getApproveProbability(decision);
    if (!weights.hasExploration() || !Decisions.isPresent(decision) || probability == 1) {
      return 1;
    }
    double stoppedShare = weights.stoppedShare();
    return (1 - probability * stoppedShare) / (probability * (1 - stoppedShare));
  }
}
