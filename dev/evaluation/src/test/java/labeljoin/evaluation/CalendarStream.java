package labeljoin.evaluation;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.PipelineConfig;
import labeljoin.core.join.DailyCount;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.LabelEvent;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.learning.declaration.Coverage;
import labeljoin.learning.declaration.Declarations;
import labeljoin.learning.declaration.ReportCalendar;
import labeljoin.learning.declaration.Resolution;

/**
 * Card traffic with any combination of {@link Effect}s. Each label precedes the watermark that
 * covers it, and none is lost or false but by one of the {@link #FAULTS} or by {@link
 * Effect#FALSE_DECLINES}. Days count from {@link #START_TIME}, a Monday.
 */
final class CalendarStream implements PaymentStream {
  enum Effect {
    /** 90 days are imported before day 0. */
    HISTORY,
    /** The volume at 03:00 is a ninth of that at 15:00. */
    DAILY_CYCLE,
    /** Weekends have half the volume. */
    WEEKLY_CYCLE,
    /** The issuer and chargebacks report from Monday to Friday, 08:00 to 18:00. */
    WORKING_DAYS,
    /** The issuer reports on Mondays at 00:00. */
    WEEKLY_FILE,
    /** The issuer and chargebacks report nothing on days 17 to 21. */
    HOLIDAY,
    /** Days 18 to 24 have three times the volume. */
    PEAK_WEEK,
    /** Until day 21, 1% of the live payments are scored. The feeds report the fraud of all. */
    PILOT,
    /** On day 14 a merchant joins with 15% of the payments. Customers report its fourfold fraud. */
    MERCHANT_JOINS,
    /** Such a merchant leaves on day 14. */
    MERCHANT_LEAVES,
    /** The issuer sends its labels and watermarks from day 0 on only on day 7. */
    LATE_SOURCE,
    /** 80% of the reported frauds also get a chargeback. */
    REPEATED_REPORTS,
    /** From day 14, scores from 0.08 are declined. Customers report the riskiest country. */
    DECLINES,
    /** A predictive feature is added on day 12. */
    FEATURE_ADDED,
    /** That feature is retired on day 16. */
    FEATURE_RETIRED,
    /** The issuer reports all fraud, with a median delay of two hours. */
    FAST_ISSUER,
    /** From {@link #CHANGE_DAY}, every payment is 2.5 times as risky. */
    SURGE,
    /** From {@link #CHANGE_DAY}, every payment is 0.4 times as risky. */
    DROP,
    /** From {@link #LATER_CHANGE_DAY}, every payment is 2.5 times as risky. */
    LATER_SURGE,
    /** From {@link #LATER_CHANGE_DAY}, every payment is 0.4 times as risky. */
    LATER_DROP,
    /** The logarithm of the fraud rate takes a normal step of 4% a day. */
    RANDOM_WALK,
    /** 70% of the weekend's reports of the issuer and of chargebacks wait for Monday. */
    PARTIAL_WEEKENDS,
    /** From day 14, scores from 0.2 are declined. */
    RARE_DECLINES,
    /** Half of the issuer's reports from {@link #CHANGE_DAY} on are lost. */
    ISSUER_LOSES_HALF,
    /** The same for the customers' reports. */
    CUSTOMER_LOSES_HALF,
    /** The issuer reports the payments from {@link #CHANGE_DAY} on a week later. */
    ISSUER_SLOWER,
    /** It reports them four times as fast. */
    ISSUER_FASTER,
    /** The issuer's reports from {@link #CHANGE_DAY} on match no payment. */
    ISSUER_UNMATCHED,
    /** For three days from {@link #CHANGE_DAY}, the issuer reports a tenth of all payments. */
    ISSUER_FLOODS,
    /** From day 5, the logarithm of the fraud rate falls by 4% a day. */
    GRADUAL_DROP,
    /** The issuer reports all fraud, with its usual delays. */
    ONE_SOURCE,
    /** From day 14, the cluster's policy declines scores from 0.15, and explores 5% of them. */
    POLICY,
    /** From day 30, the country is missing. */
    NULL_FEATURE,
    /**
     * Of 2,000 devices, 1.5% are compromised at any time, each for 14 days. Models overfit them.
     */
    COMPROMISED_DEVICES,
    /** On days 24 to 30, 60% of a segment with 3% of the payments is fraud. */
    ATTACK,
    /** Every source reports the large merchant, as it does the others. */
    FULL_COVERAGE,
    /** Customers confirm half of the legitimate payments that were declined. */
    CONFIRMED_DECLINES,
    /** Half of the declined frauds are reported all the same. */
    REPORTED_DECLINES,
    /** From {@link #CHANGE_DAY}, 60% of the approved payments are labelled {@code declined}. */
    FALSE_DECLINES,
    /**
     * Until {@link #UNPIN_DAY}, a pinned model serves. It reads a log-only score, whose highest 4%
     * have a fraud rate of 0.6.
     */
    VENDOR_SCORE,
    /** The longest window has 7 days, and the retention 20. No report takes over 6 days. */
    SHORT_RETENTION,
    /** The riskiest country has 1.5 times its fraud, and the policy explores none of it. */
    EXPLORE_LIMIT,
    /**
     * Every 5 days another merchant gets a fraud rate of 0.4, for 45 days. The others have a fifth
     * of the usual one. An aggregate counts each merchant's fraud labels of the last week.
     */
    COMPROMISED_MERCHANTS,
    /** A merchant with 1.5% of the payments and eightfold fraud has 8% of those of day 14. */
    MERCHANT_SALE,
    /** The policy ends on {@link #POLICY_END_DAY}. */
    POLICY_CLEARED,
    /** Further chargebacks, a third as many as the true ones, are reversed after 2 to 10 days. */
    REVERSALS,
    /** On days 1 to 11, 8% of the payments are an attack. Scores from 0.3 are declined. */
    EARLY_ATTACK,
    /** 90% of the issuer's reports wait for the next day whose number is a multiple of 3. */
    BATCHES,
    /** 90% of the issuer's reports of days 24 to 26 arrive on days 27 and 28. */
    BACKLOG
  }

  static final Set<Effect> FAULTS = EnumSet.range(Effect.ISSUER_LOSES_HALF, Effect.ISSUER_FLOODS);

  static final long DAY = DailyCount.DAY_MILLIS;
  static final long START_TIME = 95 * DAY;
  static final int CHANGE_DAY = 24;
  static final int LATER_CHANGE_DAY = 36;
  static final int PILOT_END_DAY = 21;
  static final int HOLIDAY_START_DAY = 17;
  static final int HOLIDAY_END_DAY = 22;
  static final int POLICY_DAY = 14;
  static final int POLICY_END_DAY = 30;
  static final int UNPIN_DAY = 40;

  /** The index of the feature that only some effects have. */
  static final int SIGNAL_INDEX = 3;

  static final double POLICY_THRESHOLD = 0.15;
  static final double VENDOR_THRESHOLD = 0.96;
  static final String LARGE_MERCHANT_ID = "large";

  private static final int HISTORY_DAY_COUNT = 90;
  private static final long HOUR = DAY / 24;
  private static final int PAYMENTS_PER_DAY = 6000;
  private static final double FRAUD_RATE = 0.03;
  private static final int DECISION = 0;
  private static final int CUSTOMER = 1;
  private static final int ISSUER = 2;
  private static final int CHARGEBACK = 3;
  private static final double[] CUMULATIVE_COUNTRY_SHARES = {0.4, 0.7, 0.88, 0.98, 1};
  private static final double[] COUNTRY_RISKS = {0.5, 0.8, 1, 2, 9};

  private final Set<Effect> effects;
  private final long seed;
  private final PipelineConfig config;

  /** Of the scored payments, followed by those outside the pilot. */
  private final long[] eventTimes;

  private final int scoredCount;

  /** The random walk's factors, by day from the start of the history. */
  private final double[] walkFactors;

  CalendarStream(Set<Effect> effects, long seed, int dayCount) {
    this.effects = effects;
    this.seed = seed;
    config = ConfigParser.parse(formatConfig(effects, Instant.EPOCH));
    SplittableRandom random = new SplittableRandom(seed);
    LongArrayList times = new LongArrayList();
    LongArrayList unscoredTimes = new LongArrayList();
    for (long time = toTime(hasEffect(Effect.HISTORY) ? -HISTORY_DAY_COUNT : 0) + 1;
        time < toTime(dayCount);
        time += 1 + (long) (random.nextExponential() * DAY / computeDailyVolume(time))) {
      boolean unscored =
          hasEffect(Effect.PILOT) && isWithin(time, 0, PILOT_END_DAY) && random.nextInt(100) > 0;
      (unscored ? unscoredTimes : times).add(time);
    }
    scoredCount = times.size();
    times.addAll(unscoredTimes);
    eventTimes = times.toLongArray();
    walkFactors = new double[HISTORY_DAY_COUNT + dayCount];
    Arrays.setAll(
        walkFactors, day -> day == 0 ? 0 : walkFactors[day - 1] + 0.04 * random.nextGaussian());
    double startValue = walkFactors[HISTORY_DAY_COUNT];
    Arrays.setAll(walkFactors, day -> StrictMath.exp(walkFactors[day] - startValue));
  }

  /** Returns the YAML of the configuration, with a clock that starts at {@code origin}. */
  static String formatConfig(Set<Effect> effects, Instant origin) {
    boolean isShort = effects.contains(Effect.SHORT_RETENTION);

    return """
          clock: {origin: %s, speed: 7200}
          features: [{name: amount, type: float32}, {name: country, type: string}, {name: device, type: string}%s]
          aggregates: [%s]
          label_sources: [{name: decision}, {name: customer}, {name: issuer}, {name: chargeback, min_delay: 3d}]
          windows: [1h, 1d, 7d%s]
          retention: %s
          training: {interval: 15m, completeness_threshold: 0.98}
          """
        .formatted(
            origin,
            effects.contains(Effect.VENDOR_SCORE)
                ? ", {name: vendor_score, type: float32, log_only: true}"
                : "",
            effects.contains(Effect.COMPROMISED_MERCHANTS)
                ? "{name: fraud_count, key: merchant_id, function: fraud_count, window: 7d}"
                : "",
            isShort ? "" : ", 30d, 60d",
            isShort ? "20d" : "180d");
  }

  static long toTime(int day) {
    return START_TIME + day * DAY;
  }

  boolean hasEffect(Effect effect) {
    return effects.contains(effect);
  }

  @Override
  public PipelineConfig getConfig() {
    return config;
  }

  /** Returns the true calendars and coverage. */
  Declarations getDeclarations() {
    Declarations declarations = Declarations.NONE;
    List<Integer> holidays =
        IntStream.range(HOLIDAY_START_DAY, hasEffect(Effect.HOLIDAY) ? HOLIDAY_END_DAY : 0)
            .mapToObj(day -> DailyCount.toDay(toTime(day)))
            .toList();
    for (String source : List.of("issuer", "chargeback")) {
      int weekdayCount =
          source.equals("issuer") && hasEffect(Effect.WEEKLY_FILE)
              ? 1
              : hasEffect(Effect.WORKING_DAYS) || hasEffect(Effect.PARTIAL_WEEKENDS) ? 5 : 7;
      declarations =
          declarations.withCalendar(
              source,
              new ReportCalendar(List.of(DayOfWeek.values()).subList(0, weekdayCount), holidays));
      if (hasEffect(Effect.FULL_COVERAGE)) {
        declarations = declarations.withCoverage(source, new Coverage(false, List.of()));
      } else if (hasEffect(Effect.MERCHANT_JOINS) || hasEffect(Effect.MERCHANT_LEAVES)) {
        declarations = declarations.withOmission(source, LARGE_MERCHANT_ID);
      }
    }
    return declarations;
  }

  /**
   * Returns the operator's true statement at the start of {@code day}, three days after a change.
   */
  Optional<Resolution> findResolution(int day) {
    if (day == CHANGE_DAY + 3 && FAULTS.stream().anyMatch(this::hasEffect)) {
      String source = hasEffect(Effect.CUSTOMER_LOSES_HALF) ? "customer" : "issuer";
      return Optional.of(
          new Resolution(Resolution.Cause.FAULT, source, DailyCount.toDay(toTime(CHANGE_DAY))));
    }
    boolean real =
        (day == CHANGE_DAY + 3 && (hasEffect(Effect.SURGE) || hasEffect(Effect.DROP)))
            || (day == LATER_CHANGE_DAY + 3
                && (hasEffect(Effect.LATER_SURGE) || hasEffect(Effect.LATER_DROP)));
    return real ? Optional.of(new Resolution(Resolution.Cause.REAL, null, null)) : Optional.empty();
  }

  Schema getSchema(long time) {
    List<Schema.Feature> features = new ArrayList<>(config.initialSchema().features());
    Schema.Feature device = features.remove(2);
    if (isDeviceAdded(time)) {
      features.add(
          2, new Schema.Feature(device.name(), device.type(), isDeviceRetired(time), false));
    }
    return new Schema(features);
  }

  @Override
  public long getEventTime(int sequence) {
    return eventTimes[sequence];
  }

  @Override
  public int countPaymentsUntil(long time) {
    int index = Arrays.binarySearch(eventTimes, 0, scoredCount, time);
    return index < 0 ? -index - 1 : index + 1;
  }

  @Override
  public long getWatermark(int sourceIndex, long time) {
    return isPostponed(sourceIndex, time) ? START_TIME - 1 : time;
  }

  @Override
  public void fillRecord(int sequence, PredictionRecord record) {
    long time = eventTimes[sequence];
    record.setMerchantId(
        isLargeMerchant(sequence)
            ? LARGE_MERCHANT_ID
            : isSaleMerchant(sequence) ? "sale" : "m" + getMerchantIndex(sequence));
    record.clearFeatures();
    record.setFloat32(0, (float) (500 * drawUniform(sequence, 1)));
    if (!hasEffect(Effect.NULL_FEATURE) || time < toTime(30)) {
      record.setString(1, "c" + getCountry(sequence));
    }
    if (isDeviceAdded(time) && !isDeviceRetired(time)) {
      record.setString(2, "d" + getDevice(sequence));
    }
    if (hasEffect(Effect.VENDOR_SCORE)) {
      record.setFloat32(SIGNAL_INDEX, (float) drawUniform(sequence, 10));
    }
    if (isEarlyAttack(sequence)) {
      record.setString(1, "attack");
    }
  }

  @Override
  public Truth getTruth(int sequence) {
    double probability =
        FRAUD_RATE
            * (hasEffect(Effect.EXPLORE_LIMIT) && isRiskiestCountry(sequence) ? 1.5 : 1)
            * COUNTRY_RISKS[getCountry(sequence)]
            * (drawUniform(sequence, 1) > 0.9 ? 2.8 : 0.8)
            * (isLargeMerchant(sequence) ? 4 : isSaleMerchant(sequence) ? 8 : 1);

    if (hasEffect(Effect.FEATURE_ADDED) || hasEffect(Effect.FEATURE_RETIRED)) {
      probability *= drawUniform(sequence, 3) < 0.1 ? 8.2 : 0.2;
    }
    if (eventTimes[sequence] >= toTime(CHANGE_DAY)) {
      probability *= hasEffect(Effect.SURGE) ? 2.5 : hasEffect(Effect.DROP) ? 0.4 : 1;
    }
    if (eventTimes[sequence] >= toTime(LATER_CHANGE_DAY)) {
      probability *= hasEffect(Effect.LATER_SURGE) ? 2.5 : hasEffect(Effect.LATER_DROP) ? 0.4 : 1;
    }
    if (hasEffect(Effect.GRADUAL_DROP) && eventTimes[sequence] > toTime(5)) {
      probability *= StrictMath.exp(-0.04 * (double) (eventTimes[sequence] - toTime(5)) / DAY);
    }
    if (hasEffect(Effect.RANDOM_WALK)) {
      probability *= walkFactors[(int) ((eventTimes[sequence] - toTime(-HISTORY_DAY_COUNT)) / DAY)];
    }
    if (hasEffect(Effect.COMPROMISED_DEVICES) && isCompromised(sequence)) {
      probability *= 40;
    }
    if (hasEffect(Effect.ATTACK)
        && isWithin(eventTimes[sequence], CHANGE_DAY, CHANGE_DAY + 7)
        && getCountry(sequence) == 1
        && drawUniform(sequence, 1) < 0.1) {
      probability = 0.6;
    }
    if (hasEffect(Effect.VENDOR_SCORE) && drawUniform(sequence, 10) >= VENDOR_THRESHOLD) {
      probability = 0.6;
    }
    if (hasEffect(Effect.COMPROMISED_MERCHANTS)) {
      probability = countMerchantAttackDays(sequence) >= 0 ? 0.4 : probability / 5;
    }
    probability = isEarlyAttack(sequence) ? 0.9 : Math.min(0.9, probability);
    boolean fraud = drawUniform(sequence, 5) < probability;
    return new Truth(
        probability,
        fraud,
        EnumSet.of(Group.ALL),
        applyFaults(
            sequence, fraud ? drawReports(sequence) : drawReversals(sequence, probability)));
  }

  @Override
  public Truth getTruth(int sequence, float score) {
    return isDeclined(sequence, score) ? getDeclinedTruth(sequence) : getTruth(sequence);
  }

  /** Returns the truth of a payment that is labelled {@code declined}. */
  Truth getDeclinedTruth(int sequence) {
    Truth truth = getTruth(sequence);
    List<Delivery> deliveries = new ArrayList<>();
    deliveries.add(createDelivery(DECISION, eventTimes[sequence], LabelValue.DECLINED));
    if (drawUniform(sequence, 11) < 0.5) {
      if (truth.fraud() && hasEffect(Effect.REPORTED_DECLINES)) {
        deliveries.addAll(truth.deliveries());
      } else if (!truth.fraud() && hasEffect(Effect.CONFIRMED_DECLINES)) {
        deliveries.add(createDelivery(CUSTOMER, eventTimes[sequence] + HOUR / 2, LabelValue.LEGIT));
      }
    }
    return new Truth(truth.probability(), truth.fraud(), truth.groups(), deliveries);
  }

  /**
   * Returns whether the policy should decline the payment, since its segment has had over twice the
   * threshold's fraud rate for 10 days or more.
   */
  boolean isInBlockedSegment(int sequence) {
    return hasPolicy(eventTimes[sequence])
        && getTruth(sequence).probability() > 2 * POLICY_THRESHOLD
        && (countMerchantAttackDays(sequence) >= 10
            || (hasEffect(Effect.EXPLORE_LIMIT) && isRiskiestCountry(sequence)));
  }

  private boolean hasPolicy(long time) {
    return hasEffect(Effect.POLICY)
        && time >= toTime(hasEffect(Effect.VENDOR_SCORE) ? 0 : POLICY_DAY)
        && !(hasEffect(Effect.POLICY_CLEARED) && time >= toTime(POLICY_END_DAY));
  }

  /** Returns the decision to log with the payment, packed by {@link Decisions}. */
  float decidePayment(int sequence, float score) {
    if (!hasPolicy(eventTimes[sequence])) {
      return Decisions.NONE;
    }
    boolean isAboveLimit = hasEffect(Effect.EXPLORE_LIMIT) && isRiskiestCountry(sequence);
    float probability =
        score < POLICY_THRESHOLD ? 1 : isAboveLimit ? 0 : Policy.DEFAULT_EXPLORE_SHARE;
    return Decisions.pack(drawUniform(sequence, 8) < probability, probability);
  }

  boolean isDeclined(int sequence, float score) {
    if (hasEffect(Effect.EARLY_ATTACK)) {
      return score >= 0.3;
    }
    float decision = decidePayment(sequence, score);
    return Decisions.isPresent(decision)
        ? !Decisions.isApproval(decision)
        : eventTimes[sequence] >= toTime(14)
            && score
                >= (hasEffect(Effect.DECLINES) ? 0.08 : hasEffect(Effect.RARE_DECLINES) ? 0.2 : 2);
  }

  /** Returns whether the delivery of a scored payment finds that payment. */
  boolean isMatched(Delivery delivery) {
    return !(hasEffect(Effect.ISSUER_UNMATCHED)
        && delivery.event().sourceIndex() == ISSUER
        && delivery.event().labelTime() >= toTime(CHANGE_DAY));
  }

  /** Returns the labels of the payments outside the pilot, which match nothing. */
  List<Delivery> listUnmatchedDeliveries() {
    return IntStream.range(scoredCount, eventTimes.length)
        .boxed()
        .flatMap(sequence -> getTruth(sequence).deliveries().stream())
        .toList();
  }

  /** Returns the sequences of the payments outside the pilot in {@code (fromTime, toTime]}. */
  IntStream listUnscoredPayments(long fromTime, long toTime) {
    return IntStream.range(scoredCount, eventTimes.length)
        .filter(sequence -> eventTimes[sequence] > fromTime && eventTimes[sequence] <= toTime);
  }

  private double computeDailyVolume(long time) {
    double angle = 2 * Math.PI * (double) (time % DAY - 3 * HOUR) / DAY;
    return PAYMENTS_PER_DAY
        * (hasEffect(Effect.DAILY_CYCLE) ? 1 - 0.8 * StrictMath.cos(angle) : 1)
        * (hasEffect(Effect.WEEKLY_CYCLE) && getWeekday(time) >= 5 ? 0.5 : 1)
        * (hasEffect(Effect.PEAK_WEEK) && isWithin(time, 18, 25) ? 3 : 1)
        / (1 - getMerchantShare(time));
  }

  private List<Delivery> drawReversals(int sequence, double probability) {
    if (!hasEffect(Effect.REVERSALS) || drawUniform(sequence, 12) >= probability / 12) {
      return List.of();
    }
    SplittableRandom random = new SplittableRandom(hashDraw(sequence, 6));
    Delivery report = drawReport(sequence, CHARGEBACK, random);
    long reversalTime = report.event().labelTime() + random.nextLong(2 * DAY, 10 * DAY);
    return List.of(report, createDelivery(CHARGEBACK, reversalTime, LabelValue.LEGIT));
  }

  private List<Delivery> applyFaults(int sequence, List<Delivery> reports) {
    if (hasEffect(Effect.FALSE_DECLINES)
        && eventTimes[sequence] >= toTime(CHANGE_DAY)
        && drawUniform(sequence, 7) < 0.6) {
      Delivery falseDecline = createDelivery(CUSTOMER, eventTimes[sequence], LabelValue.DECLINED);
      return Stream.concat(Stream.of(falseDecline), reports.stream()).toList();
    }
    if (hasEffect(Effect.ISSUER_FLOODS)
        && isWithin(eventTimes[sequence], CHANGE_DAY, CHANGE_DAY + 3)
        && drawUniform(sequence, 7) < 0.1) {
      Delivery falseReport =
          createDelivery(ISSUER, eventTimes[sequence] + 7 * HOUR, LabelValue.FRAUD);
      return Stream.concat(Stream.of(falseReport), reports.stream()).toList();
    }
    int losingSource =
        hasEffect(Effect.ISSUER_LOSES_HALF)
            ? ISSUER
            : hasEffect(Effect.CUSTOMER_LOSES_HALF) ? CUSTOMER : -1;
    return reports.isEmpty() || drawUniform(sequence, 7) < 0.5
        ? reports
        : reports.stream()
            .filter(
                report ->
                    report.event().sourceIndex() != losingSource
                        || report.event().labelTime() < toTime(CHANGE_DAY))
            .toList();
  }

  private List<Delivery> drawReports(int sequence) {
    SplittableRandom random = new SplittableRandom(hashDraw(sequence, 6));
    double uniform = random.nextDouble();
    int source = uniform < 0.3 ? CUSTOMER : uniform < 0.75 ? ISSUER : CHARGEBACK;
    if (hasEffect(Effect.FAST_ISSUER) || hasEffect(Effect.ONE_SOURCE)) {
      source = ISSUER;
    } else if ((isLargeMerchant(sequence) && !hasEffect(Effect.FULL_COVERAGE))
        || (hasEffect(Effect.DECLINES) && isRiskiestCountry(sequence))) {
      source = CUSTOMER;
    }
    Delivery report = drawReport(sequence, source, random);
    return hasEffect(Effect.REPEATED_REPORTS) && source != CHARGEBACK && random.nextDouble() < 0.8
        ? List.of(report, drawReport(sequence, CHARGEBACK, random))
        : List.of(report);
  }

  private Delivery drawReport(int sequence, int source, SplittableRandom random) {
    double normal = random.nextGaussian();
    double hours =
        switch (source) {
          case CUSTOMER -> 4 * StrictMath.exp(1.8 * normal);
          case ISSUER -> (hasEffect(Effect.FAST_ISSUER) ? 2 : 120) * StrictMath.exp(normal);
          default -> 72 + 576 * StrictMath.exp(0.5 * normal);
        };
    if (source == ISSUER && eventTimes[sequence] >= toTime(CHANGE_DAY)) {
      hours =
          hasEffect(Effect.ISSUER_SLOWER)
              ? hours + 7 * 24
              : hasEffect(Effect.ISSUER_FASTER) ? hours / 4 : hours;
    }
    long maxDelay = (hasEffect(Effect.SHORT_RETENTION) ? 6 : 52) * DAY;
    long time = eventTimes[sequence] + Math.min(maxDelay, (long) (hours * HOUR));
    if (source == ISSUER && hasEffect(Effect.BATCHES) && random.nextDouble() < 0.9) {
      time += Math.floorMod(-(time / DAY), 3) * DAY;
    }
    if (source == ISSUER
        && hasEffect(Effect.BACKLOG)
        && isWithin(time, CHANGE_DAY, CHANGE_DAY + 3)
        && random.nextDouble() < 0.9) {
      time = toTime(CHANGE_DAY + 3) + random.nextLong(2 * DAY);
    }
    if (source != CUSTOMER
        && hasEffect(Effect.PARTIAL_WEEKENDS)
        && getWeekday(time) >= 5
        && random.nextDouble() < 0.7) {
      time += (7 - getWeekday(time)) * DAY;
    }
    while (source != CUSTOMER && isOutsideWorkingHours(time)) {
      time = ((time - 8 * HOUR) / DAY + 1) * DAY + 8 * HOUR + random.nextLong(10 * HOUR);
    }
    if (source == ISSUER && hasEffect(Effect.WEEKLY_FILE)) {
      time = (time / DAY + 7 - getWeekday(time)) * DAY;
    }
    return createDelivery(source, time, LabelValue.FRAUD);
  }

  private Delivery createDelivery(int source, long labelTime, LabelValue value) {
    return new Delivery(
        new LabelEvent("", labelTime, 0, value, source, 0),
        isPostponed(source, labelTime) ? toTime(7) : labelTime);
  }

  private boolean isOutsideWorkingHours(long time) {
    return (hasEffect(Effect.HOLIDAY) && isWithin(time, HOLIDAY_START_DAY, HOLIDAY_END_DAY))
        || (hasEffect(Effect.WORKING_DAYS)
            && (getWeekday(time) >= 5 || time % DAY < 8 * HOUR || time % DAY >= 18 * HOUR));
  }

  private boolean isPostponed(int source, long time) {
    return hasEffect(Effect.LATE_SOURCE) && source == ISSUER && isWithin(time, 0, 7);
  }

  private boolean isDeviceAdded(long time) {
    return !hasEffect(Effect.FEATURE_ADDED) || time >= toTime(12);
  }

  private boolean isDeviceRetired(long time) {
    return hasEffect(Effect.FEATURE_RETIRED) && time >= toTime(16);
  }

  private double getMerchantShare(long time) {
    return hasEffect(time < toTime(14) ? Effect.MERCHANT_LEAVES : Effect.MERCHANT_JOINS) ? 0.15 : 0;
  }

  private boolean isLargeMerchant(int sequence) {
    return drawUniform(sequence, 4) < getMerchantShare(eventTimes[sequence]);
  }

  private boolean isSaleMerchant(int sequence) {
    return hasEffect(Effect.MERCHANT_SALE)
        && drawUniform(sequence, 13) < (isWithin(eventTimes[sequence], 14, 15) ? 0.08 : 0.015);
  }

  private boolean isEarlyAttack(int sequence) {
    return hasEffect(Effect.EARLY_ATTACK)
        && isWithin(eventTimes[sequence], 1, 12)
        && drawUniform(sequence, 14) < 0.08;
  }

  private boolean isRiskiestCountry(int sequence) {
    return getCountry(sequence) == COUNTRY_RISKS.length - 1;
  }

  private int getMerchantIndex(int sequence) {
    return (int) (300 * drawUniform(sequence, 0));
  }

  /** Returns the age of the attack on the payment's merchant, or a negative number without one. */
  private long countMerchantAttackDays(int sequence) {
    long dayCount = eventTimes[sequence] / DAY + 45 - 5L * getMerchantIndex(sequence);
    return hasEffect(Effect.COMPROMISED_MERCHANTS) && dayCount < 45 ? dayCount : -1;
  }

  private int getDevice(int sequence) {
    return (int) ((hasEffect(Effect.COMPROMISED_DEVICES) ? 2000 : 10) * drawUniform(sequence, 3));
  }

  private boolean isCompromised(int sequence) {
    int device = getDevice(sequence);
    int period = (int) (eventTimes[sequence] / DAY + device) / 14;
    return drawUniform(2000 * period + device, 9) < 0.015;
  }

  private int getCountry(int sequence) {
    int country = 0;
    while (drawUniform(sequence, 2) >= CUMULATIVE_COUNTRY_SHARES[country]) {
      country++;
    }
    return country;
  }

  private static boolean isWithin(long time, int fromDay, int toDay) {
    return time >= toTime(fromDay) && time < toTime(toDay);
  }

  /** Returns 0 for Monday. */
  private static long getWeekday(long time) {
    return (time / DAY + 3) % 7;
  }

  private long hashDraw(int sequence, int index) {
    return HashCommon.murmurHash3(~((seed << 40) + 16L * sequence + index));
  }

  private double drawUniform(int sequence, int index) {
    return (hashDraw(sequence, index) >>> 11) * 0x1p-53;
  }
}
