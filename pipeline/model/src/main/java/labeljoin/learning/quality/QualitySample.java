package labeljoin.learning.quality;

import java.util.List;
import labeljoin.core.config.DelayPrior;

/**
 * The input of a {@link QualityEstimator}.
 *
 * @param period the payments to report on
 * @param earlier older payments, which show how labels develop
 * @param windowMillis the window whose final labels are estimated
 * @param lagMillis the longest time by which a source of fraud labels lags behind the ages
 * @param prior applies to the ages that too few frauds have passed
 * @param categoryIndexes those of the {@link Payment#featureCodes} that name a category
 */
public record QualitySample(
    List<Payment> period,
    List<Payment> earlier,
    long windowMillis,
    long lagMillis,
    DelayPrior prior,
    List<Integer> categoryIndexes) {
  /** Returns the prior's share of the final fraud labels that a payment of this age has. */
  double computePriorShare(long ageMillis) {
    return prior.computeShare((double) Math.min(windowMillis, ageMillis - lagMillis))
        / prior.computeShare((double) windowMillis);
  }
}
