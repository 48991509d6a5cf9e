package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Map;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;

class ReproductionExpiryTest {
  private static final long HOUR = 3_600_000;
  private static final long RETENTION = 64 * 24 * HOUR;
  private static final long TIMEOUT_MILLIS = TrainingFixture.TIMEOUT_MILLIS;

  /** An hour passes in a second. */
  private static final String CONFIG_YAML =
      SteadyTraffic.CONFIG_YAML.replace("retention: 20d", "retention: 64d");

  private TrainingFixture fixture;

  @Test
  void aVersionIsReproducibleForAThirtySecondOfTheRetention() {
    fixture = new TrainingFixture(3, 3, CONFIG_YAML);
    scoreExpiringPayments(0, 40);
    int version = fixture.getProgress().modelVersion();
    scoreExpiringPayments(40, 82);
    assertThatCode(() -> fixture.assertReproducible(version)).doesNotThrowAnyException();
  }

  @Test
  void theFirstVersionAfterAnOutageOfTrainingIsReproducible() {
    // A thirty-second of the retention lasts 4 s, and the outage's cuts fit into one round.
    fixture = new TrainingFixture(3, 3, CONFIG_YAML.replace("speed: 3600", "speed: 43200"));
    scoreExpiringPayments(0, 20);
    var network = fixture.simulator.getNetwork();
    network.setFilter((_, _, endpoint, _) -> endpoint.name().equals("join.scan"));
    fixture.simulator.runForMillis(12_000);
    int version = fixture.getProgress().modelVersion() + 1;
    network.setFilter((_, _, _, _) -> false);
    fixture.waitForVersions(1, TIMEOUT_MILLIS);
    fixture.simulator.runForMillis(2000);
    assertThatCode(() -> fixture.assertReproducible(version)).doesNotThrowAnyException();
  }

  private void scoreExpiringPayments(int fromHour, int toHour) {
    for (int hour = fromHour; hour < toHour; hour++) {
      long eventTime = fixture.simulator.getEventTime() - RETENTION + 6 * HOUR;
      var request = new ScoreRequest("old" + hour, eventTime, "m", Map.of(), 0);
      fixture.simulator.await(fixture.cluster.score("n1", request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
      var label = new Label("old" + hour, eventTime, Label.Value.FRAUD, 0);
      fixture.simulator.await(
          fixture.cluster.sendLabels(
              "n1", new LabelBatch("customer", 1, List.of(label), null), TIMEOUT_MILLIS),
          TIMEOUT_MILLIS);
      fixture.simulator.runForMillis(1000);
    }
  }
}
