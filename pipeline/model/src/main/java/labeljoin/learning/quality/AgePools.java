package labeljoin.learning.quality;

import static labeljoin.learning.quality.ClassifiedPayment.REPLICATE_COUNT;
import static labeljoin.learning.quality.DelayCurve.MIN_REPORTED_SHARE;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The shares by which the reported frauds of one group of payments are divided. A bucket whose
 * share is too low for that is pooled with the next older ones, whose fraud then stands for its
 * own. A pool's share is the mean over the ages of this group's payments. Not thread-safe.
 */
final class AgePools {
  /** A pool's share must rest on this many of the curve's frauds, or reach the next constant. */
  private static final double MIN_LABEL_COUNT = 10;

  private static final double SUFFICIENT_SHARE = 0.15;

  /** Chance takes a small class's share below {@link DelayCurve#MIN_REPORTED_SHARE} too. */
  private static final double MIN_CLASS_SHARE = MIN_REPORTED_SHARE / 4;

  /** Exceeds the rounding errors of exposures that are all 1. */
  private static final double MIN_VARIANCE = 1e-9;

  /**
   * Adjacent buckets.
   *
   * @param fraudWeight the final frauds that a reported one stands for: the inverse of {@code
   *     share}, less the bias that its variance gives an inverse
   */
  record Pool(double paymentCount, double share, double[] deviations, double fraudWeight) {
    static Pool create(double paymentCount, double share, double[] deviations) {
      double variance = Arrays.stream(deviations).map(x -> x * x).sum() / REPLICATE_COUNT;
      return new Pool(
          paymentCount, share, deviations, 1 / (share + Math.min(share, variance / share)));
    }
  }

  private final DelayCorrection delays;

  /** By bucket, the number of the group's payments. */
  private final double[] weights;

  /** By class, the number of the group's payments. */
  private final double[] classWeights;

  private final boolean isDue;
  private final Pool[] overallPools;

  /** By class and bucket; created on demand. */
  private final Pool[] @Nullable [] classPools;

  AgePools(DelayCorrection delays, List<ClassifiedPayment> group) {
    this.delays = delays;
    weights = new double[delays.getBucketCount()];
    classWeights = new double[delays.getClassCurves().size()];
    for (ClassifiedPayment member : group) {
      weights[member.bucket()] += member.payment().weight();
      classWeights[member.delayClass()] += member.payment().weight();
    }
    isDue = createPool(delays.getOverallCurve(), 0, weights.length).share >= MIN_REPORTED_SHARE;
    overallPools = createPools(delays.getOverallCurve());
    classPools = new Pool[classWeights.length][];
  }

  /** Returns whether the group has enough of its labels to be estimated from them. */
  boolean isDue() {
    return isDue;
  }

  /** Returns null if the labels of the group, or of the payment's class in it, are not due. */
  @Nullable Pool findPool(ClassifiedPayment payment) {
    Pool pool = getPool(payment.delayClass(), payment.bucket());
    return isDue && pool.share >= MIN_CLASS_SHARE ? pool : null;
  }

  /** Returns the pool that the payment would have if there were only one class. */
  Pool getOverallPool(ClassifiedPayment payment) {
    return overallPools[payment.bucket()];
  }

  /**
   * Returns the factor by which these pools count a fraud of that class and age on average. The
   * estimate of a set of payments is unbiased if their mean is 1.
   */
  double computeExposure(ClassifiedPayment payment) {
    return computeExposure(payment.delayClass(), payment.bucket());
  }

  /** Returns the variance of the exposure among the group's payments, which is above 0. */
  double computeExposureVariance() {
    double weight = Arrays.stream(weights).sum();
    double sum = 0;
    for (int delayClass = 0; delayClass < classWeights.length; delayClass++) {
      for (int bucket = 0; classWeights[delayClass] > 0 && bucket < weights.length; bucket++) {
        double excess = computeExposure(delayClass, bucket) - 1;
        sum += classWeights[delayClass] * weights[bucket] * excess * excess;
      }
    }
    return Math.max(MIN_VARIANCE, sum / (weight * weight));
  }

  private double computeExposure(int delayClass, int bucket) {
    double poolShare = getPool(delayClass, bucket).share;
    return poolShare < MIN_CLASS_SHARE
        ? 1
        : delays.getClassCurves().get(delayClass).getShare(bucket) / poolShare;
  }

  private Pool getPool(int delayClass, int bucket) {
    Pool[] pools = classPools[delayClass];
    if (pools == null) {
      pools = createPools(delays.getClassCurves().get(delayClass));
      classPools[delayClass] = pools;
    }
    return pools[bucket];
  }

  /** Returns the first bucket of the smallest sufficient pool that ends before {@code end}. */
  static int findPoolStart(DelayCurve curve, double[] weights, int end) {
    double minShare = computeMinShare(curve);
    double weight = 0;
    double exposure = 0;
    int start = end - 1;
    for (int bucket = end - 1; bucket >= 0; bucket--) {
      if (weights[bucket] > 0) {
        start = bucket;
        weight += weights[bucket];
        exposure += weights[bucket] * curve.getShare(bucket);
        if (exposure >= minShare * weight) {
          return start;
        }
      }
    }
    return start;
  }

  private static double computeMinShare(DelayCurve curve) {
    return Math.clamp(
        MIN_LABEL_COUNT / curve.getFraudCount(), MIN_REPORTED_SHARE, SUFFICIENT_SHARE);
  }

  private Pool[] createPools(DelayCurve curve) {
    Pool[] pools = new Pool[weights.length];
    for (int end = weights.length, start; end > 0; end = start) {
      start = findPoolStart(curve, weights, end);
      Pool pool = createPool(curve, start, end);
      if (pool.share < MIN_REPORTED_SHARE && pool.paymentCount > 0) {
        // Only the oldest pool can fall short, and then the younger ones supply what it lacks.
        Arrays.fill(pools, createPool(curve, 0, weights.length));
        break;
      }
      Arrays.fill(pools, start, end, pool);
    }
    return pools;
  }

  /** A range without payments has the share of its oldest bucket. */
  private Pool createPool(DelayCurve curve, int start, int end) {
    double weight = Arrays.stream(weights, start, end).sum();
    if (weight == 0) {
      return start == end
          ? Pool.create(0, 1, new double[REPLICATE_COUNT])
          : Pool.create(0, curve.getShare(start), curve.getDeviations(start));
    }
    double share = 0;
    double[] deviations = new double[REPLICATE_COUNT];
    for (int bucket = start; bucket < end; bucket++) {
      share += weights[bucket] / weight * curve.getShare(bucket);
      ClassifiedPayment.addDeviations(
          weights[bucket] / weight, curve.getDeviations(bucket), deviations);
    }
    return Pool.create(weight, share, deviations);
  }
}
