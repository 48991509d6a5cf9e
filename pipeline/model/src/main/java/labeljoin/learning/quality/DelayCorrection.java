package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Gives each reported fraud a <b>pseudo-label</b>: the number of final fraud labels that it stands
 * for, after late reports and reversals.
 *
 * <p>The payments are divided into strata by age, and fitted from the oldest on. All older frauds
 * are a stratum's references. They are censored at its payments' ages, and a {@link WeightFit}
 * finds the weights with which they add up to their own pseudo-labels again, in every column of the
 * {@link DelayBasis}. A stratum with too few references takes its weight from the prior.
 *
 * <p>A pseudo-label also has {@link #REPLICATE_COUNT} deviations, from a linearised wild bootstrap:
 * each fraud has a random sign in each replicate, which moves its own pseudo-label and, through the
 * fits, those of all younger strata. The variance of any sum is the mean square of its deviations.
 */
final class DelayCorrection {
  static final int REPLICATE_COUNT = 2 * Long.SIZE;

  /** A period that has a lower share of its final labels is not estimated. */
  static final double MIN_REPORTED_SHARE = 0.02;

  /**
   * The youngest payments are pooled with older ones until they have this share of their labels.
   */
  private static final double MIN_STRATUM_SHARE = 0.15;

  /**
   * A weight is at most this many times its stratum's mean. The fit has no finite solution for a
   * kind of fraud that is never reported within the stratum's ages.
   */
  private static final double MAX_RELATIVE_WEIGHT = 30;

  private static final int MIN_REFERENCE_COUNT = 20;

  /** A stratum's lowest age over its highest. The first is narrow, since it rests on the prior. */
  private static final double AGE_RATIO = 2.0 / 3;

  private static final double FIRST_AGE_RATIO = 0.9;
  private static final int MAX_STRATUM_COUNT = 24;

  /** A payment that has had a fraud label. Its pseudo-label is 0 if that was reversed. */
  static final class Fraud {
    final Payment payment;
    final double[] basis;
    double pseudoLabel;
    final float[] deviations = new float[REPLICATE_COUNT];
    private final long[] signs;

    /** For each change of its label, how many sampled payments are at least that old. */
    private final int[] olderCounts;

    private Fraud(Payment payment, double[] basis, int[] olderCounts, SplittableRandom random) {
      this.olderCounts = olderCounts;
      this.payment = payment;
      this.basis = basis;
      signs = random.longs(REPLICATE_COUNT / Long.SIZE).toArray();
    }

    double getSign(int replicate) {
      return 2 * (signs[replicate / Long.SIZE] >>> replicate & 1) - 1;
    }
  }

  private final QualitySample sample;
  private final double priorScale;

  /** Of all payments, descending. Those of the period start at {@code periodStart}. */
  private final long[] ages;

  private final double[] cumulativeWeights;
  private final int periodStart;

  /** The oldest first. */
  private final List<Fraud> frauds = new ArrayList<>();

  private final IdentityHashMap<Payment, Fraud> fraudsByPayment = new IdentityHashMap<>();

  /** The first frauds, which have their pseudo-labels. */
  private List<Fraud> references = List.of();

  /** By the lowest age of each stratum, its maturity weight as a function of the basis. */
  private final TreeMap<Long, ToDoubleFunction<double[]>> weightsByAge = new TreeMap<>();

  private @Nullable DelayBasis basis;
  private @Nullable WeightFit lastFit;
  private double assumedShare;
  private double periodShare = 1;

  /**
   * Fits the pseudo-labels.
   *
   * @param priorScale multiplies the labels that the prior expects to be still to come
   */
  DelayCorrection(QualitySample sample, Segments segments, double priorScale) {
    this.sample = sample;
    this.priorScale = priorScale;
    List<Payment> payments =
        Stream.concat(sample.earlier().stream(), sample.period().stream())
            .sorted(Comparator.comparingLong(payment -> -payment.ageMillis()))
            .toList();
    periodStart = sample.earlier().size();
    ages = payments.stream().mapToLong(Payment::ageMillis).toArray();
    cumulativeWeights = new double[ages.length + 1];
    for (int index = 0; index < ages.length; index++) {
      cumulativeWeights[index + 1] = cumulativeWeights[index] + payments.get(index).weight();
    }
    addFrauds(payments.stream().filter(Payment::hasHadFraudLabel).toList(), segments);
    fitStrata();
  }

  /** Returns false if the period's labels are not due yet. There are no pseudo-labels then. */
  boolean isDue() {
    return periodShare >= MIN_REPORTED_SHARE;
  }

  /** Returns the share of the final fraud labels that only the prior supports. */
  double getAssumedShare() {
    return assumedShare;
  }

  /** Returns null unless {@code payment} has had a fraud label that counts. */
  @Nullable Fraud findFraud(Payment payment) {
    return payment.labelChangeAges().length == 0 ? null : fraudsByPayment.get(payment);
  }

  /** Returns the pseudo-label that {@code payment} would have as a reported fraud, or 1. */
  double predictPseudoLabel(Payment payment) {
    var stratum = weightsByAge.floorEntry(payment.ageMillis());
    return basis == null || stratum == null
        ? 1
        : stratum.getValue().applyAsDouble(basis.createRow(payment));
  }

  /** Returns the share of the final fraud labels that are reported within {@code delayMillis}. */
  double estimateReportedShare(long delayMillis) {
    long age = delayMillis + sample.lagMillis();
    List<Fraud> older =
        references.stream().filter(fraud -> fraud.payment.ageMillis() >= age).toList();
    if (delayMillis >= sample.windowMillis() || countLabels(older) < MIN_REFERENCE_COUNT) {
      return sample.computePriorShare(age);
    }
    return older.stream().filter(fraud -> fraud.payment.isFraudAt(age)).count()
        / older.stream().mapToDouble(fraud -> fraud.pseudoLabel).sum();
  }

  private void addFrauds(List<Payment> payments, Segments segments) {
    if (payments.isEmpty()) {
      return;
    }
    DelayBasis columns = new DelayBasis(payments, segments);
    basis = columns;
    SplittableRandom random = new SplittableRandom(0);
    for (Payment payment : payments) {
      int[] olderCounts =
          Arrays.stream(payment.labelChangeAges()).mapToInt(this::countAgesFrom).toArray();
      frauds.add(new Fraud(payment, columns.createRow(payment), olderCounts, random));
      fraudsByPayment.put(payment, frauds.getLast());
    }
  }

  private void fitStrata() {
    for (int start = 0, count = 1; start < ages.length; count++) {
      int end = findStratumEnd(start, count);
      double share = estimateShare(start, end);
      if (share < MIN_REPORTED_SHARE) {
        // The period is this stratum, or is younger.
        periodShare = share;
        return;
      }
      int fraudEnd = references.size();
      while (fraudEnd < frauds.size()
          && frauds.get(fraudEnd).payment.ageMillis() >= ages[end - 1]) {
        fraudEnd++;
      }
      List<Fraud> stratum = frauds.subList(references.size(), fraudEnd);
      if (hasReferences()) {
        fitStratum(stratum, start, end, MAX_RELATIVE_WEIGHT / share);
      } else {
        assumedShare = Math.max(assumedShare, 1 - share);
        double weight = 1 + priorScale * (1 / share - 1);
        weightsByAge.put(ages[end - 1], _ -> weight);
        assumeWeight(stratum, weight);
      }
      references = frauds.subList(0, fraudEnd);
      start = end;
    }
  }

  private int findStratumEnd(int start, int stratumCount) {
    int limit = start < periodStart ? periodStart : ages.length;
    long matureAge = sample.windowMillis() + sample.lagMillis();
    long minAge = (long) (ages[start] * (start == 0 ? FIRST_AGE_RATIO : AGE_RATIO));
    if (ages[start] >= matureAge) {
      minAge = Math.max(minAge, matureAge);
    }
    int end = Math.min(limit, countAgesFrom(Math.min(minAge, ages[start])));
    boolean poolsRest =
        end < limit
            && (stratumCount >= MAX_STRATUM_COUNT
                || (start >= periodStart && estimateShare(end, limit) < MIN_STRATUM_SHARE));
    return poolsRest ? limit : end;
  }

  /** Returns the share of their final fraud labels that the payments in this range have. */
  private double estimateShare(int start, int end) {
    if (hasReferences()) {
      return Arrays.stream(censorReferences(start, end)).sum()
          / references.stream().mapToDouble(fraud -> fraud.pseudoLabel).sum();
    }
    double sum = 0;
    double weightSum = 0;
    for (int index = start; index < end; index += Math.ceilDiv(end - start, 256)) {
      sum += sample.computePriorShare(ages[index]);
      weightSum++;
    }
    return sum / weightSum;
  }

  private boolean hasReferences() {
    return countLabels(references) >= MIN_REFERENCE_COUNT;
  }

  private static long countLabels(List<Fraud> frauds) {
    return frauds.stream().filter(fraud -> fraud.pseudoLabel > 0).count();
  }

  /** Returns each reference's mean label at the ages of the payments in this range. */
  private double[] censorReferences(int start, int end) {
    double[] labels = new double[references.size()];
    for (int index = 0; index < labels.length; index++) {
      double sign = 1;
      for (int olderCount : references.get(index).olderCounts) {
        int olderEnd = Math.clamp(olderCount, start, end);
        labels[index] += sign * (cumulativeWeights[olderEnd] - cumulativeWeights[start]);
        sign = -sign;
      }
      labels[index] /= cumulativeWeights[end] - cumulativeWeights[start];
    }
    return labels;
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

  private void fitStratum(List<Fraud> stratum, int start, int end, double maxWeight) {
    WeightFit fit = new WeightFit(references, censorReferences(start, end), lastFit, maxWeight);
    lastFit = fit;
    weightsByAge.put(ages[end - 1], fit::computeWeight);
    for (Fraud fraud : stratum) {
      setPseudoLabel(fraud, fit.computeWeight(fraud.basis), fit.computeDeviations(fraud.basis));
    }
  }

  private static void assumeWeight(List<Fraud> stratum, double weight) {
    double[] noDeviations = new double[REPLICATE_COUNT];
    stratum.forEach(fraud -> setPseudoLabel(fraud, weight, noDeviations));
  }

  private static void setPseudoLabel(Fraud fraud, double weight, double[] logWeightDeviations) {
    if (fraud.payment.isFraudAt(fraud.payment.ageMillis())) {
      fraud.pseudoLabel = weight;
      for (int replicate = 0; replicate < REPLICATE_COUNT; replicate++) {
        fraud.deviations[replicate] =
            (float) (weight * (fraud.getSign(replicate) + logWeightDeviations[replicate]));
      }
    }
  }
}
