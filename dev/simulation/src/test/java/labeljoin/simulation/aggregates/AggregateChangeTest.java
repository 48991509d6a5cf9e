package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.CONFIG_YAML;
import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import labeljoin.aggregates.placement.Placement;
import labeljoin.core.config.Role;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Aggregates are added to a running cluster, and retired. */
class AggregateChangeTest {
  /** {@link AggregateTraffic} checks it wherever a record has it. */
  private static final String ADDED =
      "{name: merchant_sum, key: merchant_id, function: sum, feature: amount, window: 4h}";

  private AggregateCluster fixture;
  private Simulator simulator;
  private int probeCount;

  @Test
  void anAddedAggregateCoversEarlierPaymentsAndTheOthersAreNeverMissing() {
    startCluster(1, CONFIG_YAML);
    AggregateTraffic traffic = new AggregateTraffic(fixture);
    simulator.runForMillis(4000);
    addAggregate(ADDED);
    assertThat(probe()).containsKey("merchant_count").doesNotContainKey("merchant_sum");
    waitForServing(10);
    simulator.runForMillis(3000);

    assertThat(probe()).containsEntry("merchant_sum", 5.0);
    assertThat(traffic.checkRecords()).isEmpty();
    assertThat(fixture.readAggregates("probe-0").getFirst()).doesNotContainKey("merchant_sum");
  }

  @Test
  void aClusterWithoutAggregatesGetsOneAndRetiresAndRestoresIt() {
    startCluster(2, CONFIG_YAML.replaceAll("(?s)aggregates:.*(?=label_sources)", ""));
    assertThat(probe()).isEmpty();
    assertThat(simulator.getNetwork().getRequestCounts().keySet())
        .noneMatch(name -> name.startsWith("aggregates."));
    addAggregate(ADDED);
    waitForServing(1);
    assertThat(probe()).isEqualTo(Map.of("merchant_sum", 5.0));

    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().retireAggregate("merchant_sum", false).thenApply(_ -> true));
    waitForServing(0);
    assertThat(probe()).isEmpty();
    long aggregateCut =
        fixture.cluster.callUntilAvailable(scorer -> scorer.scoring().readAggregateCut());
    assertThat(aggregateCut).as("an import waits for it").isPositive();
    for (SimulatedMachine machine : simulator.getMachines()) {
      assertThat(machine.getDisk().listPaths()).noneMatch(path -> path.startsWith("aggregates/"));
    }

    addAggregate(ADDED.replace("4h", "240m"));
    waitForServing(1);
    assertThat(probe()).isEqualTo(Map.of("merchant_sum", 15.0));
  }

  @Test
  void aBadDeclarationIsRefusedWithItsField() {
    startCluster(3, CONFIG_YAML);
    Map.of(
            ADDED.replace("merchant_sum", "amount"), "name",
            ADDED.replace("merchant_sum", "card_sum"), "name card_sum belongs",
            ADDED.replace("merchant_id", "amount"), "key",
            ADDED.replace("function: sum", "function: median"), "function",
            ADDED.replace("amount", "card"), "feature",
            ADDED.replace("4h", "31d"), "window")
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByKey())
        .forEach(
            entry ->
                assertThatThrownBy(() -> addAggregate(entry.getKey()))
                    .hasMessageStartingWith(entry.getValue()));
    assertThat(fixture.getSchema().listAggregates()).hasSize(9);
  }

  @ParameterizedTest
  @MethodSource("labeljoin.simulation.aggregates.AggregateFaultTest#listFewSeeds")
  void anAdditionSurvivesFailoversAndFaults(long seed) {
    startCluster(seed, CONFIG_YAML);
    AggregateTraffic traffic = new AggregateTraffic(fixture);
    List<SimulatedMachine> machines = simulator.getMachines();
    simulator.runForMillis(3000);
    addAggregate(ADDED);
    for (SimulatedMachine machine : machines) {
      if (machine.getSpec().hasRole(Role.COORDINATOR)) {
        simulator.runForMillis(simulator.getRandom().nextInt(4000));
        machine.kill();
        simulator.runForMillis(2500);
        fixture.cluster.start(machine.getId());
        fixture.injectFault(machines);
      }
    }
    simulator.runForMillis(6000);
    simulator.getNetwork().heal();
    simulator.getNetwork().setFaults(0, 0, 0, 0);
    waitForServing(10);
    traffic.settle();
    long settledMillis = simulator.getNowMillis();
    simulator.runForMillis(2000);

    assertThat(probe()).containsEntry("merchant_sum", 0.0);
    assertThat(traffic.checkRecords()).allMatch(sentMillis -> sentMillis < settledMillis);
  }

  private void startCluster(long seed, String configYaml) {
    fixture = new AggregateCluster(seed, 3, configYaml);
    simulator = fixture.simulator;
  }

  private void addAggregate(String declaration) {
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().addAggregate(declaration).thenApply(_ -> true));
  }

  private void waitForServing(int aggregateCount) {
    fixture.waitForPlacement(
        (Placement placement) -> placement.serving().declarations().size() == aggregateCount);
    simulator.runForMillis(100);
  }

  /** Returns the aggregates of a payment of 5, at a merchant that has no others. */
  private Map<String, Double> probe() {
    String requestId = "probe-" + probeCount++;
    var request =
        AggregateCluster.createRequest(requestId, simulator.getEventTime(), "probe", "probe", 5, 0);
    simulator.await(
        fixture.cluster.score(fixture.cluster.chooseScorer(), request, 1000), TIMEOUT_MILLIS);
    fixture.cluster.flush();
    return fixture.readAggregates(requestId).getFirst();
  }
}
