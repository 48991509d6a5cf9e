package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.Role;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.scoring.ScoreResult;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With two replica groups, the controller fails while it announces a timed change. */
class DeliveryScenarioTest {
  private final Scenario scenario = new Scenario(1, 15);
  private final Simulator simulator = scenario.simulator;
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<String> groupIds =
      cluster.getNode("n1").state().get(StateKeys.REPLICA_GROUPS).groups().getFirst().nodeIds();

  /** The other group answers the next controller for all three zones, and lacks the change. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeThatASeparatedGroupServesKeepsItsTime(boolean changesPolicy) {
    SimulatedMachine controller = scenario.findMachine("controller");
    simulator.runForMillis(100);
    if (changesPolicy) {
      cluster.call(
          groupIds.getFirst(),
          1000,
          scorer -> scorer.admin().setPolicy(new Policy(0, 0, 0.5f, null)).thenApply(_ -> true));
      simulator.waitUntil(
          "the policy's last commit before its announcement",
          () ->
              simulator.getMetadata().getEntries().containsKey("control.schema")
                  && !simulator
                      .getMetadata()
                      .getEntries()
                      .containsKey("control.schema-unannounced"),
          Scenario.TIMEOUT_MILLIS);
    } else {
      scenario.waitForAnnouncement();
    }
    List<String> informedIds = new ArrayList<>(groupIds);
    informedIds.add(controller.getId());
    scenario.partitionNodes(informedIds);
    simulator.runForMillis(2);
    controller.kill();
    simulator.runForMillis(2000);
    PredictionRecord payment = createPayment();
    ScoreResult first = scorePayment(groupIds.getFirst(), payment);
    simulator.runForMillis(5000);
    if (!changesPolicy) {
      assertThat(
              cluster
                  .getNode(findOtherGroupIds().getFirst())
                  .state()
                  .get(StateKeys.HEALTH)
                  .waitReasons())
          .extracting(WaitReason::code)
          .contains(WaitReason.Code.PUBLISHING_QUORUM_MISSING);
    }

    simulator.getNetwork().heal();
    simulator.runForMillis(5000);

    assertThat(scorePayment(groupIds.getFirst(), payment)).isEqualTo(first);
    assertThat(scorePayment(findOtherGroupIds().getFirst(), payment)).isEqualTo(first);
  }

  /** The next controller makes cuts while it waits for the separated group. */
  @Test
  void anOldRequestGets503WhileAVersionsTimeIsUndecided() {
    SimulatedMachine controller = scenario.findMachine("controller");
    simulator.runForMillis(100);
    scenario.waitForAnnouncement();
    controller.kill();
    scenario.partitionNodes(groupIds);
    simulator.runForMillis(3000);
    PredictionRecord payment = createPayment();
    simulator.runForMillis(11_000);

    CompletableFuture<ScoreResult> reply = startScore(findOtherGroupIds().getFirst(), payment);

    simulator.waitUntil("the scorer replies", reply::isDone, Scenario.TIMEOUT_MILLIS);
    assertThat(reply.exceptionNow()).hasMessageContaining("may lack model versions");
  }

  @Test
  void deadScorersOfDifferentGroupsAndZonesDoNotStopPublishing() {
    SimulatedMachine controller = scenario.findMachine("controller");
    SimulatedMachine first = simulator.getMachine(groupIds.getFirst());
    simulator.runForMillis(100);
    scenario.waitForAnnouncement();
    controller.kill();
    first.kill();
    findOtherGroupIds().stream()
        .map(simulator::getMachine)
        .filter(machine -> !machine.getSpec().zone().equals(first.getSpec().zone()))
        .findFirst()
        .orElseThrow()
        .kill();
    simulator.runForMillis(2000);
    PredictionRecord payment = createPayment();
    ScoreResult reply = scorePayment(groupIds.getLast(), payment);

    scenario.waitForNewModel();

    assertThat(scorePayment(groupIds.getLast(), payment)).isEqualTo(reply);
  }

  private List<String> findOtherGroupIds() {
    return scenario
        .listMachines(node -> node.hasRole(Role.SCORER) && !groupIds.contains(node.id()))
        .stream()
        .map(SimulatedMachine::getId)
        .toList();
  }

  private PredictionRecord createPayment() {
    PredictionRecord payment =
        new PredictionRecord(simulator.getCluster().config().initialSchema());
    payment.setRequestId("retried");
    payment.setMerchantId("m0");
    payment.eventTime = simulator.getEventTime();
    payment.setFloat32(0, 900);
    return payment;
  }

  private CompletableFuture<ScoreResult> startScore(String scorerId, PredictionRecord payment) {
    return cluster.call(scorerId, 5000, scorer -> scorer.batchScorer().score(payment));
  }

  private ScoreResult scorePayment(String scorerId, PredictionRecord payment) {
    return simulator.await(startScore(scorerId, payment), Scenario.TIMEOUT_MILLIS);
  }
}
