package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk that hangs and never returns, on each role. All durations are simulated. */
class HungDiskTest {
  private static final long MAX_GAP_MILLIS = 15_000;

  /** Longer than the metadata store can hold cuts that are not archived. */
  private static final long FAULT_MILLIS = 60_000;

  @ParameterizedTest
  @CsvSource({
    "3, controller, SYNCS", "3, controller, ALL_CALLS", "3, trainer, ALL_CALLS",
        "9, controller, SYNCS",
    "9, trainer, SYNCS", "9, scorer, ALL_CALLS", "9, joiner, SYNCS", "9, joiner, ALL_CALLS"
  })
  void costsAtMost15SecondsOfCutsAndModels(int nodeCount, String duty, SimulatedDisk.Hang hang) {
    Scenario scenario = new Scenario(1, nodeCount);
    SimulatedMachine machine = scenario.findMachine(duty);
    machine.getDisk().setHang(hang);

    Scenario.Gaps gaps = scenario.measureGaps(FAULT_MILLIS);

    assertThat(gaps.cutMillis()).isLessThanOrEqualTo(MAX_GAP_MILLIS);
    assertThat(gaps.modelMillis()).isLessThanOrEqualTo(MAX_GAP_MILLIS);
    assertThat(scenario.cluster.readStatus().health().formatReasons())
        .anyMatch(
            reason -> reason.startsWith("the disk of node " + machine.getId() + " is stalled"));
    machine.getDisk().setHang(SimulatedDisk.Hang.NONE);
    scenario.waitUntilReplicated();
    scenario.assertAuditPasses();
  }

  @ParameterizedTest
  @CsvSource({"3, controller", "9, joiner"})
  void movesTheRolesOfANodeWhoseSyncsAreSlow(int nodeCount, String duty) {
    Scenario scenario = new Scenario(1, nodeCount);
    SimulatedMachine machine = scenario.findMachine(duty);

    machine.getDisk().setSyncMicros(1_500_000);
    scenario.simulator.runForMillis(20_000);
    Scenario.Gaps gaps = scenario.measureGaps(30_000);

    assertThat(gaps.modelMillis()).isLessThanOrEqualTo(MAX_GAP_MILLIS);
    assertThat(machine.getProcess().isDiskStalled()).isTrue();
    machine.getDisk().setSyncMicros(500);
    scenario.waitUntilReplicated();
    scenario.assertAuditPasses();
  }

  @Test
  void aSlowNodeWorksAgainWhenAnotherZoneFails() {
    Scenario scenario = new Scenario(1, 3);
    List<SimulatedMachine> machines = scenario.simulator.getMachines();
    SimulatedMachine slow = machines.getFirst();
    slow.getDisk().setSyncMicros(1_500_000);
    scenario.simulator.waitUntil("the disk is slow", slow.getProcess()::isDiskStalled, 20_000);

    machines.getLast().kill();

    scenario.simulator.waitUntil(
        "the node works again", () -> !slow.getProcess().isDiskStalled(), 15_000);
    assertThat(scenario.simulator.runUntil(slow.getProcess()::isDiskStalled, 30_000)).isFalse();
  }

  /** An overloaded machine stops the threads of all its nodes, often and at different times. */
  @Test
  void deposesNoNodeOfAnOverloadedMachine() {
    Scenario scenario = new Scenario(1, 9);
    Simulator simulator = scenario.simulator;
    List<SimulatedMachine> machines = simulator.getMachines();
    SimulatedMachine controller = scenario.findMachine("controller");
    SplittableRandom random = new SplittableRandom(1);
    simulator.getNetwork().setFaults(0, 0, 0.3, 200);

    for (int round = 0; round < 100; round++) {
      long syncMicros = round / 20 % 2 == 0 ? 500 : 1_500_000;
      for (SimulatedMachine machine : machines) {
        machine.getDisk().setSyncMicros(syncMicros);
        simulator.scheduleMillis(random.nextInt(200), () -> machine.setPaused(true));
        simulator.scheduleMillis(200 + random.nextInt(200), () -> machine.setPaused(false));
      }
      simulator.runForMillis(600);
      assertThat(machines).noneMatch(machine -> machine.getProcess().isDiskStalled());
      assertThat(controller.getProcess().getMetrics().getValue("nodes_down")).isZero();
      assertThat(listControllers(scenario)).isSubsetOf(controller);
    }

    // The simulated metadata store ends a term whenever two coordinators are paused.
    simulator.waitUntil("a term has begun", () -> !listControllers(scenario).isEmpty(), 1000);
    assertThat(scenario.findMachine("controller")).isSameAs(controller);
  }

  private static List<SimulatedMachine> listControllers(Scenario scenario) {
    return scenario.listMachines(scenario::isController);
  }

  @Test
  void movesNoRoleIfEveryDiskIsSlow() {
    Scenario scenario = new Scenario(1, 3);
    List<SimulatedMachine> machines = scenario.simulator.getMachines();

    machines.forEach(machine -> machine.getDisk().setSyncMicros(400_000));
    machines.getFirst().getDisk().setSyncMicros(1_500_000);

    assertThat(
            scenario.simulator.runUntil(
                () -> machines.stream().anyMatch(machine -> machine.getProcess().isDiskStalled()),
                30_000))
        .isFalse();
  }
}
