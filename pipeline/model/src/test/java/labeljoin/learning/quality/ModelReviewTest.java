package labeljoin.learning.quality;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
            null,
            List.of(new ThresholdFigures(0.5, 0.01f, 0.5, null, createEstimate(recall), null)),
            List.of());

    List<String> objections =
        ModelReview.listObjections(
            new Figures(1000, unmeasuredShare, 10, 0, null, List.of(served, candidate)));

    assertThat(String.join(" ", objections.stream().map(text -> text.split(":", 2)[0]).toList()))
        .isEqualTo(expectedCauses);
  }

  private static @Nullable Estimate createEstimate(@Nullable Double value) {
    return value == null
        ? null
        : new Estimate(value, value - Math.abs(value) / 5, value + Math.abs(value) / 5);
  }
}
