package labeljoin.learning.quality;

import static labeljoin.learning.quality.SimulatedCohort.DAY_MILLIS;
import static labeljoin.learning.quality.SimulatedCohort.WINDOW_MILLIS;
import static labeljoin.learning.quality.SimulatedCohort.toProbability;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.record.Decisions;
import labeljoin.learning.quality.SimulatedCohort.Truth;

/**
 * Payments whose final labels are known, with a recent change of the traffic or of the served
 * model, and delays that depend on features or on the weekday. The challenger knows the true risk.
 */
final class ChangingCohort {
  /** The merchant that a change concerns. It has a fifth of the payments while it is active. */
  static final String MERCHANT = "merchant0";

  enum Change {
    NONE,
    /** It has three times the odds of fraud. */
    NEW_MERCHANT,
    /** The merchant's odds of fraud rise fivefold, and no feature shows it. */
    ATTACK,
    /** The earlier scores are the constant of version 0. */
    FIRST_MODEL,
    /** The earlier model reads only a weak feature. */
    BETTER_MODEL,
    /** The new model has the same distribution of scores, but a random ranking. */
    RANDOM_MODEL
  }

  enum Delays {
    CHARGEBACKS,
    /** A twentieth within hours, a third within days, and the rest as chargebacks. */
    THREE_SOURCES,
    ONE_WEEK,
    /** The share that is reported within hours rises with one feature. */
    QUICK_GRADUAL,
    /** Only the fraud of one feature's highest 0.5% is reported within hours. */
    QUICK_ABRUPT,
    /** The fraud of the highest risk, which four features predict, is reported within hours. */
    QUICK_RISK,
    /** That fraud is charged back, and the rest is reported within days. */
    SLOW_RISK,
    /** Only the product of two features' signs tells quick fraud from slow. */
    INTERACTION,
    /** Each merchant has its own share of quick fraud. */
    BY_MERCHANT,
    CLOSED_WEEKEND,
    WEEKLY_FILE
  }

  /**
   * The traffic. The period is the last {@code periodDays}.
   *
   * @param exploredShare of the 2% with the highest risk; 1 if nothing is declined
   */
  record Scenario(
      Change change, int changeDays, Delays delays, int periodDays, double exploredShare) {
    String getName() {
      return "%s %d %s %d %s".formatted(change, changeDays, delays, periodDays, exploredShare);
    }
  }

  static final List<Scenario> SCENARIOS =
      List.of(
          new Scenario(Change.NONE, 0, Delays.CHARGEBACKS, 30, 1),
          new Scenario(Change.NONE, 0, Delays.ONE_WEEK, 30, 1),
          new Scenario(Change.NEW_MERCHANT, 10, Delays.CHARGEBACKS, 30, 1),
          new Scenario(Change.NEW_MERCHANT, 5, Delays.CHARGEBACKS, 30, 1),
          new Scenario(Change.NEW_MERCHANT, 3, Delays.THREE_SOURCES, 30, 1),
          new Scenario(Change.NEW_MERCHANT, 4, Delays.QUICK_RISK, 30, 1),
          new Scenario(Change.ATTACK, 10, Delays.CHARGEBACKS, 30, 1),
          new Scenario(Change.ATTACK, 3, Delays.THREE_SOURCES, 30, 1),
          new Scenario(Change.FIRST_MODEL, 7, Delays.ONE_WEEK, 30, 1),
          new Scenario(Change.FIRST_MODEL, 10, Delays.CHARGEBACKS, 30, 1),
          new Scenario(Change.BETTER_MODEL, 5, Delays.CHARGEBACKS, 30, 1),
          new Scenario(Change.BETTER_MODEL, 3, Delays.THREE_SOURCES, 30, 1),
          new Scenario(Change.RANDOM_MODEL, 6, Delays.ONE_WEEK, 21, 1),
          new Scenario(Change.RANDOM_MODEL, 6, Delays.CHARGEBACKS, 21, 1),
          new Scenario(Change.NONE, 0, Delays.QUICK_GRADUAL, 21, 1),
          new Scenario(Change.NONE, 0, Delays.QUICK_ABRUPT, 21, 1),
          new Scenario(Change.NONE, 0, Delays.QUICK_RISK, 21, 1),
          new Scenario(Change.NONE, 0, Delays.QUICK_RISK, 21, 0.1),
          new Scenario(Change.NONE, 0, Delays.SLOW_RISK, 21, 1),
          new Scenario(Change.NONE, 0, Delays.SLOW_RISK, 5, 1),
          new Scenario(Change.NONE, 0, Delays.INTERACTION, 14, 1),
          new Scenario(Change.NONE, 0, Delays.BY_MERCHANT, 21, 1),
          new Scenario(Change.NONE, 0, Delays.CLOSED_WEEKEND, 7, 1),
          new Scenario(Change.NONE, 0, Delays.WEEKLY_FILE, 14, 1));

  private static final int DAILY_COUNT = 8000;
  private static final int HISTORY_DAYS = 90;
  private static final int NUMBER_COUNT = 8;
  private static final int MERCHANT_COUNT = 30;

  private static final List<String> MERCHANTS =
      IntStream.range(0, MERCHANT_COUNT).mapToObj(index -> "merchant" + index).toList();

  /** The sample weights of the payments without a fraud label. */
  private static final int PERIOD_WEIGHT = 4;

  private static final int EARLIER_WEIGHT = 50;

  /** The risk is standard normal, and 2% of the payments reach this. */
  private static final double HIGH_RISK = 2.05;

  final List<Truth> truths = new ArrayList<>();
  final QualitySample sample;
  private final Scenario scenario;
  private final SplittableRandom random;

  /** The time at which the ages end, in days from the start of a Monday. */
  private final double endDay;

  private final List<Payment> period = new ArrayList<>();
  private final List<Payment> earlier = new ArrayList<>();

  ChangingCohort(Scenario scenario, long seed) {
    this.scenario = scenario;
    random = new SplittableRandom(seed);
    endDay = 7 * HISTORY_DAYS + random.nextDouble(7);
    for (int index = 0; index < DAILY_COUNT * HISTORY_DAYS; index++) {
      drawPayment();
    }
    sample =
        new QualitySample(
            period, earlier, WINDOW_MILLIS, 0, DelayPrior.CARD_PAYMENTS, List.of(NUMBER_COUNT));
  }

  QualityEstimator.Options createOptions() {
    boolean hasSwitch =
        List.of(Change.FIRST_MODEL, Change.BETTER_MODEL, Change.RANDOM_MODEL)
            .contains(scenario.change);
    return new QualityEstimator.Options(
        SimulatedCohort.OPTIONS.modelNames(),
        SimulatedCohort.DECLINE_RATES,
        true,
        true,
        hasSwitch ? Map.of("served", List.of(scenario.changeDays * DAY_MILLIS)) : Map.of());
  }

  private void drawPayment() {
    double ageDays = random.nextDouble(HISTORY_DAYS);
    boolean isChanged = ageDays < scenario.changeDays;
    int merchant = random.nextInt(5) == 0 ? 0 : random.nextInt(1, MERCHANT_COUNT);
    if (merchant == 0 && scenario.change == Change.NEW_MERCHANT && !isChanged) {
      return;
    }
    double[] numbers = new double[NUMBER_COUNT];
    for (int index = 0; index < NUMBER_COUNT; index++) {
      numbers[index] = random.nextGaussian();
    }
    double risk = 0.7 * numbers[0] + 0.5 * numbers[1] + 0.4 * numbers[2] + 0.32 * numbers[3];
    double logit = -4.9 + 1.4 * risk + (hasQuickFraud(numbers) ? 1 : 0);
    boolean isFraud =
        random.nextDouble()
            < toProbability(logit + (merchant == 0 && isChanged ? getMerchantLogit() : 0));
    float[] scores = {
      (float) toProbability(computeServedLogit(numbers, isChanged)), (float) toProbability(logit)
    };
    double amount = Math.exp(3.5 + 0.8 * numbers[1]);
    boolean isInPeriod = ageDays < scenario.periodDays;
    if (isInPeriod) {
      truths.add(new Truth(scores, isFraud, amount, MERCHANTS.get(merchant)));
    }
    double probability = risk >= HIGH_RISK ? scenario.exploredShare : 1;
    boolean isApproved = random.nextDouble() < probability;
    double delayDays =
        isFraud && isApproved
            ? drawDelayDays(numbers, risk, merchant, endDay - ageDays)
            : Double.POSITIVE_INFINITY;
    boolean isReported = delayDays <= ageDays;
    int weight = isReported ? 1 : isInPeriod ? PERIOD_WEIGHT : EARLIER_WEIGHT;
    if (random.nextInt(weight) == 0) {
      (isInPeriod ? period : earlier)
          .add(
              new Payment(
                  (long) (ageDays * DAY_MILLIS),
                  weight,
                  scenario.exploredShare == 1
                      ? Decisions.NONE
                      : Decisions.pack(isApproved, (float) probability),
                  !isApproved,
                  isReported ? new long[] {(long) (delayDays * DAY_MILLIS)} : new long[0],
                  scores,
                  encodeFeatures(numbers, merchant),
                  amount,
                  MERCHANTS.get(merchant)));
    }
  }

  private boolean hasQuickFraud(double[] numbers) {
    return scenario.delays == Delays.QUICK_ABRUPT && numbers[0] > 2.58;
  }

  private double getMerchantLogit() {
    return switch (scenario.change) {
      case NEW_MERCHANT -> Math.log(3);
      case ATTACK -> Math.log(5);
      case NONE, FIRST_MODEL, BETTER_MODEL, RANDOM_MODEL -> 0;
    };
  }

  private double computeServedLogit(double[] numbers, boolean isChanged) {
    double logit = -4.5 + numbers[0];
    return switch (scenario.change) {
      case FIRST_MODEL -> isChanged ? logit : -5.3;
      case BETTER_MODEL -> isChanged ? logit : -4.1 + 0.45 * numbers[3];
      case RANDOM_MODEL -> isChanged ? -4.5 + numbers[7] : logit;
      case NONE, NEW_MERCHANT, ATTACK -> logit;
    };
  }

  private double drawDelayDays(double[] numbers, double risk, int merchant, double eventDay) {
    double hours = 0.1 * random.nextExponential();
    double days = Math.min(50, 2 * random.nextExponential());
    double chargeback =
        Math.min(58, 3 + 10 * (random.nextExponential() + random.nextExponential()));
    double uniform = random.nextDouble();
    return switch (scenario.delays) {
      case CHARGEBACKS -> chargeback;
      case THREE_SOURCES -> uniform < 0.05 ? hours : uniform < 0.4 ? 0.25 + 2 * days : chargeback;
      case ONE_WEEK -> 7;
      case QUICK_GRADUAL -> uniform < toProbability(2 * numbers[0] - 3) ? hours : chargeback;
      case QUICK_ABRUPT -> hasQuickFraud(numbers) ? hours : chargeback;
      case QUICK_RISK -> uniform < toProbability(4 * (risk - HIGH_RISK)) ? hours : chargeback;
      case SLOW_RISK -> uniform < toProbability(4 * (risk - HIGH_RISK)) ? chargeback : days;
      case INTERACTION -> (numbers[0] > 1) == (numbers[4] > 0) ? hours : chargeback;
      case BY_MERCHANT -> uniform < merchant * 7 % 10 / 10.0 ? days : chargeback;
      case CLOSED_WEEKEND ->
          (eventDay + days) % 7 < 5 ? days : findNextWeek(eventDay + days) - eventDay;
      case WEEKLY_FILE -> findNextWeek(eventDay + days) - eventDay;
    };
  }

  private static double findNextWeek(double day) {
    return 7 * Math.ceil(day / 7);
  }

  private static short[] encodeFeatures(double[] numbers, int merchant) {
    short[] codes = new short[NUMBER_COUNT + 1];
    for (int index = 0; index < NUMBER_COUNT; index++) {
      codes[index] = Payment.encodeNumber(numbers[index]);
    }
    codes[NUMBER_COUNT] = Payment.encodeString(MERCHANTS.get(merchant));
    return codes;
  }
}
