package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;

/** An expired record is in no file of any node an eighth of the retention later. */
class ErasureTest {
  private static final long DAY = 86_400_000;
  private static final long RETENTION = 16 * DAY;
  private static final long TIMEOUT_MILLIS = 5000;
  private static final int SPEED = 7200;

  /**
   * Its records are labelled and retried, so that they reach the trainer and the attempts' table.
   */
  private static final String MARKER = "CardFingerprint/Zq";

  private final TrainingFixture fixture =
      new TrainingFixture(
          3,
          3,
          SteadyTraffic.CONFIG_YAML
              .replace("retention: 20d", "retention: 16d")
              .replace("speed: 3600", "speed: " + SPEED)
              .replace("type: float32}", "type: float32}, {name: card, type: string}"));

  @Test
  void aBackfilledRecordLeavesFilesThatHoldLiveOnes() {
    fixture.waitForVersions(1, TrainingFixture.TIMEOUT_MILLIS);
    long eventTime = fixture.simulator.getEventTime() - RETENTION + DAY;
    for (int index = 0; index < 8; index++) {
      score("old" + index, eventTime, MARKER, 0);
      score("old" + index, eventTime, MARKER + "retry", 1);
      score("live" + index, eventTime + RETENTION / 2, "kept", 0);
      score("live" + index, eventTime + RETENTION / 2, "kept retry", 1);
      var label = new Label("old" + index, eventTime, Label.Value.FRAUD, 0);
      fixture.simulator.await(
          fixture.cluster.sendLabels(
              "n1", new LabelBatch("customer", 1, List.of(label), null), TIMEOUT_MILLIS),
          TIMEOUT_MILLIS);
    }
    fixture.simulator.runForMillis(DAY / 2 / SPEED);
    assertThat(fixture.listFilesContaining(MARKER)).anyMatch(path -> path.contains("join"));

    fixture.simulator.runForMillis(
        (eventTime + RETENTION * 9 / 8 - fixture.simulator.getEventTime()) / SPEED);

    assertThat(fixture.listFilesContaining(MARKER)).isEmpty();
    for (int index = 0; index < 8; index++) {
      assertThat(fixture.reader.getPrediction("live" + index).records())
          .extracting(record -> record.request().features().get("card"))
          .containsExactlyInAnyOrder("kept", "kept retry");
    }
  }

  private void score(String requestId, long eventTime, String card, int attempt) {
    var request = new ScoreRequest(requestId, eventTime, "m", Map.of("card", card), attempt);
    fixture.simulator.await(fixture.cluster.score("n1", request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }
}
