package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import labeljoin.aggregates.placement.PlacementProtocol;
import labeljoin.core.config.Role;
import labeljoin.core.runtime.Endpoint;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.simulation.SimulatedCluster;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The copies of the aggregates after the join has lost or purged rows that they count. */
class AggregateHistoryLossTest {
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 360}
      features: [{name: amount, type: float32}, {name: card, type: string, log_only: true}]
      aggregates: [{name: card_count, key: card, function: count, window: 1d}]
      label_sources: [{name: customer}]
      windows: [1h]
      retention: 2d
      dedupe_window: 4h
      training: {interval: 1h}
      """;

  private final AggregateCluster fixture = new AggregateCluster(1, 9, CONFIG_YAML);
  private final Simulator simulator = fixture.simulator;
  private final SimulatedCluster cluster = fixture.cluster;
  private final List<String> scorerIds = cluster.getScorerIds();
  private final List<SimulatedMachine> joiners =
      simulator.getMachines().stream()
          .filter(machine -> machine.getSpec().hasRole(Role.JOINER))
          .toList();

  @BeforeEach
  void scoreTwoPayments() {
    scorePayment(scorerIds.getFirst(), "first", 0);
    scorePayment(scorerIds.getFirst(), "second", 0);
    fixture.applyCuts();
  }

  @Test
  void anErasedPaymentDoesNotCount() {
    waitForErasure(startErasure("first", "second"));

    assertThat(probeEachScorer()).containsOnly(0.0);
  }

  @Test
  void anErasedPaymentThatWasDeclaredLostDoesNotCount() {
    loseJoinPartitions();

    waitForErasure(startErasure("first", "second"));

    assertThat(probeEachScorer()).containsOnly(0.0);
  }

  /** The move cannot end while the scorers cannot scan the join. */
  @Test
  void anErasureWaitsForTheRebuildAcrossAControllerFailover() {
    blockScansOfTheJoin();
    loseJoinPartitions();
    simulator.getMachines().stream()
        .filter(machine -> machine.getSpec().hasRole(Role.COORDINATOR))
        .forEach(machine -> cluster.start(machine.getId()));
    ErasureProtocol.Status started = startErasure("first");
    simulator.runForMillis(5000);
    assertThat(
            callController(ErasureProtocol.GET_STATUS, new ErasureProtocol.JobId(started.jobId())))
        .matches(status -> status.toString().contains("without the lost payments"));

    simulator.getNetwork().heal();
    waitForErasure(started);

    assertThat(probeEachScorer()).containsOnly(0.0);
  }

  @Test
  void aRebuiltCopyAgreesWithTheOthers() {
    rebuildLastCopy();

    assertThat(probeEachScorer()).containsOnly(2.0);
  }

  @Test
  void aRebuiltCopyAgreesWithTheOthersAfterADeclaredLoss() {
    loseJoinPartitions();

    rebuildLastCopy();

    List<Double> counts = probeEachScorer();
    assertThat(counts).containsOnly(counts.getFirst());
  }

  @Test
  void laggingCopiesKeepServing() {
    blockScansOfTheJoin();

    assertThat(countMissingValuesAfterLag()).isZero();
  }

  @Test
  void laggingCopiesKeepServingAfterAnErasure() {
    blockScansOfTheJoin();
    ErasureProtocol.Status started = startErasure("first");

    assertThat(countMissingValuesAfterLag()).isZero();
    waitForErasure(started);
    assertThat(probeEachScorer()).containsOnly(201.0);
  }

  /** The controller gets no report of the copies, and so moves none. */
  @Test
  void expiredCopiesThatNoMoveReplacesAreRebuilt() {
    blockScansOfTheJoin();
    startErasure("first");
    simulator.runForMillis(60_000);
    simulator.getNetwork().heal();
    simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.equals(PlacementProtocol.POLL));
    simulator.runForMillis(60_000);

    assertThat(probeEachScorer()).containsOnly(1.0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void expiredCopiesAreRebuiltAtOnceIfNewOnesLackSpace(int fullDiskCount) {
    blockScansOfTheJoin();
    startErasure("first");
    simulator.runForMillis(60_000);
    for (String scorerId : scorerIds.subList(0, fullDiskCount)) {
      SimulatedMachine machine = simulator.getMachine(scorerId);
      var limits = machine.getProcess().getLimits();
      machine
          .getDisk()
          .setCapacityBytes(
              machine.getDisk().getUsedBytes()
                  + limits.log().reservedDiskBytes()
                  + limits.join().minUsableBytes() * 2 / 5);
    }
    simulator.getNetwork().heal();
    simulator.runForMillis(10_000);

    for (int attempt = 0; attempt < scorerIds.size(); attempt++) {
      scorePayment(scorerIds.get(attempt), "probe", attempt);
    }
    cluster.flush();
    assertThat(fixture.readAggregates("probe"))
        .map(values -> values.get("card_count"))
        .containsExactly(1.0, 1.0, 1.0);
  }

  private void loseJoinPartitions() {
    // The log is truncated meanwhile, so the partitions cannot be replayed.
    simulator.runForMillis(20_000);
    joiners.forEach(SimulatedMachine::kill);
    joiners.forEach(machine -> machine.getDisk().restoreSnapshot(Map.of()));
    joiners.forEach(machine -> cluster.start(machine.getId()));
    simulator.runForMillis(10_000);
    List<String> losses = cluster.callUntilAvailable(scorer -> scorer.admin().declareDataLost());
    Preconditions.checkState(!losses.isEmpty(), "no partition was declared lost");
    fixture.applyCuts();
  }

  private void rebuildLastCopy() {
    SimulatedMachine machine = simulator.getMachine(scorerIds.getLast());
    machine.kill();
    machine.getDisk().wipe("aggregates/");
    cluster.start(machine.getId());
    fixture.waitUntilReplicated();
    simulator.runForMillis(5000);
  }

  private void blockScansOfTheJoin() {
    for (String scorerId : scorerIds) {
      joiners.forEach(joiner -> simulator.getNetwork().blockCalls(scorerId, joiner.getId()));
    }
  }

  /** Heals the network after an eighth of the retention, and then scores for 4 s. */
  private long countMissingValuesAfterLag() {
    simulator.runForMillis(60_000);
    simulator.getNetwork().heal();
    List<String> requestIds = IntStream.range(0, 200).mapToObj(index -> "later" + index).toList();
    for (String requestId : requestIds) {
      scorePayment(scorerIds.getFirst(), requestId, 0);
      simulator.runForMillis(20);
    }
    cluster.flush();
    return requestIds.stream()
        .filter(id -> fixture.readAggregates(id).getFirst().isEmpty())
        .count();
  }

  /** Returns the card's count that each scorer logs for an attempt of one payment. */
  private List<Double> probeEachScorer() {
    for (int attempt = 0; attempt < scorerIds.size(); attempt++) {
      scorePayment(scorerIds.get(attempt), "probe", attempt);
      fixture.applyCuts();
      simulator.runForMillis(5000);
    }
    return fixture.readAggregates("probe").stream()
        .map(values -> Objects.requireNonNull(values.get("card_count"), "card_count is missing"))
        .toList();
  }

  private void scorePayment(String scorerId, String requestId, int attempt) {
    var request = createRequest(requestId, simulator.getEventTime(), "m", "c", 1, attempt);
    simulator.await(cluster.score(scorerId, request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }

  private ErasureProtocol.Status startErasure(String... requestIds) {
    return callController(
        ErasureProtocol.START, new ErasureProtocol.Selection(null, List.of(requestIds)));
  }

  private void waitForErasure(ErasureProtocol.Status started) {
    simulator.runForMillis(10_000);
    ErasureProtocol.Status status =
        callController(ErasureProtocol.GET_STATUS, new ErasureProtocol.JobId(started.jobId()));
    Preconditions.checkState(status.state() == ErasureProtocol.State.DONE, "job is %s", status);
  }

  private <Q, R> R callController(Endpoint<Q, R> endpoint, Q request) {
    return cluster.callUntilAvailable(
        scorer ->
            scorer
                .services()
                .state()
                .callController(endpoint, request, TIMEOUT_MILLIS, scorer.loop()));
  }
}
