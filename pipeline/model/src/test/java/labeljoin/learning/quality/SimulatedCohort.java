package labeljoin.learning.quality;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.record.Decisions;

/**
 * Payments whose final labels are known. The served model reads one feature. The challenger also
 * reads a second, whose fraud is mostly reported by chargeback, after weeks.
 */
final class SimulatedCohort {
  static final long DAY_MILLIS = 86_400_000;
  static final long WINDOW_MILLIS = 60 * DAY_MILLIS;
  static final List<Double> DECLINE_RATES = List.of(0.005, 0.02, 0.1);
  static final QualityEstimator.Options OPTIONS =
      new QualityEstimator.Options(List.of("served", "challenger"), DECLINE_RATES, true, true);

  private static final double DECLINE_THRESHOLD = 0.2;
  private static final double REVERSAL_SHARE = 0.1;
  private static final int FEATURE_COUNT = 20;
  private static final long[] NO_AGES = {};

  /**
   * The traffic. Ages are in days.
   *
   * @param exploredShare 1 if nothing is declined, and 0 for declines without a policy
   * @param sampleWeight of the payments without a fraud label
   * @param memorizedLogit what the challenger, which was trained at the period's start, adds for a
   *     fraud that had been reported by then
   */
  record Scenario(
      String name,
      int dailyCount,
      int minAge,
      int maxAge,
      int historyAge,
      double exploredShare,
      int sampleWeight,
      double memorizedLogit) {
    Scenario(
        String name,
        int dailyCount,
        int minAge,
        int maxAge,
        int historyAge,
        double exploredShare,
        int sampleWeight) {
      this(name, dailyCount, minAge, maxAge, historyAge, exploredShare, sampleWeight, 0);
    }
  }

  /** A measured payment of the period, with the label that it would get if it were approved. */
  record Truth(float[] scores, boolean fraud, double amount, String segment) {}

  final List<Truth> truths = new ArrayList<>();
  final QualitySample sample;
  private final Scenario scenario;
  private final SplittableRandom random;

  SimulatedCohort(Scenario scenario, long seed) {
    this.scenario = scenario;
    random = new SplittableRandom(seed);
    sample =
        new QualitySample(
            drawPayments(scenario.minAge, scenario.maxAge, true),
            drawPayments(scenario.maxAge, scenario.historyAge, false),
            WINDOW_MILLIS,
            0,
            DelayPrior.CARD_PAYMENTS,
            List.of(3));
  }

  static double computeLogLoss(List<Truth> truths, int model) {
    return truths.stream()
        .mapToDouble(t -> -Math.log(t.fraud ? t.scores[model] : 1.0 - t.scores[model]))
        .average()
        .orElseThrow();
  }

  static double computeAveragePrecision(List<Truth> truths, int model) {
    // The bits of a positive float have its order. The lowest bit of a key is the label.
    long[] keys =
        truths.stream()
            .mapToLong(t -> (long) -Float.floatToIntBits(t.scores[model]) << 1 | (t.fraud ? 1 : 0))
            .toArray();
    Arrays.sort(keys);
    double sum = 0;
    long fraudCount = 0;
    long tiedFraudCount = 0;
    for (int count = 1; count <= keys.length; count++) {
      tiedFraudCount += keys[count - 1] & 1;
      if (count == keys.length || keys[count] >> 1 != keys[count - 1] >> 1) {
        fraudCount += tiedFraudCount;
        sum += (double) tiedFraudCount * fraudCount / count;
        tiedFraudCount = 0;
      }
    }
    return sum / fraudCount;
  }

  private List<Payment> drawPayments(int minAge, int maxAge, boolean inPeriod) {
    List<Payment> payments = new ArrayList<>();
    for (int index = 0; index < scenario.dailyCount * (maxAge - minAge); index++) {
      double first = random.nextGaussian();
      double second = random.nextGaussian();
      boolean fraudReported =
          random.nextDouble() < toProbability(-4.6 + 1.3 * first + 0.7 * second);
      int weight = inPeriod ? scenario.sampleWeight : 50;
      if (!inPeriod && !fraudReported && index % weight != 0) {
        continue;
      }
      String segment = random.nextDouble() < 0.25 ? "slow" : "usual";
      long[] changeAges = fraudReported ? drawChangeAges(first, second, segment) : NO_AGES;
      double challengerLogit = -4.66 + 1.3 * first + 0.6 * second;
      float[] scores = {
        (float) toProbability(-4.47 + 1.27 * first), (float) toProbability(challengerLogit)
      };
      double amount = Math.exp(3.5 + 0.3 * second + 0.8 * random.nextGaussian());
      double probability = scores[0] >= DECLINE_THRESHOLD ? scenario.exploredShare : 1;
      boolean approved = random.nextDouble() < probability;
      if (inPeriod && probability > 0) {
        truths.add(new Truth(scores, changeAges.length == 1, amount, segment));
      }
      long age = random.nextLong(minAge * DAY_MILLIS, maxAge * DAY_MILLIS);
      boolean flagged = approved && changeAges.length > 0 && changeAges[0] <= age;
      if (flagged && age - changeAges[0] > scenario.maxAge * DAY_MILLIS) {
        scores[1] = (float) toProbability(challengerLogit + scenario.memorizedLogit);
      }
      if (flagged || (inPeriod ? random.nextInt(weight) : index % weight) == 0) {
        payments.add(
            new Payment(
                age,
                flagged ? 1 : weight,
                scenario.exploredShare % 1 == 0
                    ? Decisions.NONE
                    : Decisions.pack(approved, (float) probability),
                !approved,
                flagged ? changeAges : NO_AGES,
                scores,
                encodeFeatures(first, second, amount, segment),
                amount,
                segment));
      }
    }
    return payments;
  }

  /** Further features are noise, from a generator that the labels do not share. */
  private static short[] encodeFeatures(
      double first, double second, double amount, String segment) {
    SplittableRandom noise = new SplittableRandom(Double.doubleToLongBits(first));
    short[] codes = new short[FEATURE_COUNT];
    for (int index = 0; index < codes.length; index++) {
      codes[index] = Payment.encodeNumber(noise.nextDouble());
    }
    codes[0] = Payment.encodeNumber(first);
    codes[1] = Payment.encodeNumber(second);
    codes[2] = Payment.encodeNumber(amount);
    codes[3] = Payment.encodeString(segment);
    return codes;
  }

  private long[] drawChangeAges(double first, double second, String segment) {
    double slowLogit = -1.1 + 1.2 * second - 0.5 * first + (segment.equals("slow") ? 1.2 : 0);
    double days =
        random.nextDouble() < toProbability(slowLogit)
            ? 25 * Math.exp(0.5 * random.nextGaussian())
            : (random.nextDouble() < 0.57 ? 4 : 0.3) * Math.exp(random.nextGaussian());
    long age = (long) (days * DAY_MILLIS);
    if (age > WINDOW_MILLIS) {
      return NO_AGES;
    }
    return random.nextDouble() < REVERSAL_SHARE
        ? new long[] {age, age + random.nextLong(DAY_MILLIS, 20 * DAY_MILLIS)}
        : new long[] {age};
  }

  static double toProbability(double logit) {
    return 1 / (1 + Math.exp(-logit));
  }
}
