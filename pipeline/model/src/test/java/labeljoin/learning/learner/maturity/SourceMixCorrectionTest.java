package labeljoin.learning.learner.maturity;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import labeljoin.core.config.ConfigParser;
import labeljoin.learning.learner.sample.SampledRow;
import labeljoin.learning.learner.sample.TrainingSample;
import labeljoin.learning.learner.tree.Column;
import labeljoin.learning.model.Input;
import org.junit.jupiter.api.Test;

class SourceMixCorrectionTest {
  private static final double USUAL_EXPOSURE = 0.5;

  @Test
  void raisesTheExposureOfASegmentThatOnlyTheFastestSourceReports() {
    assertThat(computeExposure(400, 0, 0, 0)).isBetween(0.7, 1.0);
  }

  @Test
  void keepsTheExposureIfASlowSourceReportsTheSegmentSooner() {
    assertThat(computeExposure(120, 80, 40, 0)).isEqualTo(USUAL_EXPOSURE);
    assertThat(computeExposure(120, 180, 1, 0)).isEqualTo(USUAL_EXPOSURE);
  }

  @Test
  void keepsTheExposureOfASegmentWithItsOwnSource() {
    assertThat(computeExposure(0, 0, 0, 200)).isEqualTo(USUAL_EXPOSURE);
  }

  /** Returns the exposure of a new segment with these frauds, by source, in its first window. */
  private static double computeExposure(int... fraudCounts) {
    List<SampledRow> rows = new ArrayList<>();
    addRows(rows, 0b11, 120, 180, 100, 0);
    addRows(rows, 0b1, 120, 80, 1, 0);
    int firstSegmentRow = rows.size();
    addRows(rows, 0b1, fraudCounts);
    byte[] bins = new byte[rows.size()];
    Arrays.fill(bins, firstSegmentRow, bins.length, (byte) 1);
    double[] exposures =
        rows.stream().mapToDouble(row -> row.getStage() == 0 ? USUAL_EXPOSURE : 1).toArray();
    var sample =
        new TrainingSample(
            ConfigParser.parse(
                "{features: [{name: amount, type: float32}], label_sources: [{name: issuer}], windows: [7d, 60d]}"),
            TrainingSample.createState());
    new SourceMixCorrection(sample, rows, _ -> 1, _ -> 1)
        .correctExposures(
            List.of(new Column(new Input(Input.Kind.MERCHANT, 0, null), new long[3], true, bins)),
            exposures);
    return exposures[firstSegmentRow];
  }

  private static void addRows(List<SampledRow> rows, int emittedMask, int... fraudCounts) {
    int endRow = rows.size() + 2000;
    for (int source = 0; source < fraudCounts.length; source++) {
      for (int index = 0; index < fraudCounts[source]; index++) {
        rows.add(
            new SampledRow(
                0,
                0,
                new byte[0],
                0,
                emittedMask,
                emittedMask,
                0,
                0,
                0,
                1,
                1,
                source + 1,
                0,
                false));
      }
    }
    while (rows.size() < endRow) {
      rows.add(new SampledRow(0, 0, new byte[0], 0, emittedMask, 0, 0, 0, 0, 1, 1, 0, 0, false));
    }
  }
}
