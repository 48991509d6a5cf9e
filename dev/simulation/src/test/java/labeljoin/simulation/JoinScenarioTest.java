package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import labeljoin.control.AdminClient;
import labeljoin.core.cluster.Health;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.join.partition.PartitionTable;
import labeljoin.node.NodeServices;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;

/** Faults of joiners in whole clusters, seen through the API. All durations are simulated. */
class JoinScenarioTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long TIMEOUT_MILLIS = 60_000;

  /** A day lasts a second. */
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 86400}
      features: [{name: amount, type: float32}]
      label_sources: [{name: chargeback, partitions: 1}]
      windows: [1d, 60d]
      retention: 400d
      dedupe_window: 24h
      training: {interval: 5d, completeness_threshold: 0.98}
      """;

  private Simulator simulator;
  private SimulatedCluster cluster;
  private SimulatedReader reader;
  private final List<ScoreRequest> requests = new ArrayList<>();
  private final Set<String> fraudIds = new TreeSet<>();

  @Test
  void joinsChargebacksThatQueuedWhileEveryJoinerWasBlocked() {
    startCluster(9);
    scorePayments(100);
    cluster.flush();
    listJoiners().forEach(machine -> machine.setPaused(true));
    simulator.runForMillis(30_000);
    sendChargebacks(requests.subList(0, 40));
    simulator.runForMillis(35_000);
    sendChargebacks(List.of());
    listJoiners().forEach(machine -> machine.setPaused(false));
    assertExamplesAreFinalAtOnce();
  }

  @Test
  void joinsSeventyDaysInOneCatchUp() {
    startCluster(9);
    listJoiners().forEach(SimulatedMachine::kill);
    for (int day = 0; day < 70; day++) {
      scorePayments(30);
      sendChargebacks(requests.subList(day * 30, day * 30 + 2));
      simulator.runForMillis(1000);
    }
    listJoiners().forEach(machine -> cluster.start(machine.getId()));
    simulator.runForMillis(61_000);
    assertExamplesAreFinalAtOnce();
  }

  @Test
  void keepsALabelForAnOldBlockThroughACheckpointAndAPowerLoss() {
    startCluster(3);
    scorePayments(1000);
    simulator.runForMillis(50_000);
    sendChargebacks(requests.subList(0, 3));
    waitForCheckpoint();
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    simulator.getMachines().forEach(machine -> cluster.start(machine.getId()));
    simulator.runForMillis(15_000);
    assertExamplesAreFinalAtOnce();
  }

  @Test
  void joinsAgainWithinFiveSecondsOfLosingAnyOfThreeNodes() {
    startCluster(3);
    for (SimulatedMachine machine : simulator.getMachines()) {
      scorePayments(200);
      sendChargebacks(requests.subList(requests.size() - 5, requests.size()));
      machine.losePower();
      long failureMillis = simulator.getNowMillis();
      cluster.flush();
      assertThat(simulator.getNowMillis() - failureMillis).isLessThan(5000);
      machine.getDisk().wipe("");
      cluster.start(machine.getId());
      simulator.runForMillis(10_000);
      cluster.waitForStatus(
          "every copy is restored",
          status -> status.health().underReplicatedCount() == 0,
          TIMEOUT_MILLIS);
    }
    simulator.runForMillis(60_000);
    assertExamplesAreFinalAtOnce();
  }

  @Test
  void movesAllStateToAddedJoiners() {
    startCluster(9);
    scorePayments(500);
    waitForCheckpoint();
    List<SimulatedMachine> firstJoiners = listJoiners();
    for (int index = 0; index < 10; index++) {
      String zone = firstJoiners.get(index % 3).getSpec().zone();
      cluster.start(
          simulator
              .addMachine(
                  new NodeSpec(
                      "added-" + index, zone, List.of(Role.JOINER), "127.0.0.1", 9000 + 10 * index))
              .getId());
    }
    simulator.runForMillis(2000);
    for (SimulatedMachine machine : firstJoiners) {
      cluster.callUntilAvailable(
          scorer -> createAdmin(scorer.services()).drainNode(machine.getId()).thenApply(_ -> true));
    }
    scorePayments(100);
    sendChargebacks(requests.subList(450, 550));
    simulator.runForMillis(2000);
    cluster.waitForStatus(
        "the joiners are drained", status -> status.health().equals(Health.GOOD), TIMEOUT_MILLIS);
    firstJoiners.forEach(SimulatedMachine::kill);
    simulator.runForMillis(60_000);
    PartitionTable table =
        cluster.getNode(cluster.chooseScorer()).state().get(PartitionTable.STATE_KEY);
    assertThat(table.routes().stream().map(PartitionTable.Route::ownerId).distinct()).hasSize(10);
    assertExamplesAreFinalAtOnce();
  }

  private static AdminClient createAdmin(NodeServices services) {
    return new AdminClient(services.context(), services.state());
  }

  private void startCluster(int nodeCount) {
    simulator =
        new Simulator(1, TestClusters.createSpec(nodeCount, ConfigParser.parse(CONFIG_YAML)));
    cluster = new SimulatedCluster(simulator);
    reader = new SimulatedReader(cluster);
    cluster.flush();
  }

  private List<SimulatedMachine> listJoiners() {
    return simulator.getMachines().stream()
        .filter(machine -> machine.getSpec().hasRole(Role.JOINER))
        .toList();
  }

  private void scorePayments(int count) {
    for (int index = 0; index < count; index++) {
      ScoreRequest request =
          new ScoreRequest(
              "payment-" + requests.size(),
              simulator.getEventTime(),
              "merchant",
              Map.of("amount", (float) index),
              0);
      requests.add(request);
      cluster.callUntilAvailable(
          scorer -> scorer.batchScorer().score(cluster.getTypes().toRecord(request)));
    }
  }

  /** Sends a fraud label for each payment, and then a watermark of the current time. */
  private void sendChargebacks(List<ScoreRequest> payments) {
    long now = simulator.getEventTime();
    payments.forEach(payment -> fraudIds.add(payment.requestId()));
    assertThat(payments).allMatch(payment -> now - payment.eventTime() < 60 * DAY_MILLIS);
    List<Label> labels =
        payments.stream()
            .map(payment -> new Label(payment.requestId(), now, Label.Value.FRAUD, 0))
            .toList();
    cluster.callUntilAvailable(
        scorer ->
            scorer.labels().append(ApiTypes.toBatch(new LabelBatch("chargeback", 0, labels, now))));
  }

  private void waitForCheckpoint() {
    long cut = cluster.flush().number();
    cluster.waitForStatus(
        "cut " + cut + " is checkpointed",
        status -> status.join().checkpointedCut() >= cut,
        TIMEOUT_MILLIS);
  }

  /** Each payment has one 60-day example, whose first revision already has the right label. */
  private void assertExamplesAreFinalAtOnce() {
    sendChargebacks(List.of());
    List<Example> examples = new ArrayList<>();
    reader.readExamples(
        new ClusterReader.ExampleQuery("60d", reader.flush(), null, null), examples::add);
    assertThat(
            examples.stream()
                .map(example -> example.record().request())
                .sorted(Comparator.comparing(ScoreRequest::requestId))
                .toList())
        .isEqualTo(
            requests.stream().sorted(Comparator.comparing(ScoreRequest::requestId)).toList());
    assertThat(examples).allMatch(example -> example.revision() == 1);
    assertThat(
            examples.stream()
                .filter(example -> example.outcome().label() == 1)
                .map(example -> example.record().request().requestId()))
        .containsExactlyInAnyOrderElementsOf(fraudIds);
  }
}
