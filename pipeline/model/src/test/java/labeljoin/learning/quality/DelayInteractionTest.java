package labeljoin.learning.quality;

import static labeljoin.learning.quality.SimulatedCohort.DAY_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.record.Decisions;
import org.junit.jupiter.api.Test;

/**
 * Half of the payments are of a kind whose fraud is reported late. The model declines exactly that
 * half, and both have one fraud rate, so its recall is 0.5.
 */
class DelayInteractionTest {
  private static final int DAILY_COUNT = 500;
  private static final double FRAUD_RATE = 0.3;
  private static final int PERIOD_DAY_COUNT = 14;

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void theRecallIncludesLateFraudThatOneFeaturePredicts() {
    assertThat(estimateRecall(false)).isCloseTo(0.5, within(0.06));
  }

  @Test
  void theRecallIncludesLateFraudThatOnlyAnInteractionPredicts() {
    assertThat(estimateRecall(true)).isCloseTo(0.5, within(0.06));
  }

  private double estimateRecall(boolean hasInteraction) {
    var sample =
        new QualitySample(
            drawPayments(1, PERIOD_DAY_COUNT, hasInteraction),
            drawPayments(PERIOD_DAY_COUNT, 100, hasInteraction),
            SimulatedCohort.WINDOW_MILLIS,
            0,
            DelayPrior.CARD_PAYMENTS,
            List.of());
    var options = new QualityEstimator.Options(List.of("served"), List.of(0.5), true, true);
    QualityReport report = QualityEstimator.estimateQuality(sample, options);
    return report.total().models().getFirst().thresholds().getFirst().recall().estimate();
  }

  private List<Payment> drawPayments(int minAgeDays, int maxAgeDays, boolean hasInteraction) {
    List<Payment> payments = new ArrayList<>();
    for (int index = 0; index < DAILY_COUNT * (maxAgeDays - minAgeDays); index++) {
      int first = random.nextInt(2);
      int second = random.nextInt(2);
      boolean isLate = (hasInteraction ? first ^ second : first) == 1;
      long age = random.nextLong(minAgeDays * DAY_MILLIS, maxAgeDays * DAY_MILLIS);
      long delay = (long) ((isLate ? 12 : 1) * DAY_MILLIS * random.nextExponential());
      boolean isReported = random.nextDouble() < FRAUD_RATE && delay <= age;
      payments.add(
          new Payment(
              age,
              1,
              Decisions.NONE,
              false,
              isReported ? new long[] {delay} : new long[0],
              new float[] {(isLate ? 0.31f : 0.29f) + random.nextFloat(0.01f)},
              new short[] {Payment.encodeNumber(first), Payment.encodeNumber(second)},
              1,
              null));
    }
    return payments;
  }
}
