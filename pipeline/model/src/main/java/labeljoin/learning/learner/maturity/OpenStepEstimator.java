package labeljoin.learning.learner.maturity;

import java.util.Arrays;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import labeljoin.core.config.DelayPrior;

/**
 * Estimates how the fraud count grows over the steps between windows that no prediction has
 * completed yet. The {@link DelayPrior} applies until the reports so far contradict it.
 */
final class OpenStepEstimator {

  /** The prior odds that the configured growth of a step is right. */
  private static final double PRIOR_ODDS = 20;

  /** A step with this many times fewer reports than configured lowers the later steps too. */
  private static final double TOLERATED_SHORTFALL = 3;

  /**
   * Predictions as of {@code time}, and their labels 1 at a step's first window.
   *
   * @param eventTimes evenly spaced quantiles
   */
  record Cohort(double[] eventTimes, double time, double earlyCount) {}

  private final DelayPrior prior;

  /** The factor on the configured growth that the earlier steps suggest. */
  private double carriedFactor = 1;

  OpenStepEstimator(DelayPrior prior) {
    this.prior = prior;
  }

  /**
   * Returns the share of the fraud within {@code endMillis} that is reported within {@code
   * startMillis}. Call it for each step, in order.
   *
   * @param lateCount the reports so far with a delay between the two
   * @param delivered the predictions whose reports have certainly arrived, up to their ages
   * @param possible the predictions whose reports can have arrived
   */
  double estimateEarlyShare(
      double startMillis,
      double endMillis,
      double lateCount,
      Cohort delivered,
      List<Cohort> possible) {
    double growth = prior.computeShare(endMillis) / prior.computeShare(startMillis) - 1;
    // The prior's shape within a step is mostly interpolated, so it only bounds the count.
    double minCount =
        growth * countElapsed(delivered, startMillis, endMillis, share -> share * share);
    double maxCount =
        growth
            * possible.stream()
                .mapToDouble(cohort -> countElapsed(cohort, startMillis, endMillis, Math::sqrt))
                .sum();
    double factor = carriedFactor;
    double unitCount =
        lateCount < factor * minCount ? minCount : lateCount > factor * maxCount ? maxCount : 0;
    if (unitCount > 0) {
      double logRatio =
          computeLogLikelihoodRatio(delivered.earlyCount(), lateCount, factor * unitCount);
      double trust = computeTrust(logRatio);
      factor = trust * factor + (1 - trust) * lateCount / unitCount;
    }
    if (factor != carriedFactor) {
      carriedFactor =
          Math.min(
              1,
              factor < carriedFactor
                  ? Math.min(carriedFactor, TOLERATED_SHORTFALL * factor)
                  : factor);
    }
    return 1 / (1 + factor * growth);
  }

  /** Returns the probability of an assumption against which the labels have {@code logRatio}. */
  static double computeTrust(double logRatio) {
    return 1 / (1 + StrictMath.exp(logRatio) / PRIOR_ODDS);
  }

  /** Returns the cohort's early count, weighted by how much of the step each age has completed. */
  private double countElapsed(
      Cohort cohort, double startMillis, double endMillis, DoubleUnaryOperator reshape) {
    double startShare = prior.computeShare(startMillis);
    double stepShare = prior.computeShare(endMillis) - startShare;

    return stepShare <= 0
        ? 0
        : cohort.earlyCount()
            * Arrays.stream(cohort.eventTimes())
                .map(eventTime -> cohort.time() - eventTime)
                .map(age -> Math.clamp((prior.computeShare(age) - startShare) / stepShare, 0, 1))
                .map(reshape)
                .sum()
            / cohort.eventTimes().length;
  }

  /** Tests how the reports divide into early and late ones against {@code expectedLateCount}. */
  static double computeLogLikelihoodRatio(
      double earlyCount, double lateCount, double expectedLateCount) {
    double scale = (earlyCount + lateCount) / (earlyCount + expectedLateCount);
    return (lateCount == 0
            ? 0
            : lateCount * StrictMath.log(lateCount / (scale * expectedLateCount)))
        - earlyCount * StrictMath.log(scale);
  }
}
