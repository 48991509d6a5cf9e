package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.record.FeatureType;
import labeljoin.node.api.LabelService;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A scorer has missed an operator's command. */
class StaleStateTest {
  private static final long TIMEOUT_MILLIS = 30_000;
  private static final String CONFIG_YAML =
      """
      features: [{name: amount, type: float32}]
      label_sources: [{name: customer, partitions: 1}]
      windows: [1h]
      retention: 30d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;

  private final Simulator simulator =
      new Simulator(1, TestClusters.createSpec(9, ConfigParser.parse(CONFIG_YAML)));
  private final SimulatedCluster cluster = new SimulatedCluster(simulator);
  private final String staleId = cluster.getScorerIds().getFirst();

  @BeforeEach
  void waitForController() {
    cluster.flush();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aWatermarkDoesNotPassAnAddedPartition(boolean losesCoordinators) {
    runWhilePaused(scorer -> scorer.admin().resizeSource(0, 2));
    if (losesCoordinators) {
      listCoordinators().forEach(SimulatedMachine::kill);
    }
    CompletableFuture<?> sent = sendWatermark(0);
    simulator.waitUntil("the batch is answered", sent::isDone, TIMEOUT_MILLIS);
    assertThat(sent.isCompletedExceptionally()).isEqualTo(losesCoordinators);
    if (losesCoordinators) {
      listCoordinators().forEach(machine -> cluster.start(machine.getId()));
    }
    assertThat(cluster.flush().watermarks()).containsExactly(Times.NONE);
  }

  @Test
  void acceptsABatchOfAnAddedPartition() {
    runWhilePaused(scorer -> scorer.admin().resizeSource(0, 2));
    assertThat(simulator.await(sendWatermark(1), TIMEOUT_MILLIS).acceptedCount()).isZero();
  }

  @Test
  void twoScorersThatMissedAResizeDoNotRefuseTheAddedPartition() {
    runWithoutTwoScorers(scorer -> scorer.admin().resizeSource(0, 2));

    assertThat(awaitErrorCode(sendWatermark(1))).isEqualTo(ErrorCode.UNAVAILABLE);

    startOtherNodes();
    assertThat(awaitErrorCode(sendWatermark(1))).isNull();
    assertThat(awaitErrorCode(sendWatermark(2))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void aWatermarkOfTwoScorersThatMissedAResizeCountsOnlyForItsPartition() {
    runWithoutTwoScorers(scorer -> scorer.admin().resizeSource(0, 2)).forEach(cluster::confirmDisk);
    simulator.runForMillis(1000);
    long watermark = simulator.getEventTime() - 1000;
    assertThat(awaitErrorCode(sendWatermark(0))).isNull();

    startOtherNodes();

    CutSummary cut = cluster.flush();
    assertThat(cut.watermarks()).containsExactly(Times.NONE);
    assertThat(cut.sourceProgress().partitionWatermarks().get(0))
        .containsExactly(watermark, Times.NONE);
    assertThat(awaitErrorCode(sendWatermark(1))).isNull();
    assertThat(cluster.flush().watermarks()).containsExactly(watermark);
  }

  @Test
  void twoScorersThatMissedAnAddedFeatureAreNotCurrent() {
    runWithoutTwoScorers(scorer -> scorer.admin().addFeature("age", FeatureType.INT64));
    ClusterState state = cluster.getNode(staleId).state();

    assertThat(state.isSyncedWithPeers()).isTrue();
    assertThat(simulator.runUntil(state::isCurrent, 5000)).isFalse();
    assertThat(awaitErrorCode(state.confirmCurrent())).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void anUnknownPartitionIsRefusedThroughAFailover() {
    SimulatedMachine controller = findController();
    List<SimulatedMachine> standbys =
        listCoordinators().stream().filter(machine -> !machine.equals(controller)).toList();
    controller.kill();
    // A failover takes as long as a lease, so a successor could otherwise renew it in time.
    standbys.forEach(machine -> machine.setPaused(true));
    ClusterState state = cluster.getNode(staleId).state();
    simulator.waitUntil("the lease has ended", () -> !state.isCurrent(), TIMEOUT_MILLIS);
    standbys.forEach(machine -> machine.setPaused(false));

    assertThat(awaitErrorCode(sendWatermark(1))).isEqualTo(ErrorCode.INVALID_ARGUMENT);
  }

  @Test
  void aCommandOutlastsAPowerLossOfTheScorers() {
    for (String name : List.of("age", "height")) {
      cluster.callUntilAvailable(scorer -> scorer.admin().addFeature(name, FeatureType.INT64));
    }

    simulator.getMachines().forEach(SimulatedMachine::losePower);
    cluster.getScorerIds().forEach(cluster::start);
    simulator.runForMillis(8000);

    assertThat(cluster.getNode(staleId).state().getSchema().features()).hasSize(3);
  }

  @Test
  void acceptsWatermarksWithoutAController() {
    listCoordinators().forEach(machine -> machine.setPaused(true));
    long watermark = Times.NONE;
    for (int count = 0; count < 30; count++) {
      watermark = simulator.getEventTime() - 1000;
      simulator.await(sendWatermark(0), 1000);
      simulator.runForMillis(200);
    }
    listCoordinators().forEach(machine -> machine.setPaused(false));
    assertThat(cluster.flush().watermarks()).containsExactly(watermark);
  }

  @Test
  void aResumedScorerIsCurrentOnlyWithTheAddedFeature() {
    runWhilePaused(scorer -> scorer.admin().addFeature("age", FeatureType.INT64));
    ClusterState state = cluster.getNode(staleId).state();
    assertThat(state.isCurrent()).isFalse();
    simulator.waitUntil("the scorer is current", state::isCurrent, TIMEOUT_MILLIS);
    assertThat(state.getSchema().features()).hasSize(2);
  }

  @Test
  void aSuspendEndsTheLease() {
    long startMillis = simulator.getNowMillis();
    runWhilePaused(scorer -> scorer.admin().addFeature("age", FeatureType.INT64));
    simulator.getMachine(staleId).resumeFromSuspend(simulator.getNowMillis() - startMillis);
    ClusterState state = cluster.getNode(staleId).state();
    simulator.waitUntil("the scorer is current", state::isCurrent, TIMEOUT_MILLIS);
    assertThat(state.getSchema().features()).hasSize(2);
  }

  @Test
  void aPartitionedCoordinatorExportsNoOutdatedLag() {
    SimulatedMachine coordinator = listCoordinators().getFirst();
    var metrics = coordinator.getProcess().getMetrics();
    simulator.runForMillis(2000);
    assertThat(metrics.getValue("join_lag_cuts")).isNotNaN();

    simulator.getNetwork().isolate(coordinator.getId());
    simulator.runForMillis(15_000);

    assertThat(metrics.getValue("join_lag_cuts")).isNaN();
    assertThat(metrics.getValue("training_refused")).isNaN();
    assertThat(metrics.getValue("cut_age_seconds")).isGreaterThan(5);
    assertThat(metrics.getValue("under_replicated")).isPositive();
  }

  /** The controller's own node asks it first, and its successor's command has returned. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1500, 5000})
  void aDeposedControllerRenewsNoLease(long delayMillis) {
    SimulatedMachine deposed = findController();
    deposed.setPaused(true);
    simulator.runForMillis(delayMillis);
    cluster.callUntilAvailable(scorer -> scorer.admin().addFeature("age", FeatureType.INT64));
    simulator.getNetwork().isolate(deposed.getId());
    deposed.setPaused(false);

    ClusterState state = cluster.getNode(deposed.getId()).state();
    assertThat(
            simulator.runUntil(
                () -> state.isCurrent() && state.getSchema().features().size() < 2, 5000))
        .isFalse();
  }

  @Test
  void aScorerStaysSyncedWithItsPeersWithoutAController() {
    listCoordinators().forEach(machine -> machine.setPaused(true));
    simulator.runForMillis(3000);
    ClusterState state = cluster.getNode(staleId).state();
    assertThat(simulator.runUntil(() -> !state.isSyncedWithPeers(), TIMEOUT_MILLIS)).isFalse();
  }

  /** Afterwards only the two returned scorers run, which were down during {@code command}. */
  private List<String> runWithoutTwoScorers(
      Function<SimulatedScorer, CompletableFuture<?>> command) {
    String staleZone = simulator.getMachine(staleId).getSpec().zone();
    String peerId =
        cluster.getScorerIds().stream()
            .filter(nodeId -> !simulator.getMachine(nodeId).getSpec().zone().equals(staleZone))
            .findFirst()
            .orElseThrow();
    List<String> staleIds = List.of(staleId, peerId);
    staleIds.forEach(nodeId -> simulator.getMachine(nodeId).kill());
    cluster.callUntilAvailable(scorer -> command.apply(scorer).thenApply(_ -> true));
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    staleIds.forEach(cluster::start);
    simulator.runForMillis(5000);
    return staleIds;
  }

  private void startOtherNodes() {
    simulator.getMachines().stream()
        .filter(machine -> !machine.isRunning())
        .forEach(machine -> cluster.start(machine.getId()));
    simulator.waitUntil(
        "the scorer is current", cluster.getNode(staleId).state()::isCurrent, TIMEOUT_MILLIS);
  }

  private @Nullable ErrorCode awaitErrorCode(CompletableFuture<?> result) {
    simulator.waitUntil("the call is answered", result::isDone, TIMEOUT_MILLIS);
    return result.isCompletedExceptionally()
        ? ((ServiceException) ServiceException.unwrap(result.exceptionNow())).getCode()
        : null;
  }

  private SimulatedMachine findController() {
    return listCoordinators().stream()
        .filter(machine -> machine.getProcess().getMetrics().getValue("controller_epoch") > 0)
        .findAny()
        .orElseThrow();
  }

  private void runWhilePaused(Function<SimulatedScorer, CompletableFuture<?>> command) {
    simulator.getMachine(staleId).setPaused(true);
    simulator.runForMillis(1000);
    simulator.await(
        cluster.call(
            cluster.getScorerIds().getLast(),
            TIMEOUT_MILLIS,
            scorer -> command.apply(scorer).thenApply(_ -> true)),
        TIMEOUT_MILLIS);
    simulator.getMachine(staleId).setPaused(false);
  }

  private CompletableFuture<LabelService.Receipt> sendWatermark(int partition) {
    var batch =
        new LabelService.Batch("customer", partition, List.of(), simulator.getEventTime() - 1000);
    return cluster.call(staleId, TIMEOUT_MILLIS, scorer -> scorer.labels().append(batch));
  }

  private List<SimulatedMachine> listCoordinators() {
    return simulator.getMachines().stream()
        .filter(machine -> machine.getSpec().hasRole(Role.COORDINATOR))
        .toList();
  }
}
