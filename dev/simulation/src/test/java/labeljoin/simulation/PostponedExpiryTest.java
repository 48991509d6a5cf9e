package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.Role;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A source that is silent for longer than the retention, which lasts 80 s of wall time. */
class PostponedExpiryTest {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 4320}
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1d]
      retention: 4d
      """;

  private final Simulator simulator =
      new Simulator(1, TestClusters.createSpec(9, ConfigParser.parse(CONFIG_YAML)));
  private final SimulatedCluster cluster = new SimulatedCluster(simulator);
  private final SimulatedReader reader = new SimulatedReader(cluster);
  private long eventTime;

  @BeforeEach
  void outlastTheRetention() {
    cluster.flush();
    eventTime = simulator.getEventTime();
    var request = new ScoreRequest("pay", eventTime, "m", Map.of(), 0);
    simulator.await(cluster.score(cluster.chooseScorer(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
    simulator.runForMillis(200_000);
  }

  @Test
  void thePredictionGetsItsLabelAndExampleAndExpiresWithinThirtySeconds() {
    assertThat(listWaitCodes()).contains(WaitReason.Code.EXPIRY_POSTPONED);
    resumeSource();
    assertThat(readChangedLabels()).containsExactly(1);
    simulator.runForMillis(10_000);
    assertThat(countExamples()).isOne();
    assertThat(listWaitCodes()).doesNotContain(WaitReason.Code.EXPIRY_POSTPONED);

    simulator.runForMillis(15_000);
    assertThat(countExamples()).isZero();
    assertThat(readChangedLabels()).isEmpty();
    assertThat(cluster.flush().getExpiryTime()).isGreaterThan(eventTime);
  }

  @Test
  void anExampleThatIsEmittedWhileEveryJoinerIsDownCanBeReadAfterwards() {
    List<SimulatedMachine> joiners =
        simulator.getCluster().initialNodes().stream()
            .filter(node -> node.hasRole(Role.JOINER))
            .map(node -> simulator.getMachine(node.id()))
            .toList();
    joiners.forEach(SimulatedMachine::kill);
    resumeSource();
    simulator.runForMillis(60_000);
    joiners.forEach(machine -> cluster.start(machine.getId()));

    assertThat(readChangedLabels()).containsExactly(1);
  }

  private void resumeSource() {
    var label = new Label("pay", eventTime + 1, Label.Value.FRAUD, 0);
    var batch = new LabelBatch("issuer", 0, List.of(label), simulator.getEventTime());
    simulator.await(
        cluster.sendLabels(cluster.chooseScorer(), batch, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }

  private List<Integer> readChangedLabels() {
    List<Integer> labels = new ArrayList<>();
    reader.readExampleChanges(0, reader.flush(), change -> labels.add(change.outcome().label()));
    return labels;
  }

  private int countExamples() {
    List<Example> examples = new ArrayList<>();
    reader.readExamples(
        new ClusterReader.ExampleQuery("1d", reader.flush(), null, null), examples::add);
    return examples.size();
  }

  private List<WaitReason.Code> listWaitCodes() {
    return cluster.readStatus().health().waitReasons().stream().map(WaitReason::code).toList();
  }
}
