package labeljoin.simulation.aggregates;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Predicate;
import labeljoin.aggregates.placement.Placement;
import labeljoin.core.config.Role;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Ten scorers lose a zone for longer than a move waits for it, in any step of an addition. */
class AggregateZoneLossTest {
  private static final String ADDED =
      "{name: merchant_sum, key: merchant_id, function: sum, feature: amount, window: 4h}";

  private static final List<Predicate<Placement>> STEPS =
      List.of(
          placement -> placement.next() != null,
          Placement::writesNext,
          placement -> placement.serving().declarations().size() == 10);

  @ParameterizedTest
  @MethodSource("labeljoin.simulation.aggregates.AggregateFaultTest#listFewSeeds")
  void noValueIsWrongOrMissing(long seed) {
    AggregateCluster fixture = new AggregateCluster(seed, 9);
    Simulator simulator = fixture.simulator;
    for (int index = 0; index < 7; index++) {
      fixture.addScorer("added" + index, List.of("a", "b", "c").get(index % 3));
    }
    fixture.waitForPlacement(
        placement -> placement.next() == null && placement.serving().slots().size() == 6);
    fixture.waitUntilReplicated();
    AggregateTraffic traffic = new AggregateTraffic(fixture);
    simulator.runForMillis(2000);
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().addAggregate(ADDED).thenApply(_ -> true));
    fixture.waitForPlacement(STEPS.get((int) (seed % STEPS.size())));

    String lostZone = List.of("a", "b", "c").get(simulator.getRandom().nextInt(3));
    List<SimulatedMachine> lost =
        simulator.getMachines().stream()
            .filter(machine -> machine.getSpec().zone().equals(lostZone))
            .toList();
    lost.forEach(SimulatedMachine::kill);
    fixture.waitForPlacement(STEPS.getLast());
    simulator.runForMillis(12_000);
    for (SimulatedMachine machine : lost) {
      if (machine.getSpec().hasRole(Role.SCORER) && simulator.getRandom().nextBoolean()) {
        machine.getDisk().wipe("aggregates/");
      }
      fixture.cluster.start(machine.getId());
      simulator.runForMillis(simulator.getRandom().nextInt(3000));
    }

    assertThat(traffic.checkRecords()).isEmpty();
  }
}
