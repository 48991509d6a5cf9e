package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.core.join.ChangeFilter;
import labeljoin.core.record.PredictionRecord;
import labeljoin.simulation.SimulatedCluster;
import labeljoin.testkit.TestExamples;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;

class StalledJoinExpiryTest {
  private static final long DAY = 86_400_000;
  private static final long RETENTION = 20 * DAY;
  private static final long TIMEOUT_MILLIS = 5000;
  private static final int SPEED = 3600;

  private final TrainingFixture fixture = new TrainingFixture(3, 9, SteadyTraffic.CONFIG_YAML);

  @Test
  void anExpiredPredictionLeavesTheExportsWhileTheJoinIsStalled() {
    var query = new ClusterReader.ExampleQuery("1h", stallJoinPastAnExpiry(), null, null);
    List<Example> examples = new ArrayList<>();
    fixture.reader.readExamples(query, examples::add);
    assertThat(examples)
        .map(example -> example.record().request().requestId())
        .contains("live")
        .doesNotContain("expired");
  }

  @Test
  void anExpiredPredictionLeavesTheChangeFeedWhileTheJoinIsStalled() {
    List<Example> examples = new ArrayList<>();
    fixture.reader.readExampleChanges(0, stallJoinPastAnExpiry(), examples::add);
    assertThat(examples)
        .map(example -> example.record().request().requestId())
        .contains("live")
        .doesNotContain("expired");
  }

  @Test
  void anExpiredPredictionLeavesTheChangeFeedOfARebootedScorer() {
    long cut = stallJoinPastAnExpiry();
    // While the join is far behind, only a write causes a cut.
    fixture.traffic.stopPayments();
    fixture.traffic.stopFeeds();
    fixture.simulator.runForMillis(5000);
    String scorerId = fixture.cluster.getScorerIds().getLast();
    fixture.simulator.getMachine(scorerId).losePower();
    fixture.cluster.start(scorerId);
    fixture.simulator.runForMillis(15_000);

    assertThat(readChangedRequestIds(scorerId, cut))
        .filteredOn(List.of("live", "expired")::contains)
        .containsOnly("live");
  }

  private List<String> readChangedRequestIds(String scorerId, long cut) {
    var batches =
        fixture.cluster.call(
            scorerId,
            TIMEOUT_MILLIS,
            scorer ->
                SimulatedCluster.readAll(
                    scorer.services().join().readExampleChanges(0, cut, ChangeFilter.ALL, false)));
    var record = new PredictionRecord(fixture.simulator.getCluster().config().initialSchema());
    return fixture.simulator.await(batches, TIMEOUT_MILLIS).stream()
        .flatMap(batch -> TestExamples.decodeExamples(batch).stream())
        .map(example -> record.decodeHeader(example.record()).getRequestId())
        .toList();
  }

  /** Returns a cut with two predictions, of which one has expired 30 s ago. */
  private long stallJoinPastAnExpiry() {
    fixture.simulator.runForMillis(5000);
    long eventTime = fixture.simulator.getEventTime() - RETENTION + DAY;
    scorePayment("expired", eventTime);
    scorePayment("live", eventTime + 4 * DAY);
    long cut = fixture.reader.flush();
    // Every partition gets a checkpoint, so that a new owner can serve the cut.
    fixture.simulator.runForMillis(DAY * 3 / 4 / SPEED);
    fixture
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.name().equals("join.shuffle"));
    scorePayment("unjoined", eventTime + 4 * DAY);
    fixture.simulator.runForMillis(DAY / 4 / SPEED + 30_000);
    return cut;
  }

  private void scorePayment(String requestId, long eventTime) {
    var request = new ScoreRequest(requestId, eventTime, "m", Map.of(), 0);
    fixture.simulator.await(
        fixture.cluster.score(fixture.cluster.getScorerIds().getFirst(), request, TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
  }
}
