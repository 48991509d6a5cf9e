package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import labeljoin.core.model.Model;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Threshold;
import labeljoin.learning.model.RetiredFeatures;

/**
 * Finds the threshold at which a policy would have declined the share of some payments that is its
 * rate, had a model scored them. It takes whole days from the newest back, since traffic varies by
 * the hour, and as few as give a stable result. It uses no day that the newest contradicts, so that
 * it follows an attack. Nor does it use the payments before a new feature, if the later ones
 * contradict them. Not thread-safe.
 */
public final class ThresholdFit {
  /** A threshold is checked once the payments that it was fitted to are this old. */
  public static final long MAX_AGE_MILLIS = 3 * 3_600_000;

  static final int MAX_DAY_COUNT = 7;

  /** The standard error, as a share of the rate, from which no older day is added. */
  private static final double SUFFICIENT_ERROR = 0.02;

  /** In standard errors. */
  private static final double MAX_NEWEST_DAY_DEVIATION = 2.5;

  /** Three standard errors, since every feature is tested. */
  private static final double MIN_NEW_FEATURE_CHI_SQUARED = 9;

  /** With fewer, there is no threshold, and every payment is approved. */
  private static final int MIN_DECLINED_ROW_COUNT = 10;

  /** As a share of the rate. A smaller gain is not worth a new version. */
  private static final double MIN_GAIN = 0.03;

  /** A step within the middle one of three days looks like a drift. */
  private static final int TREND_DAY_COUNT = 4;

  private static final double MAX_DAILY_GROWTH = 0.2;

  /** Half of the time until a drift has made the next revision due. */
  private static final double MEAN_SERVING_DAYS = 0.25;

  private record ScoredPayment(
      float score, double weight, double declineProbability, long eventTime) {}

  /** The declines beyond the rate, as a share of it. */
  private record Deviation(double value, double standardError) {}

  private final Policy policy;
  private final Model model;
  private final Schema schema;
  private final PredictionRecord record;

  /** The features that the model may read without any earlier payment having them. */
  private final int[] importedFeatures;

  /**
   * By element of {@link #importedFeatures}: the event time of the earliest payment that has it.
   */
  private final long[] firstPresenceTimes;

  private final List<ScoredPayment> scored = new ArrayList<>();
  private final List<List<ScoredPayment>> days = new ArrayList<>();
  private List<ScoredPayment> openDay = new ArrayList<>();
  private List<ScoredPayment> fitted = List.of();
  private Threshold threshold = Threshold.NONE;
  private double lowestError = Double.POSITIVE_INFINITY;
  private int fittedDayCount;
  private boolean isComplete;

  /**
   * Starts at the newest day.
   *
   * @param model derives the features of the records that lack them
   * @param schema decodes every record, and has the features as they are served now
   */
  public ThresholdFit(Policy policy, Model model, Schema schema) {
    this.policy = policy;
    this.model = model;
    this.schema = schema;
    record = new PredictionRecord(schema);
    importedFeatures = model.listImportedFeatures();
    firstPresenceTimes = new long[importedFeatures.length];
    Arrays.fill(firstPresenceTimes, Long.MAX_VALUE);
  }

  /** Returns how many days the payments that are added next precede the newest one. */
  public int getDayIndex() {
    return days.size();
  }

  /** Adds a record that stands for {@code weight} payments. */
  public void addPayment(byte[] encodedRecord, double weight) {
    RetiredFeatures.decodeWithoutRetired(record, encodedRecord, schema);
    if (DerivedFeatures.areMissing(record)) {
      model.deriveFeatures(record);
    }
    for (int index = 0; index < firstPresenceTimes.length; index++) {
      if (record.eventTime < firstPresenceTimes[index]
          && record.isPresent(importedFeatures[index])) {
        firstPresenceTimes[index] = record.eventTime;
      }
    }
    openDay.add(
        new ScoredPayment(
            model.score(record),
            weight,
            1 - policy.getExploreProbability(record),
            record.eventTime));
  }

  /** Returns whether {@link #getThreshold} needs the day before too. */
  public boolean finishDay() {
    days.add(openDay);
    openDay = new ArrayList<>();
    isComplete = isComplete || !fitDays() || days.size() == MAX_DAY_COUNT;
    return !isComplete;
  }

  /** Like {@link #finishDay}, for {@link #reviseThreshold}. */
  public boolean finishRevisionDay() {
    return finishDay() || days.size() < TREND_DAY_COUNT;
  }

  public Threshold getThreshold() {
    return threshold;
  }

  /**
   * Returns a threshold for the next hours if that is clearly better than the policy's, and
   * otherwise the policy's. It anticipates a steady drift.
   */
  public Threshold reviseThreshold() {
    Threshold current = new Threshold(policy.threshold());
    if (threshold.equals(Threshold.NONE)) {
      return current;
    }
    double pastRate =
        policy.declineRate()
            * StrictMath.exp(-estimateDailyGrowth() * (fittedDayCount / 2.0 + MEAN_SERVING_DAYS));
    Threshold revised = fitThreshold(fitted, pastRate);
    double gain =
        Math.abs(measureDeviation(fitted, current, pastRate).value())
            - Math.abs(measureDeviation(fitted, revised, pastRate).value());
    return gain > Math.max(MIN_GAIN, lowestError) ? revised : current;
  }

  /**
   * Returns the logarithmic growth of the rate at a fixed threshold; 0 for a step, or for chance.
   */
  private double estimateDailyGrowth() {
    List<Deviation> deviations =
        days.stream()
            .limit(TREND_DAY_COUNT)
            .map(day -> measureDeviation(day, threshold, policy.declineRate()))
            .toList();
    double[] growths = new double[TREND_DAY_COUNT - 1];
    Arrays.setAll(
        growths,
        day ->
            StrictMath.log1p(deviations.get(day).value())
                - StrictMath.log1p(deviations.get(day + 1).value()));
    double total = Arrays.stream(growths).sum();
    double error =
        StrictMath.hypot(
            deviations.getFirst().standardError(), deviations.getLast().standardError());
    double lowest =
        Arrays.stream(growths).map(growth -> growth * Math.signum(total)).min().orElseThrow();
    // A day without payments gives NaN, which fails both comparisons.
    boolean isSteady = lowest > 0 && Math.abs(total) > MAX_NEWEST_DAY_DEVIATION * error;
    if (!isSteady) {
      return 0;
    }
    double limit = Math.min(MAX_DAILY_GROWTH, 2 * lowest);
    return Math.clamp(total / growths.length, -limit, limit);
  }

  /** Adds the last day to the fit, and returns whether an older one may improve it. */
  private boolean fitDays() {
    scored.addAll(days.getLast());
    scored.sort(Comparator.comparingDouble(ScoredPayment::score).reversed());
    Threshold candidate = fitThreshold(scored, policy.declineRate());
    if (scored.stream().filter(payment -> candidate.isReachedBy(payment.score())).count()
        < MIN_DECLINED_ROW_COUNT) {
      return true;
    }
    List<ScoredPayment> latest = findPaymentsWithNewFeature(candidate);
    if (!latest.isEmpty()) {
      threshold = fitThreshold(latest, policy.declineRate());
      lowestError = measureDeviation(latest, threshold, policy.declineRate()).standardError();
      fitted = latest;
      fittedDayCount = days.size() - 1;
      return false;
    }
    Deviation newest = measureDeviation(days.getFirst(), candidate, policy.declineRate());
    if (!threshold.equals(Threshold.NONE)
        && Math.abs(newest.value()) > MAX_NEWEST_DAY_DEVIATION * newest.standardError()) {
      return false;
    }
    // A day that was sampled more thinly than the newer ones can raise the error.
    double error = measureDeviation(scored, candidate, policy.declineRate()).standardError();
    if (error < lowestError) {
      lowestError = error;
      threshold = candidate;
      fitted = List.copyOf(scored);
      fittedDayCount = days.size();
    }
    return lowestError > SUFFICIENT_ERROR;
  }

  /**
   * Returns the payments since an imported feature first appeared, if they contradict {@code
   * candidate}. Otherwise returns none.
   */
  private List<ScoredPayment> findPaymentsWithNewFeature(Threshold candidate) {
    List<ScoredPayment> byTime =
        scored.stream()
            .sorted(Comparator.comparingLong(ScoredPayment::eventTime).reversed())
            .toList();
    long[] startTimes = Arrays.stream(firstPresenceTimes).sorted().toArray();
    double excess = 0;
    double observedVariance = 0;
    double expectedVariance = 0;
    for (ScoredPayment payment : byTime) {
      double term = computeExcess(payment, candidate, policy.declineRate());
      excess += term;
      observedVariance += term * term;
      expectedVariance += payment.weight() * payment.weight() * policy.declineRate();
      if (excess * excess
              > MIN_NEW_FEATURE_CHI_SQUARED * Math.max(observedVariance, expectedVariance)
          && Arrays.binarySearch(startTimes, payment.eventTime()) >= 0) {
        List<ScoredPayment> later =
            scored.stream().filter(other -> other.eventTime() >= payment.eventTime()).toList();
        return later.size() < scored.size() ? later : List.of();
      }
    }
    return List.of();
  }

  private static double computeExcess(
      ScoredPayment payment, Threshold threshold, double declineRate) {
    double declineProbability =
        threshold.isReachedBy(payment.score()) ? payment.declineProbability() : 0;
    return payment.weight() * (declineProbability - declineRate);
  }

  private static Deviation measureDeviation(
      List<ScoredPayment> scored, Threshold threshold, double declineRate) {
    double expected = 0;
    double excess = 0;
    double variance = 0;
    for (ScoredPayment payment : scored) {
      double term = computeExcess(payment, threshold, declineRate);
      expected += payment.weight() * declineRate;
      excess += term;
      variance += term * term;
    }
    return new Deviation(excess / expected, Math.sqrt(variance) / expected);
  }

  /** Returns the threshold that comes closest to {@code declineRate}. {@code scored} descends. */
  private static Threshold fitThreshold(List<ScoredPayment> scored, double declineRate) {
    double target = declineRate * scored.stream().mapToDouble(ScoredPayment::weight).sum();
    double declined = 0;
    double declinedAboveTie = 0;
    for (int count = 1; count <= scored.size(); count++) {
      ScoredPayment payment = scored.get(count - 1);
      declined += payment.weight() * payment.declineProbability();
      if (count < scored.size() && scored.get(count).score() == payment.score()) {
        continue;
      }
      if (declined >= target || count == scored.size()) {
        boolean excludesTie = declined - target > target - declinedAboveTie;
        return new Threshold(excludesTie ? Math.nextUp(payment.score()) : payment.score());
      }
      declinedAboveTie = declined;
    }
    return Threshold.NONE;
  }
}
