package labeljoin.learning.quality;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The {@link DelayCurve} of all frauds and of each class, under one scale of the prior. */
final class DelayCorrection {
  private final ClassifiedSample sample;
  private final DelayCurve overallCurve;
  private final List<DelayCurve> classCurves;

  /**
   * Fits the curves.
   *
   * @param priorScale multiplies the labels that the prior expects to be still to come
   */
  DelayCorrection(ClassifiedSample sample, double priorScale) {
    this.sample = sample;
    overallCurve = DelayCurve.fitAllFrauds(sample.getBuckets(), sample.getFrauds(), priorScale);
    classCurves =
        sample.getClassCount() == 1
            ? List.of(overallCurve)
            : IntStream.range(0, sample.getClassCount()).mapToObj(overallCurve::fitClass).toList();
  }

  DelayCurve getOverallCurve() {
    return overallCurve;
  }

  List<DelayCurve> getClassCurves() {
    return classCurves;
  }

  int getBucketCount() {
    return sample.getBuckets().getCount();
  }

  /** Returns the share of the period's final fraud labels that only the prior supports. */
  double computeAssumedShare() {
    AgeBuckets buckets = sample.getBuckets();
    int lastAssumedBucket = overallCurve.getAssumedBucketCount() - 1;
    double assumedWeight = 0;
    double weight = 0;
    for (int bucket = buckets.getFirstPeriodBucket(); bucket < buckets.getCount(); bucket++) {
      double share = buckets.computePriorShare(Math.min(bucket, lastAssumedBucket));
      assumedWeight += buckets.getWeight(bucket) * (1 - share);
      weight += buckets.getWeight(bucket);
    }
    return weight == 0 ? 0 : assumedWeight / weight;
  }

  /**
   * Returns the period's fraud rate by class, if each class has its share of all frauds.
   *
   * @param reportedWeight the period's reported frauds
   */
  double[] computeClassRates(double reportedWeight) {
    double[] weights = new double[classCurves.size()];
    double exposure = 0;
    for (ClassifiedPayment member : sample.getPeriod()) {
      weights[member.delayClass()] += member.payment().weight();
      exposure += member.payment().weight() * overallCurve.getShare(member.bucket());
    }
    double fraudCount = reportedWeight * Arrays.stream(weights).sum() / exposure;
    double finalCount = classCurves.stream().mapToDouble(DelayCurve::getFinalCount).sum();
    return IntStream.range(0, weights.length)
        .mapToDouble(
            index ->
                fraudCount * classCurves.get(index).getFinalCount() / finalCount / weights[index])
        .toArray();
  }

  /** Returns the share of the final fraud labels that are reported within {@code delayMillis}. */
  double estimateReportedShare(long delayMillis) {
    long age = delayMillis + sample.getSample().lagMillis();
    List<ClassifiedPayment> older =
        sample.getFrauds().stream().filter(fraud -> fraud.payment().ageMillis() >= age).toList();
    if (delayMillis >= sample.getSample().windowMillis()
        || older.stream().filter(fraud -> fraud.payment().isReportedFraud()).count()
            < DelayCurve.MIN_REFERENCE_COUNT) {
      return sample.getSample().computePriorShare(age);
    }
    return older.stream().filter(fraud -> fraud.payment().isFraudAt(age)).count()
        / older.stream().mapToDouble(overallCurve::computePseudoLabel).sum();
  }
}
