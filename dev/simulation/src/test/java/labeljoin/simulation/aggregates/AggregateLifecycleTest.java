package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.HOUR_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.SPEED;
import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.aggregates.placement.Placement;
import labeljoin.control.cut.CutStore;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.simulation.SimulatedCluster;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.LabelBatch;
import org.junit.jupiter.api.Test;

/** The aggregates across a restore's gap in the cuts, a longer retention and a move of the join. */
class AggregateLifecycleTest {
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 360}
      features: [{name: amount, type: float32}, {name: card, type: string, log_only: true}]
      aggregates: [{name: card_count, key: card, function: count, window: 8h}]
      label_sources: [{name: customer}]
      windows: [1h]
      retention: 8h
      dedupe_window: 1h
      training: {interval: 1h}
      """;

  private final AggregateCluster fixture = new AggregateCluster(1, 9, CONFIG_YAML);
  private final Simulator simulator = fixture.simulator;
  private final SimulatedCluster cluster = fixture.cluster;

  @Test
  void theCopiesKeepServingAcrossAGapInTheCuts() {
    scorePayment("first", simulator.getEventTime());
    fixture.applyCuts();
    List<SimulatedMachine> coordinators =
        simulator.getMachines().stream()
            .filter(machine -> machine.getSpec().hasRole(Role.COORDINATOR))
            .toList();
    var context = cluster.getScorer(cluster.chooseScorer()).services().context();
    Placement expectedPlacement = getPlacement();
    long lastCut = cluster.flush().number();
    coordinators.forEach(SimulatedMachine::kill);
    simulator.runForMillis(1000);
    Map<String, byte[]> metadata = new TreeMap<>();
    CutStore.skipCuts(metadata, context, lastCut, lastCut + 1_000_003);
    metadata.forEach(simulator.getMetadata()::putEntry);
    coordinators.forEach(machine -> cluster.start(machine.getId()));

    List<String> requestIds = IntStream.range(0, 250).mapToObj(index -> "later" + index).toList();
    for (String requestId : requestIds) {
      scorePayment(requestId, simulator.getEventTime());
      simulator.runForMillis(20);
    }

    assertThat(cluster.flush().number()).isGreaterThan(1_000_000);
    assertThat(getPlacement()).as("no copy is rebuilt").isEqualTo(expectedPlacement);
    for (int index = 0; index < requestIds.size(); index++) {
      assertThat(fixture.readAggregates(requestIds.get(index)).getFirst())
          .containsEntry("card_count", index + 1.0);
    }
  }

  /** Rule 14 computes a new aggregate from the retained predictions. */
  @Test
  void aWindowThatOutlastsTheEarlierRetentionCountsExactlyTheUnexpiredPayments() {
    scorePayment("expired", simulator.getEventTime() - 7 * HOUR_MILLIS);
    scorePayment("kept", simulator.getEventTime() - 3 * HOUR_MILLIS);
    var heartbeat = new LabelBatch("customer", 0, List.of(), simulator.getEventTime());
    simulator.await(
        cluster.sendLabels(cluster.chooseScorer(), heartbeat, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
    simulator.runForMillis(3 * HOUR_MILLIS / SPEED);

    cluster.callUntilAvailable(
        scorer -> scorer.admin().setRetention(48 * HOUR_MILLIS).thenApply(_ -> true));
    cluster.callUntilAvailable(
        scorer ->
            scorer
                .admin()
                .addAggregate("{name: day_count, key: card, function: count, window: 1d}")
                .thenApply(_ -> true));
    simulator.runForMillis(40_000);
    scorePayment("probe", simulator.getEventTime());
    cluster.flush();

    assertThatThrownBy(() -> fixture.readAggregates("expired")).hasMessageContaining("no record");
    assertThat(fixture.readAggregates("probe").getFirst()).containsEntry("day_count", 1.0);
  }

  @Test
  void spillFilesOfSlowCopiesOutliveNoSplitOrMoveOfTheirPartitions() {
    // No page is spilled for a single copy.
    for (String scorerId : cluster.getScorerIds().subList(1, 3)) {
      simulator
          .getCluster()
          .getInitialNodes(Role.JOINER)
          .forEach(joiner -> simulator.getNetwork().blockCalls(scorerId, joiner.id()));
    }
    for (int index = 0; index < 100; index++) {
      scorePayment("pay" + index, simulator.getEventTime());
      simulator.runForMillis(50);
    }
    List<String> spillFiles = listSpillFiles();
    assertThat(spillFiles).isNotEmpty();

    String drainedId = spillFiles.getFirst().split("/", 2)[0];
    String zone = simulator.getMachine(drainedId).getSpec().zone();
    for (int index = 0; index < 2; index++) {
      simulator.addMachine(
          new NodeSpec(
              "added" + index, zone, List.of(Role.JOINER), "127.0.0.1", 9900 + 10 * index));
      cluster.start("added" + index);
    }
    simulator.getNetwork().heal();
    fixture.drainScorer(drainedId);
    simulator.runForMillis(30_000);

    assertThat(listSpillFiles()).noneMatch(path -> path.startsWith(drainedId + "/"));
    scorePayment("probe", simulator.getEventTime());
    cluster.flush();
    assertThat(fixture.readAggregates("probe").getFirst()).containsEntry("card_count", 100.0);
  }

  private Placement getPlacement() {
    return cluster.getScorer(cluster.chooseScorer()).services().state().get(Placement.STATE_KEY);
  }

  private List<String> listSpillFiles() {
    return simulator.getMachines().stream()
        .flatMap(
            machine ->
                machine.getDisk().listPaths().stream().map(path -> machine.getId() + "/" + path))
        .filter(path -> path.contains("-spill"))
        .toList();
  }

  private void scorePayment(String requestId, long eventTime) {
    var request = createRequest(requestId, eventTime, "m", "c", 1, 0);
    simulator.await(
        cluster.score(cluster.getScorerIds().getFirst(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }
}
