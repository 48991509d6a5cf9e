package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.Auditor;
import org.junit.jupiter.api.Test;

/**
 * Long and permanent outages of whole clusters under random traffic, each followed by an audit. All
 * durations are simulated.
 */
class OutageScenarioTest {
  private static final long TIMEOUT_MILLIS = 120_000;
  private static final long MAX_LATENCY_MILLIS = 25;

  /** An hour lasts a second. */
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 3600}
      features: [{name: amount, type: float32}, {name: country, type: string}]
      label_sources: [{name: customer, partitions: 2}]
      windows: [1h, 3h]
      retention: 400d
      dedupe_window: 4h
      training: {interval: 2h, completeness_threshold: 0.9}
      """;

  private Simulator simulator;
  private SimulatedCluster cluster;
  private SimulatedClients clients;
  private int probeCount;

  @Test
  void scoresThroughTenMinutesWithOnlyScorersAndThroughTheCatchUp() {
    startCluster(9);
    List<SimulatedMachine> others = listMachines(node -> !node.hasRole(Role.SCORER));
    others.forEach(SimulatedMachine::losePower);
    simulator.runForMillis(3000);
    int version = probeScorer(cluster.chooseScorer()).modelVersion();
    assertThat(version).isPositive();

    for (int minute = 0; minute < 10; minute++) {
      if (minute == 5) {
        cluster.getScorerIds().forEach(nodeId -> simulator.getMachine(nodeId).losePower());
        cluster.getScorerIds().forEach(cluster::start);
        simulator.runForMillis(1000);
      }
      assertThat(probeScorers(cluster.getScorerIds(), 60)).containsOnly(version);
    }
    others.forEach(machine -> cluster.start(machine.getId()));
    probeScorers(cluster.getScorerIds(), 20);

    assertTrainingContinuesAndAuditPasses();
  }

  @Test
  void trainsOnAfterAZoneIsLostForGood() {
    startCluster(9);
    String zone = simulator.getMachines().getFirst().getSpec().zone();
    listMachines(node -> node.zone().equals(zone)).forEach(SimulatedMachine::losePower);

    probeScorers(
        cluster.getScorerIds().stream()
            .filter(nodeId -> simulator.getMachine(nodeId).isRunning())
            .toList(),
        30);

    assertThat(cluster.readStatus().health().underReplicatedCount()).isPositive();
    assertTrainingContinuesAndAuditPasses();
  }

  @Test
  void trainsOnAfterAScorerIsLostAndNamesItUntilItIsReplaced() {
    startCluster(9);
    NodeSpec lost = simulator.getMachine(cluster.chooseScorer()).getSpec();
    cluster.removeMachine(lost.id());
    cluster.waitForStatus(
        "the status names " + lost.id(),
        status ->
            status.health().waitReasons().stream()
                .anyMatch(reason -> reason.contains(lost.id() + " is unreachable")),
        TIMEOUT_MILLIS);
    waitForNewModel();

    NodeSpec spare = new NodeSpec("spare", lost.zone(), lost.roles(), "127.0.0.1", 9000);
    cluster.start(simulator.addMachine(spare).getId());
    cluster.waitForStatus(
        "the log has replaced " + lost.id(),
        status -> status.health().waitReasons().equals(List.of("node " + lost.id() + " is down")),
        TIMEOUT_MILLIS);

    assertTrainingContinuesAndAuditPasses();
  }

  @Test
  void scoresWithoutGroupPeersWhileAZoneAndEveryCoordinatorAreDown() {
    startCluster(21);
    List<String> groupIds =
        ReplicaGroups.createInitial(simulator.getCluster()).groups().getFirst().nodeIds();
    String zone = simulator.getMachine(groupIds.getLast()).getSpec().zone();
    List<SimulatedMachine> stopped =
        listMachines(
            node ->
                !node.hasRole(Role.SCORER)
                    || node.zone().equals(zone)
                    || node.id().equals(groupIds.get(1)));
    stopped.forEach(SimulatedMachine::losePower);
    simulator.runForMillis(3000);

    probeScorers(List.of(groupIds.getFirst()), 30);

    stopped.forEach(machine -> cluster.start(machine.getId()));
    assertTrainingContinuesAndAuditPasses();
  }

  private void startCluster(int nodeCount) {
    simulator =
        new Simulator(1, TestClusters.createSpec(nodeCount, ConfigParser.parse(CONFIG_YAML)));
    cluster = new SimulatedCluster(simulator);
    clients = new SimulatedClients(cluster);
    waitForNewModel();
  }

  private List<SimulatedMachine> listMachines(Predicate<NodeSpec> filter) {
    return simulator.getMachines().stream()
        .filter(machine -> filter.test(machine.getSpec()))
        .toList();
  }

  /** Scores about once a second on each of {@code nodeIds}, and returns the model versions. */
  private List<Integer> probeScorers(List<String> nodeIds, int secondCount) {
    List<Integer> versions = new ArrayList<>();
    for (int second = 0; second < secondCount; second++) {
      nodeIds.forEach(nodeId -> versions.add(probeScorer(nodeId).modelVersion()));
      simulator.runForMillis(1000);
    }
    return versions;
  }

  /** Fails unless the reply arrives within {@link #MAX_LATENCY_MILLIS}. */
  private ScoreReply probeScorer(String nodeId) {
    ScoreRequest request =
        new ScoreRequest("probe-" + probeCount++, simulator.getEventTime(), "m0", Map.of(), 0);
    var call = clients.getHistory().beginScore(request);
    ScoreReply reply =
        simulator.await(cluster.score(nodeId, request, MAX_LATENCY_MILLIS), TIMEOUT_MILLIS);
    call.acknowledge(reply);
    return reply;
  }

  private void waitForNewModel() {
    long cut = cluster.flush().number();
    int version = cluster.readStatus().modelVersion();
    cluster.waitForStatus(
        "a model is trained past cut " + cut,
        status -> status.training().trainedCut() >= cut && status.modelVersion() > version,
        TIMEOUT_MILLIS);
  }

  private void assertTrainingContinuesAndAuditPasses() {
    waitForNewModel();
    clients.stop();
    AuditReport report =
        Auditor.audit(
            cluster.getTypes().toPipeline(),
            clients.getHistory(),
            new SimulatedReader(cluster),
            new AuditOptions(
                simulator.getCluster().config().clockSpeed(),
                10,
                /* allowsStaleVersions= */ false,
                /* allowsOtherClients= */ false,
                /* checksCompleteness= */ false));
    assertThat(report.isPassed()).as("%s", report).isTrue();
  }
}
