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
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class ThresholdFitTest {
  private static final Schema SCHEMA = new Schema(List.of());
  private static final int PAYMENT_COUNT = 20_000;
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final Policy RATE_POLICY = new Policy(Policy.NO_THRESHOLD, 0.02, 0, null);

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

  @ParameterizedTest
  @ValueSource(ints = {1, 5, 40, 450})
  void namesANewFeatureThatTooFewPaymentsHave(int paymentCount) {
    assertThat(fitNewFeature(1, (double) paymentCount / PAYMENT_COUNT, 1).describeUnfittedFeature())
        .hasValueSatisfying(reason -> assertThat(reason).contains("feature risk", "about 500"));
  }

  @Test
  @ExpectedToFail(
      value = "skew-6b: five payments with a new feature cannot contradict a threshold",
      withExceptions = AssertionError.class)
  void keepsTheRateIfFivePaymentsHaveANewFeature() {
    assertThat(measureRateWithNewFeature(1, 5.0 / PAYMENT_COUNT, 1)).isBetween(0.01, 0.03);
  }

  /** The feature is absent, or enough payments have followed its start. */
  @ParameterizedTest
  @ValueSource(doubles = {0, 0.03, 0.5, 1})
  void namesNoOtherFeature(double laterShare) {
    assertThat(fitNewFeature(1, laterShare, 1).describeUnfittedFeature()).isEmpty();
  }

  /**
   * A third of the payments are a safe batch from 02:00 to 02:30, which alone has the feature. The
   * fit ends during a batch, or after it.
   */
  @ParameterizedTest
  @CsvSource({"1, 121", "1, 149", "1, 180", "1, 600", "7, 130", "30, 600"})
  void aBatchThatAloneHasAFeatureIsPartOfItsDay(int periodDayCount, int endMinute) {
    Schema schema = createSchema("risk", "installment");
    ThresholdFit fit = new ThresholdFit(RATE_POLICY, createImportedModel(0, 1), schema);
    SplittableRandom random = new SplittableRandom(endMinute);
    long endTime = 210 * DAY + endMinute * 60_000L;
    int batchCount = 0;
    do {
      for (int index = 0; index < PAYMENT_COUNT * 3 / 2; index++) {
        boolean isBatch = index >= PAYMENT_COUNT;
        long timeOfDay = isBatch ? 2 * HOUR + random.nextLong(HOUR / 2) : random.nextLong(DAY);
        PredictionRecord record = new PredictionRecord(schema);
        record.eventTime =
            endTime - fit.getDayIndex() * DAY - Math.floorMod(endTime - timeOfDay, DAY);
        record.setFloat32(0, isBatch ? 0 : random.nextFloat());
        if (isBatch) {
          record.setFloat32(1, 1);
        }
        if (!isBatch || record.eventTime / DAY % periodDayCount == 0) {
          batchCount += isBatch && fit.getDayIndex() == 0 ? 1 : 0;
          fit.addPayment(record.encode(), 1);
        }
      }
    } while (fit.finishDay());

    assertThat(fit.describeUnfittedFeature()).isEmpty();
    assertThat((1.0 - fit.getThreshold().score()) * PAYMENT_COUNT / (PAYMENT_COUNT + batchCount))
        .isBetween(0.015, 0.025);
  }

  /** The history ends at midnight, and its last three hours of each day have twice the scores. */
  @ParameterizedTest
  @CsvSource({"0, 0", "21, 0", "21, 30", "45, 0", "69, 30"})
  void fitsWholeDaysAfterAGapInTheTraffic(int gapHourCount, int laterPaymentCount) {
    Schema schema = createSchema("risk");
    ThresholdFit fit = new ThresholdFit(RATE_POLICY, createImportedModel(0), schema);
    SplittableRandom random = new SplittableRandom(gapHourCount);
    long historyEndTime = 100 * DAY;
    long endTime = historyEndTime + gapHourCount * HOUR;
    do {
      for (int index = 0; index < PAYMENT_COUNT; index++) {
        PredictionRecord record = new PredictionRecord(schema);
        record.eventTime = endTime - fit.getDayIndex() * DAY - 1 - index * DAY / PAYMENT_COUNT;
        record.setFloat32(0, random.nextFloat(record.eventTime % DAY >= 21 * HOUR ? 1 : 0.5f));
        if (record.eventTime < historyEndTime
            || (fit.getDayIndex() == 0 && index < laterPaymentCount)) {
          fit.addPayment(record.encode(), 1);
        }
      }
    } while (fit.finishDay());

    assertThat((1.0 - fit.getThreshold().score()) / 8).isBetween(0.018, 0.022);
  }

  @Test
  void readsNoFurtherDayForPrecisionBeyondMaxRowCount() {
    Policy policy = new Policy(Policy.NO_THRESHOLD, 0.002, 0, null);
    ThresholdFit fit = new ThresholdFit(policy, MODEL, SCHEMA);
    addUniformDay(fit);
    assertThat(fit.finishDay(PAYMENT_COUNT + 1)).isTrue();
    addUniformDay(fit);
    assertThat(fit.finishDay(PAYMENT_COUNT + 1)).isFalse();
    assertThat(fit.getThreshold().score()).isBetween(0.9975f, 0.9985f);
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

  private static Schema createSchema(String... names) {
    return new Schema(
        Arrays.stream(names)
            .map(name -> new Schema.Feature(name, FeatureType.FLOAT32, false))
            .toList());
  }

  /** Its score is the first feature, or 0 without it. */
  private static Model createImportedModel(int... featureIndexes) {
    return new Model() {
      @Override
      public int[] listImportedFeatures() {
        return featureIndexes;
      }

      @Override
      public void deriveFeatures(PredictionRecord record) {}

      @Override
      public float score(PredictionRecord record) {
        return record.isPresent(0) ? (float) record.getNumber(0) : 0;
      }
    };
  }

  private static double measureRateWithNewFeature(
      long seed, double laterShare, double presentShare) {
    return presentShare
        * (1 - fitNewFeature(seed, laterShare, presentShare).getThreshold().score());
  }

  private static ThresholdFit fitNewFeature(long seed, double laterShare, double presentShare) {
    Schema schema = createSchema("risk");
    ThresholdFit fit = new ThresholdFit(RATE_POLICY, createImportedModel(0), schema);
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
    return fit;
  }

  private static ThresholdFit fitPayments(float currentThreshold) {
    ThresholdFit fit = new ThresholdFit(new Policy(currentThreshold, 0.2, 0, null), MODEL, SCHEMA);
    addUniformDay(fit);
    assertThat(fit.finishDay()).isFalse();
    assertThat(List.of(fit.finishRevisionDay(), fit.finishRevisionDay(), fit.finishRevisionDay()))
        .containsExactly(true, true, false);
    return fit;
  }

  private static void addUniformDay(ThresholdFit fit) {
    PredictionRecord record = new PredictionRecord(SCHEMA);
    Arrays.fill(record.derivedFeatures, Float.NaN);
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      record.eventTime = index * DAY / PAYMENT_COUNT;
      record.setMerchantId(Integer.toString(index));
      fit.addPayment(record.encode(), 1);
    }
  }
}
