package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Divides a sample's ages into ranges in which few labels arrive, also if all delays are equal.
 * Bucket 0 has the oldest payments.
 */
final class AgeBuckets {
  /** A bucket's lowest age over its highest. */
  private static final double AGE_RATIO = 0.9;

  private static final int MAX_COUNT = 112;
  private static final int DELAY_QUANTILE_COUNT = 16;
  private static final int MAX_PRIOR_AGE_COUNT = 256;

  private final QualitySample sample;

  /** Of all payments, descending. */
  private final long[] ages;

  private final double[] cumulativeWeights;

  /** By bucket, the index of its first age. A further element ends the last bucket. */
  private final List<Integer> starts = new ArrayList<>(List.of(0));

  private final int firstPeriodBucket;

  AgeBuckets(QualitySample sample) {
    this.sample = sample;
    List<Payment> payments =
        Stream.concat(sample.earlier().stream(), sample.period().stream())
            .sorted(Comparator.comparingLong(payment -> -payment.ageMillis()))
            .toList();
    ages = payments.stream().mapToLong(Payment::ageMillis).toArray();
    cumulativeWeights = new double[ages.length + 1];
    for (int index = 0; index < ages.length; index++) {
      cumulativeWeights[index + 1] = cumulativeWeights[index] + payments.get(index).weight();
    }
    long periodAge =
        sample.period().stream().mapToLong(Payment::ageMillis).max().orElse(Long.MIN_VALUE);
    NavigableSet<Long> limits = listAgeLimits(payments);
    addBuckets(countAgesFrom(periodAge + 1), limits);
    firstPeriodBucket = getCount();
    addBuckets(ages.length, limits);
  }

  int getCount() {
    return starts.size() - 1;
  }

  int getFirstPeriodBucket() {
    return firstPeriodBucket;
  }

  long getMaxAge(int bucket) {
    return ages[starts.get(bucket)];
  }

  long getMinAge(int bucket) {
    return ages[starts.get(bucket + 1) - 1];
  }

  /** Returns the number of payments that the bucket's sampled ones stand for. */
  double getWeight(int bucket) {
    return cumulativeWeights[starts.get(bucket + 1)] - cumulativeWeights[starts.get(bucket)];
  }

  /** Returns the first bucket that has an age up to {@code age}, or the number of buckets. */
  int findBucket(long age) {
    int low = 0;
    for (int high = getCount(); low < high; ) {
      int middle = (low + high) >>> 1;
      if (getMinAge(middle) > age) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Returns the mean label that {@code fraud} had at the ages of the bucket's payments. */
  double computeMeanLabel(Payment fraud, int bucket) {
    double label = 0;
    double sign = 1;
    for (long age : fraud.labelChangeAges()) {
      if (age <= getMinAge(bucket)) {
        label += sign;
      } else if (age <= getMaxAge(bucket)) {
        double olderWeight =
            cumulativeWeights[countAgesFrom(age)] - cumulativeWeights[starts.get(bucket)];
        label += sign * olderWeight / getWeight(bucket);
      }
      sign = -sign;
    }
    return label;
  }

  /** Returns the prior's share of the final fraud labels that the bucket's payments have. */
  double computePriorShare(int bucket) {
    int start = starts.get(bucket);
    int end = starts.get(bucket + 1);
    double sum = 0;
    int count = 0;
    for (int index = start; index < end; index += Math.ceilDiv(end - start, MAX_PRIOR_AGE_COUNT)) {
      sum += sample.computePriorShare(ages[index]);
      count++;
    }
    return sum / count;
  }

  /** Returns the ages that end a bucket: the delays' quantiles, and that of final labels. */
  private NavigableSet<Long> listAgeLimits(List<Payment> payments) {
    long[] delays =
        payments.stream()
            .filter(Payment::hasHadFraudLabel)
            .mapToLong(fraud -> fraud.labelChangeAges()[0])
            .sorted()
            .toArray();
    NavigableSet<Long> limits = new TreeSet<>(List.of(sample.windowMillis() + sample.lagMillis()));
    for (int index = 0;
        index < delays.length;
        index += Math.ceilDiv(delays.length, DELAY_QUANTILE_COUNT)) {
      limits.add(delays[index]);
    }
    return limits;
  }

  /** Adds the buckets of the ages before {@code endIndex}. */
  private void addBuckets(int endIndex, NavigableSet<Long> limits) {
    for (int start = starts.getLast(); start < endIndex; start = starts.getLast()) {
      long limit = Objects.requireNonNullElse(limits.floor(ages[start]), Long.MIN_VALUE);
      int end = countAgesFrom(Math.max(limit, (long) (ages[start] * AGE_RATIO)));
      starts.add(
          ages[start] <= 0 || starts.size() >= MAX_COUNT ? endIndex : Math.min(endIndex, end));
    }
  }

  private int countAgesFrom(long minAge) {
    int low = 0;
    for (int high = ages.length; low < high; ) {
      int middle = (low + high) >>> 1;
      if (ages[middle] >= minAge) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
