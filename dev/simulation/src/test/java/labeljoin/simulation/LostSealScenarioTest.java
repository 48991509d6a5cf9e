package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import labeljoin.control.admin.AdminService;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.control.agent.PeerViewClient;
import labeljoin.core.cluster.Health;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.log.PeerViewReader;
import labeljoin.core.log.ReplicaGroups;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Of three nodes with every role, n1 reboots or loses its state, and then reaches only n3. */
class LostSealScenarioTest {
  private final Scenario scenario = new Scenario(1, 3);
  private final SimulatedCluster cluster = scenario.cluster;
  private final Simulator simulator = scenario.simulator;
  private final SimulatedMachine machine = simulator.getMachine("n1");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scoresAfterARebootWithoutAController(boolean rebootsPeer) {
    simulator.getMachine("n2").losePower();
    for (String nodeId : rebootsPeer ? List.of("n1", "n3") : List.of("n1")) {
      simulator.getMachine(nodeId).losePower();
      cluster.start(nodeId);
    }

    assertThat(tryScore()).isTrue();
  }

  @Test
  void scoresAfterARestartWithOnePeerAndNoCoordinator() {
    assertScoresWithOnePeerAndNoCoordinator(SimulatedMachine::kill);
  }

  @Test
  @ExpectedToFail(
      value = "check2-1: a snapshot from before a seal leaves the same state as this reboot",
      withExceptions = AssertionError.class)
  void scoresAfterARebootWithOnePeerAndNoCoordinator() {
    assertScoresWithOnePeerAndNoCoordinator(SimulatedMachine::losePower);
  }

  /** Uses a cluster of its own, whose scorers are not coordinators. */
  private static void assertScoresWithOnePeerAndNoCoordinator(Consumer<SimulatedMachine> stop) {
    Scenario separate = new Scenario(1, 9);
    separate.waitUntilReplicated();
    String scorerId = separate.cluster.getScorerIds().getFirst();
    ReplicaGroups groups = separate.cluster.getNode(scorerId).state().get(StateKeys.REPLICA_GROUPS);
    List<String> liveIds = groups.groups().getFirst().nodeIds().subList(0, 2);
    separate
        .listMachines(node -> node.hasRole(Role.COORDINATOR) || !liveIds.contains(node.id()))
        .forEach(SimulatedMachine::kill);

    stop.accept(separate.simulator.getMachine(liveIds.getFirst()));
    separate.cluster.start(liveIds.getFirst());

    assertThat(tryScore(separate, liveIds.getFirst())).isTrue();
  }

  /** What has happened to the coordinator in the rebooted scorer's zone. */
  enum CoordinatorFault {
    NONE,
    RESTART,
    ROLLBACK,
    REBOOT
  }

  /** After a rollback or a reboot, that coordinator may have forgotten a seal too. */
  @ParameterizedTest
  @EnumSource
  void acceptsACoordinatorOfItsOwnZoneThatHasNotGoneBack(CoordinatorFault fault) {
    Scenario separate = new Scenario(2, 9);
    List<String> scorerIds = separate.cluster.getScorerIds();
    SimulatedMachine rebooted = separate.simulator.getMachine(scorerIds.getFirst());
    SimulatedMachine coordinator =
        separate
            .listMachines(
                node ->
                    node.hasRole(Role.COORDINATOR) && node.zone().equals(rebooted.getSpec().zone()))
            .getFirst();
    SimulatedMachine.Snapshot snapshot = coordinator.takeSnapshot();
    new MembershipChanges(separate.cluster).addNode("c", Role.SCORER);
    separate.simulator.runForMillis(5000);
    separate
        .listMachines(
            node ->
                node.zone().equals("c")
                    || (node.hasRole(Role.COORDINATOR) && !node.id().equals(coordinator.getId())))
        .forEach(SimulatedMachine::kill);
    separate.simulator.runForMillis(5000);

    rebooted.losePower();
    switch (fault) {
      case NONE -> {}
      case RESTART -> coordinator.kill();
      case ROLLBACK -> {
        coordinator.kill();
        coordinator.getDisk().restoreSnapshot(snapshot.dataFiles());
        // It would otherwise catch up from the scorers.
        separate
            .simulator
            .getNetwork()
            .setFilter(
                (senderId, _, endpoint, _) ->
                    senderId.equals(coordinator.getId())
                        && endpoint.equals(AgentProtocol.FETCH_STATE_ENTRIES));
      }
      case REBOOT -> coordinator.losePower();
    }
    if (fault != CoordinatorFault.NONE) {
      separate.cluster.start(coordinator.getId());
    }
    separate.cluster.start(rebooted.getId());

    boolean scores = fault == CoordinatorFault.NONE || fault == CoordinatorFault.RESTART;
    assertThat(tryScore(separate, rebooted.getId())).isEqualTo(scores);
    Health health = separate.cluster.getNode(rebooted.getId()).state().get(StateKeys.HEALTH);
    assertThat(health.formatReasons().toString().contains("takes no scores or labels"))
        .isEqualTo(!scores);
  }

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersions.RELEASE_0_4, ProtocolVersions.RELEASE_0_4_1})
  void aCoordinatorConfirmsItsGroupsOnlyAfterTheUpgrade(int protocolVersion) {
    Simulator separate = new Simulator(1, TestClusters.createSpec(3));
    separate
        .getMetadata()
        .putEntry("control.protocol-version", new Envelope("LJPV", 1).encode(protocolVersion));
    new SimulatedCluster(separate).flush();
    separate.runForMillis(2000);
    SimulatedProcess caller = separate.getMachine("n1").getProcess();

    PeerViewReader.View view =
        separate.await(
            new PeerViewClient(caller.getNetwork()).readView("n2", caller.createLoop("test")),
            1000);

    assertThat(view.groupsConfirmed()).isEqualTo(protocolVersion == ProtocolVersions.RELEASE_0_4_1);
  }

  /** To n1 and n3, a snapshot of n1 from before the seal would look like that reboot. */
  @Test
  void retiresNoGroupWhoseSealAnIsolatedCoordinatorHasMissed() {
    new MembershipChanges(cluster).addNode("c", Role.SCORER);
    simulator.getNetwork().isolate("n3");

    simulator.runForMillis(20_000);
    assertThat(getFirstGroup().state()).isEqualTo(ReplicaGroups.State.SEALING);

    simulator.getNetwork().heal();
    simulator.waitUntil(
        "group 0 is deleted", () -> getFirstGroup() == null, Scenario.TIMEOUT_MILLIS);
  }

  @Test
  void aReinstalledNodeFormsNoQuorumWithAReplacedMachine() {
    assertNoQuorumWithReplacedMachine(new SimulatedMachine.Snapshot(Map.of(), Map.of()));
  }

  @Test
  @ExpectedToFail(
      value = "replica-10: both machines have the state that a reboot beside a lost zone leaves",
      withExceptions = AssertionError.class)
  void aSnapshotFormsNoQuorumWithAReplacedMachine() {
    assertNoQuorumWithReplacedMachine(machine.takeSnapshot());
  }

  private void assertNoQuorumWithReplacedMachine(SimulatedMachine.Snapshot snapshot) {
    SimulatedMachine previous = simulator.getMachine("n3");
    simulator.getNetwork().isolate("n3");
    cluster.setAvoidedMachines(List.of(previous));
    simulator.runForMillis(5000);
    NodeSpec replacement = previous.getSpec().createReplacement("new", 7000);
    cluster.callUntilAvailable(
        scorer -> scorer.admin().replaceNode(new AdminService.Replacement("n3", "new", 7000)));
    simulator.replaceMachine(replacement);
    cluster.start("n3");
    scenario.waitUntilReplicated();

    machine.restoreSnapshot(snapshot);
    machine.forgetReplacements();
    simulator.getNetwork().heal();
    for (String address : List.of("n1", previous.getAddress())) {
      for (String otherId : List.of("n2", "n3")) {
        simulator.getNetwork().block(address, otherId);
        simulator.getNetwork().block(otherId, address);
      }
    }
    cluster.start("n1");

    assertThat(tryScore()).isFalse();
  }

  private boolean tryScore() {
    return tryScore(scenario, "n1");
  }

  /** Returns whether {@code nodeId} acknowledges a score, some seconds after its start. */
  private static boolean tryScore(Scenario scenario, String nodeId) {
    Simulator simulator = scenario.simulator;
    simulator.runForMillis(10_000);
    ScoreRequest request = new ScoreRequest("probe", simulator.getEventTime(), "m0", Map.of(), 0);
    return simulator.await(
        scenario.cluster.score(nodeId, request, 5000).handle((_, failure) -> failure == null),
        6000);
  }

  private ReplicaGroups.Group getFirstGroup() {
    return cluster.getNode("n2").state().get(StateKeys.REPLICA_GROUPS).findGroup(0);
  }
}
