package labeljoin.learning.learner;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import labeljoin.core.model.Model;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ThresholdFitTest {
  private static final Schema SCHEMA = new Schema(List.of());
  private static final int PAYMENT_COUNT = 20_000;

  /** Its scores are uniform, from a merchant feature. */
  private static final Model MODEL =
      new Model() {
        @Override
        public void deriveFeatures(PredictionRecord record) {
          Arrays.fill(
              record.derivedFeatures, Float.parseFloat(record.getMerchantId()) / PAYMENT_COUNT);
        }

        @Override
        public float score(PredictionRecord record) {
          return Float.isNaN(record.derivedFeatures[0]) ? 0.01f : record.derivedFeatures[0];
        }
      };

  @Test
  void derivesTheMerchantFeaturesThatImportedHistoryLacks() {
    assertThat(fitPayments(Policy.NO_THRESHOLD).getThreshold().score()).isBetween(0.799f, 0.801f);
  }

  @Test
  void revisesOnlyAThresholdThatIsClearlyOff() {
    assertThat(fitPayments(0.795f).reviseThreshold().score()).isEqualTo(0.795f);
    assertThat(fitPayments(0.79f).reviseThreshold().score()).isBetween(0.799f, 0.801f);
  }

  @Test
  @ExpectedToFail(
      value = "policy-1b: one threshold cannot divide the payments that have one score",
      withExceptions = AssertionError.class)
  void aModelWithFourScoresDeclinesTheRate() {
    ThresholdFit fit =
        new ThresholdFit(new Policy(Policy.NO_THRESHOLD, 0.05, 0, null), MODEL, SCHEMA);
    PredictionRecord record = new PredictionRecord(SCHEMA);
    float[] scores = new float[PAYMENT_COUNT];
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      scores[index] = index < 360 ? 0.9f : 0.1f * (1 + index % 3);
      Arrays.fill(record.derivedFeatures, scores[index]);
      fit.addPayment(record.encode(), 1);
    }
    fit.finishDay();

    assertThat(
            IntStream.range(0, PAYMENT_COUNT)
                .filter(index -> fit.getThreshold().isReachedBy(scores[index]))
                .count())
        .isBetween(750L, 1250L);
  }

  /** The score is the feature {@code risk}, or 0 without it. */
  @ParameterizedTest
  @CsvSource({"1, 0.1, 1", "2, 0.03, 1", "3, 0.5, 0.5", "4, 1, 0.2"})
  void fitsOnlyThePaymentsSinceANewFeature(long seed, double laterShare, double presentShare) {
    assertThat(measureRateWithNewFeature(seed, laterShare, presentShare)).isBetween(0.01, 0.03);
  }

  @Test
  @ExpectedToFail(
      value = "skew-6b: five payments with a new feature cannot contradict a threshold",
      withExceptions = AssertionError.class)
  void keepsTheRateIfFivePaymentsHaveANewFeature() {
    assertThat(measureRateWithNewFeature(1, 5.0 / PAYMENT_COUNT, 1)).isBetween(0.01, 0.03);
  }

  @Test
  void ignoresRiskyPaymentsWithAFeatureThatTheModelDoesNotRead() {
    Schema schema = new Schema(List.of(new Schema.Feature("note", FeatureType.FLOAT32, false)));
    ThresholdFit fit =
        new ThresholdFit(new Policy(Policy.NO_THRESHOLD, 0.02, 0, null), MODEL, schema);
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      PredictionRecord record = new PredictionRecord(schema);
      record.eventTime = index;
      Arrays.fill(record.derivedFeatures, (float) index / PAYMENT_COUNT);
      if (index >= PAYMENT_COUNT - 20) {
        record.setFloat32(0, 1);
      }
      fit.addPayment(record.encode(), 1);
    }
    fit.finishDay();

    assertThat(fit.getThreshold().score()).isBetween(0.979f, 0.981f);
  }

  private static double measureRateWithNewFeature(
      long seed, double laterShare, double presentShare) {
    Schema schema = new Schema(List.of(new Schema.Feature("risk", FeatureType.FLOAT32, false)));
    Model model =
        new Model() {
          @Override
          public int[] listImportedFeatures() {
            return new int[] {0};
          }

          @Override
          public void deriveFeatures(PredictionRecord record) {}

          @Override
          public float score(PredictionRecord record) {
            return record.isPresent(0) ? (float) record.getNumber(0) : 0;
          }
        };
    ThresholdFit fit =
        new ThresholdFit(new Policy(Policy.NO_THRESHOLD, 0.02, 0, null), model, schema);
    SplittableRandom random = new SplittableRandom(seed);
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      PredictionRecord record = new PredictionRecord(schema);
      record.eventTime = index;
      if (index >= (1 - laterShare) * PAYMENT_COUNT && random.nextDouble() < presentShare) {
        record.setFloat32(0, random.nextFloat());
      }
      fit.addPayment(record.encode(), 1);
    }
    fit.finishDay();

    return presentShare * (1 - fit.getThreshold().score());
  }

  private static ThresholdFit fitPayments(float currentThreshold) {
    ThresholdFit fit = new ThresholdFit(new Policy(currentThreshold, 0.2, 0, null), MODEL, SCHEMA);
    PredictionRecord record = new PredictionRecord(SCHEMA);
    Arrays.fill(record.derivedFeatures, Float.NaN);
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      record.setMerchantId(Integer.toString(index));
      fit.addPayment(record.encode(), 1);
    }
    assertThat(fit.finishDay()).isFalse();
    assertThat(List.of(fit.finishRevisionDay(), fit.finishRevisionDay(), fit.finishRevisionDay()))
        .containsExactly(true, true, false);
    return fit;
  }
}
