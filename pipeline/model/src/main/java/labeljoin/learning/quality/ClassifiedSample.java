package labeljoin.learning.quality;

import static labeljoin.learning.quality.ClassifiedPayment.REPLICATE_COUNT;

import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * A sample whose payments have their {@link AgeBuckets age bucket} and {@link DelayClasses class}.
 */
final class ClassifiedSample {
  private static final long[] NO_SIGNS = {};

  private final QualitySample sample;
  private final AgeBuckets buckets;
  private final DelayClasses classes;
  private final List<ClassifiedPayment> frauds;
  private final List<ClassifiedPayment> period;

  ClassifiedSample(QualitySample sample) {
    this.sample = sample;
    buckets = new AgeBuckets(sample);
    List<Payment> flagged =
        Stream.concat(sample.earlier().stream(), sample.period().stream())
            .filter(Payment::hasHadFraudLabel)
            .sorted(Comparator.comparingLong(payment -> -payment.ageMillis()))
            .toList();
    classes = new DelayClasses(flagged);
    SplittableRandom random = new SplittableRandom(0);
    IdentityHashMap<Payment, long[]> signs = new IdentityHashMap<>();
    flagged.forEach(fraud -> signs.put(fraud, random.longs(REPLICATE_COUNT / Long.SIZE).toArray()));
    frauds =
        flagged.stream()
            .map(
                fraud ->
                    classifyPayment(fraud, NewCategories.NONE, signs.getOrDefault(fraud, NO_SIGNS)))
            .toList();
    NewCategories categories = new NewCategories(sample, findYoungestPoolAge());
    period =
        sample.period().stream()
            .map(
                payment ->
                    classifyPayment(
                        payment,
                        categories.findIndex(payment),
                        payment.hasHadFraudLabel()
                            ? signs.getOrDefault(payment, NO_SIGNS)
                            : NO_SIGNS))
            .toList();
  }

  QualitySample getSample() {
    return sample;
  }

  AgeBuckets getBuckets() {
    return buckets;
  }

  int getClassCount() {
    return classes.getCount();
  }

  /** Returns the payments that have had a fraud label, earlier ones too, the oldest first. */
  List<ClassifiedPayment> getFrauds() {
    return frauds;
  }

  List<ClassifiedPayment> getPeriod() {
    return period;
  }

  private ClassifiedPayment classifyPayment(Payment payment, int newCategory, long[] signs) {
    return new ClassifiedPayment(
        payment,
        buckets.findBucket(payment.ageMillis()),
        classes.findClass(payment),
        newCategory,
        signs);
  }

  /** Returns the highest age of the period's youngest pool. */
  private long findYoungestPoolAge() {
    if (sample.period().isEmpty()) {
      return Long.MIN_VALUE;
    }
    double[] weights = new double[buckets.getCount()];
    for (int bucket = buckets.getFirstPeriodBucket(); bucket < weights.length; bucket++) {
      weights[bucket] = buckets.getWeight(bucket);
    }
    DelayCurve curve = DelayCurve.fitAllFrauds(buckets, frauds, 1);
    return buckets.getMaxAge(AgePools.findPoolStart(curve, weights, weights.length));
  }
}
