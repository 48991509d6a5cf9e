package labeljoin.learning.quality;

import static labeljoin.learning.quality.SimulatedCohort.DAY_MILLIS;
import static labeljoin.learning.quality.SimulatedCohort.WINDOW_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.config.DelayPrior;
import labeljoin.core.record.Decisions;
import labeljoin.learning.quality.QualityReport.Figures;
import labeljoin.learning.quality.QualityReport.ModelFigures;
import labeljoin.learning.quality.QualityReport.ThresholdFigures;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModelReviewTest {
  /** The served scores have an average precision of 0.4. Each interval is its estimate ± 20%. */
  @ParameterizedTest
  @CsvSource({
    ",     ,     ,      0,   ''",
    "1,    0.9,  0.1,   0,   ''",
    "0.18, 0.35, -0.24, 0,   ''",
    "6,    0.1,  ,      0.4, ''",
    "0.15, 0.9,  0.1,   0,   level",
    "7,    0.9,  0.1,   0,   level",
    "1,    0.3,  ,      0,   ranking",
    "1,    0.9,  -0.3,  0,   ranking",
    "0.01, 0.1,  -0.39, 0,   level ranking ranking"
  })
  void objectsOnlyToAWholeIntervalBeyondItsLimit(
      @Nullable Double level,
      @Nullable Double recall,
      @Nullable Double gain,
      double unmeasuredShare,
      String expectedCauses) {
    ModelFigures served =
        new ModelFigures(
            "served", 0.01, createEstimate(0.4), null, null, null, null, List.of(), List.of());
    ModelFigures candidate =
        new ModelFigures(
            "candidate",
            0.01,
            null,
            null,
            createEstimate(level),
            createEstimate(gain),
            createEstimate(gain),
            List.of(new ThresholdFigures(0.5, 0.01f, 0.5, null, createEstimate(recall), null)),
            List.of());

    List<String> objections =
        ModelReview.listObjections(
            new Figures(1000, unmeasuredShare, 10, 0, null, List.of(served, candidate)));

    assertThat(String.join(" ", objections.stream().map(text -> text.split(":", 2)[0]).toList()))
        .isEqualTo(expectedCauses);
  }

  /** Of 20,000 payments in four days, two have been reported, since chargebacks take weeks. */
  @ParameterizedTest
  @CsvSource({"0.02, 0", "0.3, 1"})
  void aYoungClusterWithSlowLabelsObjectsOnlyToAnImplausibleLevel(float score, int expectedCount) {
    List<Payment> payments = new ArrayList<>();
    for (int index = 1; index <= 20_000; index++) {
      long[] changeAges = index > 19_998 ? new long[] {3 * DAY_MILLIS} : new long[0];
      float[] scores = {0.005f, score};
      payments.add(
          new Payment(
              index * DAY_MILLIS / 5000,
              1,
              Decisions.NONE,
              false,
              changeAges,
              scores,
              new short[0],
              0,
              null));
    }
    QualityReport report =
        QualityEstimator.estimateQuality(
            new QualitySample(
                payments, List.of(), WINDOW_MILLIS, 0, DelayPrior.CARD_PAYMENTS, List.of()),
            new QualityEstimator.Options(
                List.of("served", "new"), List.of(ModelReview.DECLINE_RATE), false, false));

    assertThat(report.total().models().getLast().observedOverExpected().high()).isLessThan(0.2);
    assertThat(ModelReview.listObjections(report.total())).hasSize(expectedCount);
  }

  private static @Nullable Estimate createEstimate(@Nullable Double value) {
    return value == null
        ? null
        : new Estimate(value, value - Math.abs(value) / 5, value + Math.abs(value) / 5);
  }
}
