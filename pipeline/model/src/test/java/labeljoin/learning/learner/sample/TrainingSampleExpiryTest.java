package labeljoin.learning.learner.sample;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A row must stay in the sample for a while after it gets the longest window's example. */
class TrainingSampleExpiryTest {
  private static final long HOUR = 3_600_000;

  @ParameterizedTest
  @CsvSource({"7d, 252", "14d, 336"})
  void aRowExpiresAfterTheRetentionAndOneAndAHalfWindows(String retention, long maxAgeHours) {
    TrainingSample.State empty = TrainingSample.createState();
    byte[] record = new PredictionRecord(new Schema(List.of())).encode();
    var row = new SampledRow(0, 1, record, 0.5f, 3, 0, 0, 0, 0, 1, 1, 0, 0, false);
    var sample =
        new TrainingSample(
            ConfigParser.parse(
                "{features: [{name: amount, type: float32}], label_sources: [{name: issuer}], windows: [1d, 7d], retention: "
                    + retention
                    + "}"),
            new TrainingSample.State(
                List.of(row), empty.flagged(), empty.negatives(), empty.shifts(), 0, 0));
    sample.expireRows(maxAgeHours * HOUR);
    assertThat(sample.getState().rows()).hasSize(1);
    sample.expireRows(maxAgeHours * HOUR + 1);
    assertThat(sample.getState().rows()).isEmpty();
  }
}
