package labeljoin.learning.trainer.feed;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import labeljoin.core.config.Times;
import labeljoin.core.join.JoinActivity;
import org.jspecify.annotations.Nullable;

/**
 * Detects a feed that marks nearly everything as fraud.
 *
 * <p>It keeps the feed's net fraud counts by label time, and looks for a run of buckets with more
 * fraud than any attack explains: most of the feed's payments, or, in a feed of mostly other
 * labels, its usual volume with those labels gone. A correction takes its count back from the
 * original bucket, so the verdict is a function of the counts and clears by itself. The fields are
 * the saved state.
 */
final class FraudSpikeDetector {
  /**
   * Counts in {@code [startTime, endTime)}; {@code paymentRate} is the feed's payments per
   * millisecond.
   */
  private record Bucket(
      long startTime, long endTime, long eventCount, long fraudCount, double paymentRate) {
    Bucket merge(Bucket other) {
      return new Bucket(
          Math.min(startTime, other.startTime),
          Math.max(endTime, other.endTime),
          eventCount + other.eventCount,
          fraudCount + other.fraudCount,
          Math.max(paymentRate, other.paymentRate));
    }
  }

  /** Sums over consecutive buckets, the empty time between them included. */
  private static final class Totals {
    int bucketCount;
    double millis;
    double fraudCount;
    double otherCount;

    void add(int buckets, double addedMillis, double fraud, double other) {
      bucketCount += buckets;
      millis += addedMillis;
      fraudCount += fraud;
      otherCount += other;
    }
  }

  private static final int MAX_BUCKET_COUNT = 128;
  private static final int MIN_BASELINE_BUCKET_COUNT = 8;
  private static final int MIN_BASELINE_EVENT_COUNT = 30;
  private static final int MIN_EXCESS_COUNT = 50;
  private static final double PAYMENT_SHARE_LIMIT = 0.6;
  private static final double MIN_RISE_FACTOR = 5;
  private static final double MOSTLY_OTHER_FRAUD_SHARE = 0.3;
  private static final double MAX_ATTACK_FACTOR = 100;

  private final List<Bucket> buckets = new ArrayList<>();

  void observe(JoinActivity.LabelCount count, double paymentRate) {
    long startTime = count.bucketStartTime();
    int index = buckets.size();
    while (index > 0 && buckets.get(index - 1).endTime() > startTime) {
      index--;
    }
    if (index < buckets.size() && buckets.get(index).startTime() <= startTime) {
      Bucket bucket = buckets.get(index);
      buckets.set(
          index,
          bucket.merge(
              new Bucket(startTime, startTime, count.eventCount(), count.fraudCount(), 0)));
      return;
    }
    buckets.add(
        index,
        new Bucket(
            startTime,
            startTime + JoinActivity.BUCKET_MILLIS,
            count.eventCount(),
            count.fraudCount(),
            paymentRate));
    if (buckets.size() > MAX_BUCKET_COUNT) {
      mergeShortestOldPair();
    }
  }

  /**
   * Describes a spike, or returns null. One that lasted less than {@code burstMillis}, and has no
   * more fraud than that time has payments, may be a real burst; it counts only while it may be
   * going on.
   *
   * @param share the feed's share of its source's payments
   */
  @Nullable String findSpike(
      long cutTime, long burstMillis, DailyTraffic traffic, int sourceIndex, double share) {
    Totals baseline = new Totals();
    Totals run = new Totals();
    double excess = 0;
    long previousEnd = buckets.isEmpty() ? 0 : buckets.getFirst().startTime();
    long runStart = previousEnd;
    for (Bucket bucket : buckets) {
      double millis = (double) (bucket.endTime() - previousEnd);
      double fraudCount = (double) Math.max(0, bucket.fraudCount());
      // An event that has matched nothing may be a fraud label too.
      double matchedCount =
          bucket.eventCount()
              * traffic.getMatchRate(sourceIndex, bucket.startTime(), bucket.endTime());
      double otherCount = Math.max(0, matchedCount - fraudCount);
      // Late or imported labels belong to the traffic of their own time, not to that of their
      // arrival.
      double trafficRate =
          Math.max(
              traffic.getPaymentRate(bucket.startTime(), bucket.endTime()),
              traffic.getLabeledPaymentRate(sourceIndex, bucket.startTime(), bucket.endTime()));
      double paymentRate =
          bucket.paymentRate() == 0 ? 0 : Math.max(bucket.paymentRate(), share * trafficRate);
      double surplus =
          fraudCount
              - getFraudAllowance(
                  baseline, millis, Math.max(0, bucket.eventCount() - fraudCount), paymentRate);
      runStart = run.bucketCount == 0 ? bucket.startTime() : runStart;
      previousEnd = bucket.endTime();
      run.add(1, millis, fraudCount, otherCount);
      excess += surplus;
      if (excess <= 0) {
        baseline.add(run.bucketCount, run.millis, run.fraudCount, run.otherCount);
        run = new Totals();
        excess = 0;
      } else if (excess >= MIN_EXCESS_COUNT
          && surplus > 0
          && (bucket.endTime() - runStart >= burstMillis
              || run.fraudCount >= PAYMENT_SHARE_LIMIT * paymentRate * burstMillis
              || bucket.endTime() >= cutTime - burstMillis / 2)) {
        return String.format(
            Locale.ROOT,
            "marks nearly everything as fraud from label time %s",
            Times.formatTime(runStart));
      }
    }
    return null;
  }

  boolean hasFraudLabels() {
    return buckets.stream().anyMatch(bucket -> bucket.fraudCount() > 0);
  }

  /** Returns the most fraud labels that an attack could cause in {@code millis}. */
  private static double getFraudAllowance(
      Totals baseline, double millis, double otherCount, double paymentRate) {
    double baselineCount = baseline.fraudCount + baseline.otherCount;
    if (baseline.bucketCount < MIN_BASELINE_BUCKET_COUNT
        || baselineCount < MIN_BASELINE_EVENT_COUNT
        || paymentRate == 0) {
      return Double.POSITIVE_INFINITY;
    }
    double byPayments =
        millis
            * Math.max(
                PAYMENT_SHARE_LIMIT * paymentRate,
                MIN_RISE_FACTOR * baseline.fraudCount / baseline.millis);
    if (baseline.fraudCount > MOSTLY_OTHER_FRAUD_SHARE * baselineCount) {
      return byPayments;
    }
    double byOtherLabels =
        millis * 0.5 * baselineCount / baseline.millis
            + otherCount
                * Math.max(9, MAX_ATTACK_FACTOR * baseline.fraudCount / baseline.otherCount);
    return Math.min(byPayments, byOtherLabels);
  }

  private void mergeShortestOldPair() {
    int bestIndex = 0;
    for (int index = 1; index < MAX_BUCKET_COUNT / 2; index++) {
      if (getPairMillis(index) < getPairMillis(bestIndex)) {
        bestIndex = index;
      }
    }
    Bucket second = buckets.remove(bestIndex + 1);
    buckets.set(bestIndex, buckets.get(bestIndex).merge(second));
  }

  private long getPairMillis(int index) {
    return buckets.get(index + 1).endTime() - buckets.get(index).startTime();
  }
}
