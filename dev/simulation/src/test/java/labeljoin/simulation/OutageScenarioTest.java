package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Long and permanent outages of whole clusters under random traffic, each followed by an audit. All
 * durations are simulated.
 */
class OutageScenarioTest {
  private static final long TIMEOUT_MILLIS = Scenario.TIMEOUT_MILLIS;

  private Scenario scenario;

  private Simulator simulator;
  private SimulatedCluster cluster;

  @Test
  void scoresThroughTenMinutesWithOnlyScorersAndThroughTheCatchUp() {
    startCluster(9);
    List<SimulatedMachine> others = scenario.listMachines(node -> !node.hasRole(Role.SCORER));
    others.forEach(SimulatedMachine::losePower);
    simulator.runForMillis(3000);
    int version = scenario.probeScorer(cluster.chooseScorer()).modelVersion();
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

    scenario.assertAuditPasses();
  }

  /**
   * With the simulator's tiny blocks the join is larger than the log, so the backlog needs more
   * disk.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void truncatesALogThatHasFilledTheJoinersDisks(long seed) {
    startCluster(seed, 3);
    for (SimulatedMachine machine : simulator.getMachines()) {
      machine.getDisk().setCapacityBytes(machine.getDisk().getUsedBytes() + (2 << 20));
    }
    simulator.getMetadata().setFailureProbability(1);
    simulator.waitUntil(
        "no scorer can log",
        () ->
            cluster.getScorerIds().stream()
                .noneMatch(id -> cluster.getScorer(id).services().log().isWritable()),
        10 * TIMEOUT_MILLIS);

    SimulatedProcess process = simulator.getMachine("n1").getProcess();
    double fullLogBytes = process.getMetrics().getValue("log_stored_bytes");
    long joinedCut = cluster.getNode("n1").state().get(StateKeys.JOIN_PROGRESS).joinedCut();
    simulator.getMetadata().setFailureProbability(0);
    cluster.waitForStatus(
        "a cut of the backlog is checkpointed, and the log is truncated",
        status ->
            status.join().checkpointedCut() > joinedCut
                && process.getMetrics().getValue("log_stored_bytes") < fullLogBytes,
        TIMEOUT_MILLIS);
    simulator.waitUntil(
        "every scorer can log",
        () ->
            cluster.getScorerIds().stream()
                .allMatch(id -> cluster.getScorer(id).services().log().isWritable()),
        TIMEOUT_MILLIS);

    simulator.getMachines().forEach(machine -> machine.getDisk().setCapacityBytes(Long.MAX_VALUE));
    scenario.assertAuditPasses();
  }

  @Test
  void trainsOnAfterAZoneIsLostForGood() {
    startCluster(9);
    String zone = simulator.getMachines().getFirst().getSpec().zone();
    scenario.listMachines(node -> node.zone().equals(zone)).forEach(SimulatedMachine::losePower);

    probeScorers(
        cluster.getScorerIds().stream()
            .filter(nodeId -> simulator.getMachine(nodeId).isRunning())
            .toList(),
        30);

    assertThat(cluster.readStatus().health().underReplicatedCount()).isPositive();
    scenario.assertAuditPasses();
  }

  @Test
  void trainsOnAfterAScorerIsLostAndNamesItUntilItIsReplaced() {
    startCluster(9);
    NodeSpec lost = simulator.getMachine(cluster.chooseScorer()).getSpec();
    cluster.removeMachine(lost.id());
    cluster.waitForStatus(
        "the status names " + lost.id(),
        status ->
            status.health().formatReasons().stream()
                .anyMatch(reason -> reason.contains(lost.id() + " is unreachable")),
        TIMEOUT_MILLIS);
    scenario.waitForNewModel();

    NodeSpec spare = new NodeSpec("spare", lost.zone(), lost.roles(), "127.0.0.1", 9000);
    cluster.start(simulator.addMachine(spare).getId());
    cluster.waitForStatus(
        "the log has replaced " + lost.id(),
        status -> status.health().formatReasons().equals(List.of("node " + lost.id() + " is down")),
        TIMEOUT_MILLIS);

    scenario.assertAuditPasses();
  }

  @Test
  void scoresWithoutGroupPeersWhileAZoneAndEveryCoordinatorAreDown() {
    startCluster(21);
    List<String> groupIds =
        ReplicaGroups.createInitial(simulator.getCluster()).groups().getFirst().nodeIds();
    String zone = simulator.getMachine(groupIds.getLast()).getSpec().zone();
    List<SimulatedMachine> stopped =
        scenario.listMachines(
            node ->
                !node.hasRole(Role.SCORER)
                    || node.zone().equals(zone)
                    || node.id().equals(groupIds.get(1)));
    stopped.forEach(SimulatedMachine::losePower);
    simulator.runForMillis(3000);

    probeScorers(List.of(groupIds.getFirst()), 30);

    stopped.forEach(machine -> cluster.start(machine.getId()));
    scenario.assertAuditPasses();
  }

  private void startCluster(int nodeCount) {
    startCluster(1, nodeCount);
  }

  private void startCluster(long seed, int nodeCount) {
    scenario = new Scenario(seed, nodeCount);
    simulator = scenario.simulator;
    cluster = scenario.cluster;
  }

  /** Scores about once a second on each of {@code nodeIds}, and returns the model versions. */
  private List<Integer> probeScorers(List<String> nodeIds, int secondCount) {
    List<Integer> versions = new ArrayList<>();
    for (int second = 0; second < secondCount; second++) {
      nodeIds.forEach(nodeId -> versions.add(scenario.probeScorer(nodeId).modelVersion()));
      simulator.runForMillis(1000);
    }
    return versions;
  }
}
