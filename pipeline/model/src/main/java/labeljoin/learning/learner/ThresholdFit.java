package labeljoin.learning.learner;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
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
 * contradict them. Hours that the newest day lacks, as after an import, come from the next days.
 * Not thread-safe.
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

  /** A day fills the newest one's missing hours if those have this share of its payments. */
  private static final double MIN_GAP_SHARE = 0.1;

  /** A feature whose last payment is not in this newest share of its period has ended. */
  private static final double MAX_ABSENT_SHARE = 0.1;

  private static final long HOUR_MILLIS = 3_600_000;
  private static final int ALL_HOURS = (1 << 24) - 1;

  private record ScoredPayment(
      float score, double weight, double declineProbability, long eventTime) {
    int getHourBit() {
      return 1 << Math.floorMod(Math.floorDiv(eventTime, HOUR_MILLIS), 24);
    }
  }

  /** The payments since the first one with a feature that no older day has. */
  private record NewFeature(int index, List<ScoredPayment> payments) {}

  /** The declines beyond the rate, as a share of it. */
  private record Deviation(double value, double standardError) {}

  private final Policy policy;
  private final Model model;
  private final Schema schema;
  private final PredictionRecord[] batch = new PredictionRecord[Model.MAX_BATCH_SIZE];
  private final double[] batchWeights = new double[batch.length];
  private int batchCount;

  /**
   * By index of each feature that the model may read without any earlier payment having it: the
   * event times of the newest day's payments that have it. An older day's payment removes it.
   */
  private final Map<Integer, LongSummaryStatistics> presenceTimes = new TreeMap<>();

  private final List<ScoredPayment> scored = new ArrayList<>();
  private final List<List<ScoredPayment>> days = new ArrayList<>();
  private List<ScoredPayment> openDay = new ArrayList<>();
  private List<ScoredPayment> fitted = List.of();
  private Threshold threshold = Threshold.NONE;
  private double lowestError = Double.POSITIVE_INFINITY;
  private int fittedDayCount;
  private boolean isComplete;
  private int readDayCount;
  private long rowCount;

  /** A bit for each hour of the day in which the newest of {@link #days} has payments. */
  private int coveredHours;

  private List<NewFeature> newFeatures = List.of();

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
    Arrays.setAll(batch, _ -> new PredictionRecord(schema));
    for (int index : model.listImportedFeatures()) {
      presenceTimes.put(index, new LongSummaryStatistics());
    }
  }

  /** Returns how many days the payments that are added next precede the newest one. */
  public int getDayIndex() {
    return readDayCount;
  }

  /** Adds a record that stands for {@code weight} payments. */
  public void addPayment(byte[] encodedRecord, double weight) {
    PredictionRecord record = batch[batchCount];
    RetiredFeatures.decodeWithoutRetired(record, encodedRecord, schema);
    if (DerivedFeatures.areMissing(record)) {
      model.deriveFeatures(record);
    }
    if (readDayCount > 0) {
      presenceTimes.keySet().removeIf(record::isPresent);
    }
    presenceTimes.forEach(
        (index, times) -> {
          if (record.isPresent(index)) {
            times.accept(record.eventTime);
          }
        });
    batchWeights[batchCount++] = weight;
    if (batchCount == batch.length) {
      scoreBatch();
    }
  }

  /** Returns whether {@link #getThreshold} needs the day before too. */
  public boolean finishDay() {
    return finishDay(Long.MAX_VALUE);
  }

  /**
   * The same, but after {@code maxRowCount} records it asks for no day that only adds precision.
   */
  public boolean finishDay(long maxRowCount) {
    scoreBatch();
    List<ScoredPayment> day = openDay;
    openDay = new ArrayList<>();
    readDayCount++;
    rowCount += day.size();
    List<ScoredPayment> missing =
        day.stream().filter(payment -> (coveredHours & payment.getHourBit()) == 0).toList();
    if (days.size() <= 1 && sumWeights(missing) > MIN_GAP_SHARE * sumWeights(day)) {
      extendNewestDay(missing);
    } else if (!day.isEmpty()) {
      days.add(day);
      isComplete = isComplete || !fitDays();
    }
    newFeatures = listNewFeatures();
    return readDayCount < MAX_DAY_COUNT
        && ((!isComplete && (rowCount < maxRowCount || threshold.equals(Threshold.NONE)))
            || (days.size() <= 1 && coveredHours != ALL_HOURS)
            || !newFeatures.isEmpty());
  }

  /** Like {@link #finishDay()}, for {@link #reviseThreshold}. */
  public boolean finishRevisionDay() {
    return finishDay() || readDayCount < TREND_DAY_COUNT;
  }

  public Threshold getThreshold() {
    return findPaymentsWithNewFeature()
        .map(payments -> fitThreshold(payments, policy.declineRate()))
        .orElse(threshold);
  }

  /** Returns why too few payments have a new feature for any threshold, if so. */
  public Optional<String> describeUnfittedFeature() {
    return newFeatures.stream()
        .filter(feature -> !hasEnoughRows(feature.payments()))
        .findFirst()
        .map(
            feature ->
                String.format(
                    Locale.ROOT,
                    "the model reads the feature %s, which has been sent for only %.0f payments; its threshold for decline_rate %s needs about %.0f",
                    schema.features().get(feature.index()).name(),
                    sumWeights(feature.payments()),
                    policy.declineRate(),
                    feature.payments().getFirst().weight()
                        * MIN_DECLINED_ROW_COUNT
                        / policy.declineRate()));
  }

  /**
   * Returns a threshold for the next hours if that is clearly better than the policy's, and
   * otherwise the policy's. It anticipates a steady drift.
   */
  public Threshold reviseThreshold() {
    Threshold current = new Threshold(policy.threshold());
    if (getThreshold().equals(Threshold.NONE)) {
      return current;
    }
    Optional<List<ScoredPayment>> latest = findPaymentsWithNewFeature();
    List<ScoredPayment> payments = latest.orElse(fitted);
    double pastRate =
        policy.declineRate()
            * (latest.isPresent()
                ? 1
                : StrictMath.exp(
                    -estimateDailyGrowth() * (fittedDayCount / 2.0 + MEAN_SERVING_DAYS)));
    Threshold revised = fitThreshold(payments, pastRate);
    double gain =
        Math.abs(measureDeviation(payments, current, pastRate).value())
            - Math.abs(measureDeviation(payments, revised, pastRate).value());
    double error =
        latest.isPresent()
            ? measureDeviation(payments, revised, pastRate).standardError()
            : lowestError;
    return gain > Math.max(MIN_GAIN, error) ? revised : current;
  }

  private void scoreBatch() {
    if (batchCount > 0) {
      model.scoreBatch(batch, batchCount);
    }
    for (int index = 0; index < batchCount; index++) {
      PredictionRecord record = batch[index];
      openDay.add(
          new ScoredPayment(
              record.score,
              batchWeights[index],
              1 - policy.getExploreProbability(record),
              record.eventTime));
    }
    batchCount = 0;
  }

  /** Starts the fit again, with {@code payments} added to the newest day. */
  private void extendNewestDay(List<ScoredPayment> payments) {
    if (days.isEmpty()) {
      days.add(new ArrayList<>());
    }
    days.getFirst().addAll(payments);
    payments.forEach(payment -> coveredHours |= payment.getHourBit());
    scored.clear();
    threshold = Threshold.NONE;
    lowestError = Double.POSITIVE_INFINITY;
    isComplete = !fitDays();
  }

  /**
   * Returns the logarithmic growth of the rate at a fixed threshold; 0 for a step, or for chance.
   */
  private double estimateDailyGrowth() {
    if (days.size() < TREND_DAY_COUNT) {
      return 0;
    }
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
    // A day without a decline can give NaN, which fails both comparisons.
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
   * Returns the imported features that began within the newest day and go on, if the payments since
   * then contradict {@link #threshold}, or are too few to tell. A daily or weekly batch that alone
   * has a feature is none, once its previous one has been added.
   */
  private List<NewFeature> listNewFeatures() {
    List<NewFeature> features = new ArrayList<>();
    if (!hasEnoughRows(scored)) {
      return features;
    }
    Map<Long, List<ScoredPayment>> paymentsByStart = new HashMap<>();
    presenceTimes.forEach(
        (index, times) -> {
          List<ScoredPayment> later =
              paymentsByStart.computeIfAbsent(times.getMin(), this::selectPaymentsIfUnfitted);
          if (!later.isEmpty()
              && later.stream().filter(payment -> payment.eventTime() > times.getMax()).count()
                  <= MAX_ABSENT_SHARE * later.size() + MIN_DECLINED_ROW_COUNT) {
            features.add(new NewFeature(index, later));
          }
        });
    return features;
  }

  /** Returns the payments from {@code startTime} on, unless {@link #threshold} fits them. */
  private List<ScoredPayment> selectPaymentsIfUnfitted(long startTime) {
    List<ScoredPayment> later =
        scored.stream().filter(payment -> payment.eventTime() >= startTime).toList();
    double excess = 0;
    double observedVariance = 0;
    double expectedVariance = 0;
    for (ScoredPayment payment : later) {
      double term = computeExcess(payment, threshold, policy.declineRate());
      excess += term;
      observedVariance += term * term;
      expectedVariance += payment.weight() * payment.weight() * policy.declineRate();
    }
    boolean isUnfitted =
        hasEnoughRows(later)
            ? excess * excess
                > MIN_NEW_FEATURE_CHI_SQUARED * Math.max(observedVariance, expectedVariance)
            : 2 * later.size() < scored.size();
    return isUnfitted && later.size() < scored.size() ? later : List.of();
  }

  private Optional<List<ScoredPayment>> findPaymentsWithNewFeature() {
    return newFeatures.stream()
        .map(NewFeature::payments)
        .filter(this::hasEnoughRows)
        .min(Comparator.comparingInt(List::size));
  }

  private boolean hasEnoughRows(List<ScoredPayment> payments) {
    return payments.size() * policy.declineRate() >= MIN_DECLINED_ROW_COUNT;
  }

  private static double sumWeights(List<ScoredPayment> payments) {
    return payments.stream().mapToDouble(ScoredPayment::weight).sum();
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
