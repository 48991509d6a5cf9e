package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiPredicate;
import labeljoin.control.ClusterAgent;
import labeljoin.core.cluster.Membership;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.format.Envelope;
import labeljoin.core.runtime.Endpoint;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The join's progress while the link to the controller's node fails. */
class CongestedLinkTest {
  private static final long MAX_CUT_GAP_MILLIS = 10_000;

  @Test
  void theJoinContinuesAfterTheLinkHasDied() {
    Scenario scenario = new Scenario(1, 3);
    scenario.simulator.getNetwork().isolate(scenario.findMachine("controller").getId());

    assertThat(scenario.measureGaps(40_000).cutMillis()).isLessThan(MAX_CUT_GAP_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({"1, 3, 0.3, 0.9", "2, 3, 0, 1", "3, 3, 0.1, 0.8", "4, 9, 0, 1"})
  void theJoinContinuesWhileTheLinkDropsMostLargeMessages(
      long seed, int nodeCount, double controlLossShare, double dataLossShare) {
    Scenario scenario = new Scenario(seed, nodeCount);
    String controllerId = scenario.findMachine("controller").getId();
    SplittableRandom random = new SplittableRandom(seed);
    scenario
        .simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, endpoint, _) ->
                (senderId.equals(controllerId) || receiverId.equals(controllerId))
                    && random.nextDouble()
                        < (endpoint.trafficClass() == Endpoint.TrafficClass.CONTROL
                            ? controlLossShare
                            : dataLossShare));

    assertThat(scenario.measureGaps(40_000).cutMillis()).isLessThan(MAX_CUT_GAP_MILLIS);

    scenario.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    scenario.simulator.waitUntil("every node is up", () -> countDownNodes(scenario) == 0, 15_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noNodeGivesUpItsRolesIfOneConnectionOrEveryLinkIsCongested(boolean affectsEveryLink) {
    Scenario scenario = new Scenario(5, 3);
    dropData(
        scenario.simulator,
        (senderId, receiverId) ->
            affectsEveryLink || !(senderId.equals("n3") || receiverId.equals("n3")));

    assertThat(scenario.simulator.runUntil(() -> countDownNodes(scenario) > 0, 30_000)).isFalse();
  }

  @Test
  void aCongestedNodeWorksAgainOnceAnotherZoneHasFailed() {
    Scenario scenario = new Scenario(6, 3);
    dropData(
        scenario.simulator,
        (senderId, receiverId) -> senderId.equals("n3") || receiverId.equals("n3"));
    scenario.simulator.waitUntil("n3 is down", () -> countDownNodes(scenario) == 1, 15_000);

    scenario.simulator.getMachine("n2").kill();
    scenario.simulator.runForMillis(20_000);

    assertThat(getMembership(scenario).findMember("n3").orElseThrow().up()).isTrue();
  }

  @ParameterizedTest
  @CsvSource({"1, 4000", "2, 5300", "3, 8000", "4, 8700"})
  void theEndOfAnOutageIsNoCongestion(long seed, long outageMillis) {
    Scenario scenario = new Scenario(seed, 3);
    List<SimulatedMachine> others = scenario.listMachines(node -> !node.id().equals("n1"));
    others.forEach(machine -> machine.setPaused(true));
    scenario.simulator.runForMillis(outageMillis);
    others.forEach(machine -> machine.setPaused(false));

    assertThat(
            scenario.simulator.runUntil(
                ((ClusterAgent) scenario.cluster.getNode("n1").state())::isLinkCongested, 15_000))
        .isFalse();
  }

  @Test
  void noDataIsDeclaredLostWhileACongestedNodeMayHoldIt() {
    Scenario scenario = new Scenario(6, 3);
    dropData(
        scenario.simulator,
        (senderId, receiverId) -> senderId.equals("n3") || receiverId.equals("n3"));
    scenario.simulator.waitUntil("n3 is down", () -> countDownNodes(scenario) == 1, 15_000);
    scenario.simulator.runForMillis(10_000);

    var losses = scenario.cluster.call("n1", 20_000, scorer -> scorer.admin().declareDataLost());
    scenario.simulator.waitUntil("the command ends", losses::isDone, 25_000);

    assertThat(losses.exceptionNow()).hasMessageContaining("node n3 runs");
  }

  @Test
  void noLinkIsProbedBeforeTheUpgrade() {
    Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
    simulator
        .getMetadata()
        .putEntry(
            "control.protocol-version",
            new Envelope("LJPV", 1).encode(ProtocolVersions.RELEASE_0_4));
    new SimulatedCluster(simulator).flush();

    simulator.getMachine("n3").kill();
    simulator.runForMillis(20_000);

    assertThat(simulator.getNetwork().listServedEndpoints())
        .anyMatch(name -> name.contains("node.echo"));
    assertThat(simulator.getNetwork().getRequestCounts()).doesNotContainKey("node.echo");
  }

  private static void dropData(Simulator simulator, BiPredicate<String, String> isCongested) {
    simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, endpoint, _) ->
                endpoint.trafficClass() != Endpoint.TrafficClass.CONTROL
                    && !senderId.equals(receiverId)
                    && isCongested.test(senderId, receiverId));
  }

  private static long countDownNodes(Scenario scenario) {
    return getMembership(scenario).members().stream().filter(member -> !member.up()).count();
  }

  private static Membership getMembership(Scenario scenario) {
    return scenario.cluster.getNode("n1").state().getMembership();
  }
}
