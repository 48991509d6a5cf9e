package labeljoin.learning.quality;

import static labeljoin.learning.quality.ClassifiedPayment.REPLICATE_COUNT;
import static labeljoin.learning.quality.ClassifiedPayment.addDeviations;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.join.DailyCount;
import org.jspecify.annotations.Nullable;

/**
 * By age bucket, the <b>share</b> of some frauds: their fraud labels at that age, over their final
 * ones. Reversals can take it above 1.
 *
 * <p>The buckets are fitted from the oldest on. All older frauds are a bucket's references. Its
 * share is the sum of their labels at its ages, over that of their <b>pseudo-labels</b>, the
 * inverses of their own buckets' shares.
 */
final class DelayCurve {
  /** Payments that have a lower share of their final labels are not estimated from their own. */
  static final double MIN_REPORTED_SHARE = 0.02;

  /** With fewer references, a bucket takes its share from the prior. */
  static final int MIN_REFERENCE_COUNT = 20;

  /** A class's curve counts that of all frauds as this many references. */
  private static final double PARENT_REFERENCE_COUNT = 1;

  /** A weekday factor applies to enough adjacent buckets to rest on this many labels. */
  private static final double MIN_WEEKDAY_LABEL_COUNT = 50;

  /** A factor that rests on fewer counts the value 1 as this many labels. */
  private static final double WEEKDAY_PRIOR_COUNT = 2;

  private static final long WEEK_MILLIS = 7 * DailyCount.DAY_MILLIS;

  /** A sum over frauds, with its deviations. */
  private static final class Sum {
    double value;
    final double[] deviations = new double[REPLICATE_COUNT];

    void addFraud(ClassifiedPayment fraud, double term) {
      value += term;
      fraud.addSigns(term, deviations);
    }

    void addSum(Sum other, double factor) {
      value += factor * other.value;
      addDeviations(factor, other.deviations, deviations);
    }

    Sum divide(Sum divisor) {
      Sum ratio = new Sum();
      ratio.addSum(this, 1 / divisor.value);
      addDeviations(-ratio.value / divisor.value, divisor.deviations, ratio.deviations);
      return ratio;
    }

    Sum multiply(Sum other) {
      Sum product = new Sum();
      product.addSum(this, other.value);
      addDeviations(value, other.deviations, product.deviations);
      return product;
    }
  }

  private final AgeBuckets buckets;

  /** The oldest first. */
  private final List<ClassifiedPayment> frauds;

  /** By bucket, whatever the payments' weekday. */
  private final List<Sum> meanShares = new ArrayList<>();

  /** By bucket, at the time of the week at which the ages end. */
  private final List<Sum> shares;

  private final Sum finalCount = new Sum();

  /** The number of buckets, from the oldest on, that rest on the prior. */
  private int assumedCount;

  private DelayCurve(
      AgeBuckets buckets,
      List<ClassifiedPayment> frauds,
      @Nullable DelayCurve parent,
      double priorScale) {
    this.buckets = buckets;
    this.frauds = frauds;
    fitMeanShares(parent, priorScale);
    shares = new ArrayList<>(meanShares);
    applyWeekdayFactors();
  }

  /**
   * Fits the curve of {@code frauds}, the oldest first.
   *
   * @param priorScale multiplies the labels that the prior expects to be still to come
   */
  static DelayCurve fitAllFrauds(
      AgeBuckets buckets, List<ClassifiedPayment> frauds, double priorScale) {
    return new DelayCurve(buckets, frauds, null, priorScale);
  }

  /** Fits the curve of one class of this curve's frauds. */
  DelayCurve fitClass(int delayClass) {
    return new DelayCurve(
        buckets,
        frauds.stream().filter(fraud -> fraud.delayClass() == delayClass).toList(),
        this,
        1);
  }

  double getShare(int bucket) {
    return shares.get(bucket).value;
  }

  double[] getDeviations(int bucket) {
    return shares.get(bucket).deviations;
  }

  int getFraudCount() {
    return frauds.size();
  }

  /** Returns the sum of the pseudo-labels. */
  double getFinalCount() {
    return finalCount.value;
  }

  int getAssumedBucketCount() {
    return assumedCount;
  }

  double computePseudoLabel(ClassifiedPayment fraud) {
    return fraud.payment().isReportedFraud()
        ? 1 / Math.max(MIN_REPORTED_SHARE, meanShares.get(fraud.bucket()).value)
        : 0;
  }

  private void fitMeanShares(@Nullable DelayCurve parent, double priorScale) {
    double[] labels = new double[frauds.size()];
    Sum labelSum = new Sum();
    int referenceCount = 0;
    int reportedCount = 0;
    for (int bucket = 0; bucket < buckets.getCount(); bucket++) {
      for (int index = 0; index < referenceCount; index++) {
        double label = buckets.computeMeanLabel(frauds.get(index).payment(), bucket);
        labelSum.addFraud(frauds.get(index), label - labels[index]);
        labels[index] = label;
      }
      if (parent != null && bucket < parent.assumedCount) {
        meanShares.add(parent.meanShares.get(bucket));
        assumedCount++;
      } else if (parent == null && reportedCount < MIN_REFERENCE_COUNT) {
        meanShares.add(scalePriorShare(buckets.computePriorShare(bucket), priorScale));
        assumedCount++;
      } else {
        meanShares.add(
            divideLabels(labelSum, parent == null ? null : parent.meanShares.get(bucket)));
      }
      for (;
          referenceCount < frauds.size() && frauds.get(referenceCount).bucket() == bucket;
          referenceCount++) {
        addPseudoLabel(finalCount, frauds.get(referenceCount));
        reportedCount += frauds.get(referenceCount).payment().isReportedFraud() ? 1 : 0;
      }
    }
  }

  private Sum divideLabels(Sum labelSum, @Nullable Sum parentShare) {
    Sum labels = new Sum();
    Sum count = new Sum();
    labels.addSum(labelSum, 1);
    // The sum is updated by differences, whose rounding errors remain.
    labels.value = Math.max(0, labels.value);
    count.addSum(finalCount, 1);
    if (parentShare != null) {
      labels.addSum(parentShare, PARENT_REFERENCE_COUNT);
      count.value += PARENT_REFERENCE_COUNT;
    }
    return labels.divide(count);
  }

  private static Sum scalePriorShare(double share, double priorScale) {
    Sum scaled = new Sum();
    scaled.value = share / (share + priorScale * (1 - share));
    return scaled;
  }

  private void addPseudoLabel(Sum sum, ClassifiedPayment fraud) {
    double pseudoLabel = computePseudoLabel(fraud);
    sum.addFraud(fraud, pseudoLabel);
    addDeviations(
        -pseudoLabel * pseudoLabel, meanShares.get(fraud.bucket()).deviations, sum.deviations);
  }

  /**
   * A source with closed days or periodic batches has delays that depend on the time of the week.
   * So each of the period's shares is scaled to what the references had a whole number of weeks
   * ago.
   */
  private void applyWeekdayFactors() {
    int firstBucket = Math.max(assumedCount, buckets.getFirstPeriodBucket());
    Sum observed = new Sum();
    Sum expected = new Sum();
    for (int end = buckets.getCount(), bucket = end - 1; bucket >= firstBucket; bucket--) {
      addWeekdayReferences(bucket, observed, expected);
      if (expected.value >= MIN_WEEKDAY_LABEL_COUNT || bucket == firstBucket) {
        double priorCount = expected.value < MIN_WEEKDAY_LABEL_COUNT ? WEEKDAY_PRIOR_COUNT : 0;
        observed.value += priorCount;
        expected.value += priorCount;
        Sum factor = observed.divide(expected);
        for (int index = bucket; index < end; index++) {
          shares.set(index, meanShares.get(index).multiply(factor));
        }
        observed = new Sum();
        expected = new Sum();
        end = bucket;
      }
    }
  }

  /** Adds the references that had an age of {@code bucket} a whole number of weeks ago. */
  private void addWeekdayReferences(int bucket, Sum observed, Sum expected) {
    long minAge = buckets.getMinAge(bucket);
    long maxAge = buckets.getMaxAge(bucket);
    Sum count = new Sum();
    for (ClassifiedPayment fraud : frauds) {
      if (fraud.bucket() >= bucket) {
        break;
      }
      long firstAge = minAge + Math.floorMod(fraud.payment().ageMillis() - minAge, WEEK_MILLIS);
      for (long age = firstAge; age <= maxAge; age += WEEK_MILLIS) {
        observed.addFraud(fraud, fraud.payment().isFraudAt(age) ? 1 : 0);
        addPseudoLabel(count, fraud);
      }
    }
    expected.addSum(count.multiply(meanShares.get(bucket)), 1);
  }
}
