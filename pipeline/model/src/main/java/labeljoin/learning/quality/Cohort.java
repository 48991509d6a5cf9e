package labeljoin.learning.quality;

import java.util.Arrays;
import java.util.List;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.core.record.Decisions;
import org.jspecify.annotations.Nullable;

/**
 * The payments of a period or of one segment, with the weights of their labels. A payment that no
 * reported fraud can stand for has an <b>imputed</b> label instead.
 */
final class Cohort {
  /** The intervals hold if imputed labels are from 0 to this many times as frequent. */
  static final int MAX_IMPUTATION_FACTOR = 10;

  /**
   * What the period's cohorts share.
   *
   * @param pools of the whole period
   * @param assumedShare see {@link DelayCorrection#computeAssumedShare}
   * @param stoppedShare the share of the explored payments that the caller declined anyway; 1 if
   *     none was explored
   * @param fraudWeight the mean sample weight of the reported frauds; 0 if there is none
   * @param classRates by delay class, the period's fraud rate if the classes have their usual
   *     shares of the fraud
   */
  record Weights(
      DelayCorrection delays,
      AgePools pools,
      double assumedShare,
      double stoppedShare,
      double fraudWeight,
      double[] classRates) {
    /** Above this {@code stoppedShare}, the caller evidently does not follow the decisions. */
    private static final double MAX_STOPPED_SHARE = 0.5;

    static Weights create(ClassifiedSample sample, double priorScale) {
      DelayCorrection delays = new DelayCorrection(sample, priorScale);
      double exploredWeight = 0;
      double stoppedWeight = 0;
      int fraudCount = 0;
      double fraudWeight = 0;
      for (Payment payment : sample.getSample().period()) {
        if (payment.isExplored()) {
          exploredWeight += payment.weight();
          stoppedWeight += payment.stopped() ? payment.weight() : 0;
        }
        if (payment.isReportedFraud()) {
          fraudCount++;
          fraudWeight += payment.weight();
        }
      }
      return new Weights(
          delays,
          new AgePools(delays, sample.getPeriod()),
          delays.computeAssumedShare(),
          exploredWeight == 0 ? 1 : stoppedWeight / exploredWeight,
          fraudWeight / Math.max(1, fraudCount),
          delays.computeClassRates(fraudWeight));
    }

    boolean hasExploration() {
      return stoppedShare <= MAX_STOPPED_SHARE;
    }

    /** Returns false if the period has no fraud label to estimate from. */
    boolean hasLabels() {
      return pools.isDue() && fraudWeight > 0;
    }
  }

  private final List<ClassifiedPayment> payments;
  private final Weights weights;
  private final AgeGroups groups;

  /** By payment; null if its label is imputed. */
  private final AgePools.@Nullable Pool[] pools;

  /** By payment, the probability of an imputed label, and its upper limit. */
  private final double[] imputedLabels;

  private final double[] maxImputedLabels;

  /** Creates the cohort of the figures that read no score. */
  Cohort(List<ClassifiedPayment> payments, Weights weights) {
    this(payments, weights, new AgeGroups(payments, weights.delays(), weights.pools()), _ -> 1);
  }

  private Cohort(
      List<ClassifiedPayment> payments,
      Weights weights,
      AgeGroups groups,
      IntToDoubleFunction getScore) {
    this.payments = payments;
    this.weights = weights;
    this.groups = groups;
    pools = new AgePools.Pool[payments.size()];
    for (int index = 0; index < pools.length; index++) {
      pools[index] = groups.getPools(index).findPool(payments.get(index));
    }
    imputedLabels = new double[hasImputedLabels() ? pools.length : 0];
    maxImputedLabels = new double[imputedLabels.length];
    if (hasImputedLabels()) {
      imputeLabels(getScore);
    }
  }

  /** Returns the cohort of one model's figures. */
  Cohort splitByScore(Ranking ranking, List<Long> switchAges) {
    return new Cohort(
        payments,
        weights,
        groups.splitByScore(ranking, switchAges),
        index -> Payment.clampScore(ranking.getScores()[index]));
  }

  int getSize() {
    return payments.size();
  }

  Payment getPayment(int index) {
    return payments.get(index).payment();
  }

  /** Returns whether the estimates describe this payment. */
  boolean isMeasured(int index) {
    Payment payment = getPayment(index);
    return weights.hasExploration() ? payment.isMeasured() : payment.isObserved();
  }

  IntStream streamMeasuredIndexes() {
    return IntStream.range(0, payments.size()).filter(this::isMeasured);
  }

  boolean hasLabels() {
    return weights.hasLabels() && streamMeasuredIndexes().findAny().isPresent();
  }

  /** Returns false if the payment is in a group of which too few labels are due. */
  boolean isDue(int index) {
    return groups.getPools(index).isDue();
  }

  /** Returns whether the payments that are due have enough of the sum of {@code getTerm}. */
  boolean isMostlyDue(IntToDoubleFunction getTerm) {
    double sum = 0;
    double prematureSum = 0;
    for (int index = 0; index < payments.size(); index++) {
      double term = getPayment(index).weight() * getTerm.applyAsDouble(index);
      sum += term;
      prematureSum += isDue(index) ? 0 : term;
    }
    return prematureSum <= ModelEvaluation.MAX_UNMEASURED_SHARE * sum;
  }

  boolean isImputed(int index) {
    return pools[index] == null;
  }

  boolean hasImputedLabels() {
    return weights.hasLabels() && Arrays.stream(pools).anyMatch(pool -> pool == null);
  }

  /** Returns the final fraud labels that the payment stands for. */
  double getFraudCount(int index) {
    Payment payment = getPayment(index);
    AgePools.Pool pool = pools[index];
    if (pool == null) {
      return imputedLabels.length == 0 ? 0 : payment.weight() * imputedLabels[index];
    }
    return payment.isReportedFraud()
        ? payment.weight() * getInversePropensity(index) * pool.fraudWeight()
        : 0;
  }

  /** Returns the upper limit of an imputed {@link #getFraudCount}. */
  double getMaxImputedCount(int index) {
    return imputedLabels.length == 0 ? 0 : getPayment(index).weight() * maxImputedLabels[index];
  }

  /** Returns what {@link #getFraudCount} would be if the payment were a reported fraud. */
  double getFraudSize(int index) {
    AgePools.Pool pool = pools[index];
    return pool == null
        ? 0
        : weights.fraudWeight() * getInversePropensity(index) * pool.fraudWeight();
  }

  /** Returns the share of a reported fraud's count that is still to be reported. */
  double getUnreportedShare(int index) {
    AgePools.Pool pool = pools[index];
    return pool == null ? 0 : Math.max(0, 1 - pool.share());
  }

  /** Returns the share of a reported fraud's count that is due to its class; possibly negative. */
  double getClassEffect(int index) {
    AgePools.Pool pool = pools[index];
    AgePools.Pool overallPool = groups.getPools(index).getOverallPool(payments.get(index));
    return pool == null ? 0 : 1 - overallPool.fraudWeight() / pool.fraudWeight();
  }

  /** Adds the deviations of {@code term}, a multiple of a reported fraud's count. */
  void addDeviations(int index, double term, double[] deviations) {
    AgePools.Pool pool = pools[index];
    if (pool != null) {
      payments.get(index).addSigns(term, deviations);
      ClassifiedPayment.addDeviations(-term / pool.share(), pool.deviations(), deviations);
    }
  }

  /** Returns the variance that sampling adds to a sum in which this payment has a term of 1. */
  double getSamplingVariance(int index) {
    double weight = getPayment(index).weight();
    return weight * (weight - 1);
  }

  /**
   * Spreads each class's fraud rate over its payments in proportion to their scores. The few labels
   * that the imputed payments do have scale the result, with the weight of one further label.
   */
  private void imputeLabels(IntToDoubleFunction getScore) {
    double[] classWeights = new double[weights.classRates().length];
    double[] scoreSums = new double[classWeights.length];
    for (int index = 0; index < pools.length; index++) {
      int delayClass = payments.get(index).delayClass();
      classWeights[delayClass] += getPayment(index).weight();
      scoreSums[delayClass] += getPayment(index).weight() * getScore.applyAsDouble(index);
    }
    int[] indexes = streamMeasuredIndexes().filter(this::isImputed).toArray();
    double reportedCount = weights.fraudWeight();
    double expectedCount = weights.fraudWeight();
    for (int index : indexes) {
      ClassifiedPayment member = payments.get(index);
      int delayClass = member.delayClass();
      imputedLabels[index] =
          weights.classRates()[delayClass]
              * getScore.applyAsDouble(index)
              * classWeights[delayClass]
              / scoreSums[delayClass];
      if (member.payment().isObserved()) {
        double share = weights.delays().getClassCurves().get(delayClass).getShare(member.bucket());
        reportedCount += member.payment().isReportedFraud() ? member.payment().weight() : 0;
        expectedCount += member.payment().weight() * imputedLabels[index] * share;
      }
    }
    double factor = reportedCount / expectedCount;
    for (int index : indexes) {
      double rate =
          Math.max(imputedLabels[index], weights.classRates()[payments.get(index).delayClass()]);
      maxImputedLabels[index] = Math.min(1, MAX_IMPUTATION_FACTOR * factor * rate);
      imputedLabels[index] = Math.min(1, factor * imputedLabels[index]);
    }
  }

  private double getInversePropensity(int index) {
    float decision = getPayment(index).decision();
    double probability = Decisions.getApproveProbability(decision);
    if (!weights.hasExploration() || !Decisions.isPresent(decision) || probability == 1) {
      return 1;
    }
    double stoppedShare = weights.stoppedShare();
    return (1 - probability * stoppedShare) / (probability * (1 - stoppedShare));
  }
}
