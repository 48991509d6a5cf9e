package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import labeljoin.core.config.Role;
import labeljoin.node.api.StatusService;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restarts, reboots and snapshots in zone b of nine nodes while zone a is away, under traffic. */
class RebootScenarioTest {
  private final Scenario scenario = new Scenario(1, 9);
  private final SimulatedCluster cluster = scenario.cluster;

  @Test
  void restartedProcessesNeedNoOperator() {
    listZone("a").forEach(SimulatedMachine::losePower);

    startMachines(listZone("b"));

    scenario.assertAuditPasses();
  }

  @Test
  void rebootedMachinesScoreAndWaitForTheirConfirmation() {
    listZone("a").forEach(SimulatedMachine::losePower);
    listZone("b").forEach(SimulatedMachine::losePower);
    startMachines(listZone("b"));
    String scorerId = findMachine("b", Role.SCORER).getId();
    scenario.simulator.runForMillis(10_000);
    scenario.probeScorer(scorerId);
    assertThat(cluster.readStatus()).matches(StatusService.Status::stale);

    cluster.confirmDisk(findMachine("b", Role.COORDINATOR).getId());
    cluster.waitForStatus(
        "the status names the command",
        status -> status.health().formatReasons().toString().contains("nodes confirm " + scorerId),
        Scenario.TIMEOUT_MILLIS);
    cluster.confirmDisk(scorerId);

    scenario.assertAuditPasses();
  }

  @Test
  void noWatermarkPassesTheLabelsThatASnapshotLacks() {
    SimulatedMachine away = findMachine("a", Role.SCORER);
    SimulatedMachine restored = findMachine("b", Role.SCORER);
    SimulatedMachine stale = findMachine("c", Role.SCORER);
    List<SimulatedMachine> coordinators =
        scenario.listMachines(node -> node.hasRole(Role.COORDINATOR));
    // No cut names the writes after the snapshot.
    coordinators.forEach(SimulatedMachine::kill);
    stale.kill();
    SimulatedMachine.Snapshot snapshot = restored.takeSnapshot();
    scenario.simulator.runForMillis(5000);
    away.kill();
    restored.restoreSnapshot(snapshot);

    startMachines(List.of(restored, stale));
    startMachines(coordinators);
    scenario.simulator.runForMillis(15_000);
    assertThat(cluster.readStatus().health().formatReasons().toString())
        .contains("nodes confirm " + restored.getId());
    cluster.start(away.getId());

    scenario.assertAuditPasses();
  }

  @ParameterizedTest
  @CsvSource({"20000, 65000", "5000, 45000", "29000, 500000"})
  void theStatusTimeDoesNotGoBackAfterEveryMachineHasRebooted(long runMillis, long outageMillis) {
    assertStatusTimeOutlastsOutage(runMillis, outageMillis);

    long timeWithoutController = cluster.readStatus().now();
    startMachines(listZone("a"));
    cluster.flush();
    assertThat(cluster.readStatus().now())
        .isBetween(timeWithoutController, scenario.simulator.getEventTime());
  }

  @Test
  @ExpectedToFail(
      value = "replica-7: a held clock restarts from a time that is saved only every 30 s",
      withExceptions = AssertionError.class)
  void theStatusTimeDoesNotGoBackAfterAnOutageThatHoldsTheClock() {
    assertStatusTimeOutlastsOutage(20_000, 700_000);
  }

  private void assertStatusTimeOutlastsOutage(long runMillis, long outageMillis) {
    scenario.clients.stop();
    scenario.simulator.runForMillis(runMillis);
    long timeBeforeOutage = cluster.readStatus().now();
    scenario.simulator.getMachines().forEach(SimulatedMachine::losePower);
    scenario.simulator.runForMillis(outageMillis);

    startMachines(listZone("b"));
    startMachines(listZone("c"));
    scenario.simulator.runForMillis(5000);

    assertThat(cluster.readStatus().now()).isGreaterThanOrEqualTo(timeBeforeOutage);
  }

  private List<SimulatedMachine> listZone(String zone) {
    return scenario.listMachines(node -> node.zone().equals(zone));
  }

  private SimulatedMachine findMachine(String zone, Role role) {
    return scenario.listMachines(node -> node.zone().equals(zone) && node.hasRole(role)).getFirst();
  }

  private void startMachines(List<SimulatedMachine> machines) {
    machines.forEach(machine -> cluster.start(machine.getId()));
  }
}
