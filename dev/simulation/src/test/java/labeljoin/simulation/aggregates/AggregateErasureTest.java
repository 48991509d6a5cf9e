package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.control.admin.SchemaRegistry;
import labeljoin.control.source.SourceStorage;
import labeljoin.core.aggregate.RecentErasures;
import labeljoin.core.config.ClusterSpec;
import labeljoin.core.runtime.Endpoint;
import labeljoin.node.erasure.ErasureCoordinator;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rule 18: a later write of an erased id is discarded, so no aggregate counts it. */
class AggregateErasureTest {
  private static final String ERASED_ID = "erased";

  private final AggregateCluster fixture = new AggregateCluster(1, 3);

  @BeforeEach
  void eraseOneOfTwoPayments() {
    scorePayment("kept", "c", 0);
    scorePayment(ERASED_ID, "c", 0);
    eraseIds(List.of(ERASED_ID));
  }

  private void eraseIds(List<String> requestIds) {
    ErasureProtocol.Status status =
        callController(ErasureProtocol.START, new ErasureProtocol.Selection(null, requestIds));
    for (int count = 0; count < 300 && status.state() == ErasureProtocol.State.RUNNING; count++) {
      fixture.simulator.runForMillis(100);
      status =
          callController(ErasureProtocol.GET_STATUS, new ErasureProtocol.JobId(status.jobId()));
    }
    Preconditions.checkState(status.state() == ErasureProtocol.State.DONE, "job is %s", status);
  }

  @Test
  void aDiscardedWriteDoesNotCountBeforeItsCutIsApplied() {
    scorePayment(ERASED_ID, "d", 0);

    assertThat(probeAggregates("d")).containsEntry("card_count", 0.0);
  }

  @Test
  void aDiscardedWriteDoesNotCountAfterALaterErasureAndARestart() {
    eraseIds(List.of("other"));
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.waitUntilReplicated();
    fixture.simulator.runForMillis(10_000);
    eraseIds(List.of("third"));
    scorePayment(ERASED_ID, "d", 0);

    assertThat(probeAggregates("d")).containsEntry("card_count", 0.0);
  }

  @Test
  @ExpectedToFail(
      value =
          "erasure-14: only the join knows all erased ids, and the copies store a request first",
      withExceptions = AssertionError.class)
  void aDiscardedWriteOfAnEarlierErasureDoesNotCountBeforeItsCutIsApplied() {
    displaceRecentErasures();
    scorePayment(ERASED_ID, "d", 0);

    assertThat(probeAggregates("d")).containsEntry("card_count", 0.0);
  }

  private void displaceRecentErasures() {
    eraseIds(
        IntStream.range(0, RecentErasures.MAX_ID_COUNT).mapToObj(index -> "x" + index).toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noDiscardedWriteCountsOnceItsCutIsApplied(boolean isRecent) {
    if (!isRecent) {
      displaceRecentErasures();
    }
    for (int attempt = 0; attempt < 3; attempt++) {
      scorePayment(ERASED_ID, "c", attempt);
      scorePayment(ERASED_ID, "d", 0);
      fixture.applyCuts();
    }

    assertThat(probeAggregates("c"))
        .containsEntry("card_count", 1.0)
        .containsEntry("merchant_count", 1.0);
    assertThat(probeAggregates("d")).containsEntry("card_count", 0.0);
  }

  /**
   * The job logs its tombstones in batches, of which each waits for the other scorers' timeouts.
   */
  @Test
  void aRestoredClusterCountsNoPaymentOfItsErasuresFile() {
    fixture.applyCuts();
    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      machine.kill();
      machine.getDisk().wipe("aggregates/");
    }
    fixture.simulator.runForMillis(1000);
    Map<String, byte[]> metadata = new TreeMap<>();
    ErasureCoordinator.addRestoreJob(
        metadata,
        Stream.concat(IntStream.range(0, 6000).mapToObj(index -> "x" + index), Stream.of("kept"))
            .toList());
    metadata.forEach(fixture.simulator.getMetadata()::putEntry);
    fixture
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.name().equals("erasure.log-tombstones"));
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.simulator.runForMillis(15_000);
    scorePayment("early", "c", 0);

    fixture.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    fixture.simulator.runForMillis(10_000);
    fixture.waitUntilReplicated();

    assertThat(fixture.readAggregates("early").getFirst()).doesNotContainKey("card_count");
    assertThat(probeAggregates("c")).containsEntry("card_count", 1.0);
  }

  @Test
  void aRestoredClusterCountsNoPaymentThatItsSourceHadExpired() {
    fixture.applyCuts();
    long expiryTime = fixture.simulator.getEventTime();
    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      machine.kill();
      machine.getDisk().wipe("aggregates/");
    }
    fixture.simulator.runForMillis(1000);
    ClusterSpec spec = fixture.simulator.getCluster();
    Map<String, byte[]> metadata = new TreeMap<>();
    SchemaRegistry.addRestoreTimes(
        metadata, spec.clockAnchorWallMillis() + fixture.simulator.getNowMillis(), expiryTime);
    SourceStorage.requireResend(metadata, spec.config());
    metadata.forEach(fixture.simulator.getMetadata()::putEntry);
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.waitUntilReplicated();

    assertThat(probeAggregates("c")).containsEntry("card_count", 0.0);
  }

  private Map<String, Double> probeAggregates(String card) {
    scorePayment("probe-" + card, card, 0);
    fixture.cluster.flush();
    return fixture.readAggregates("probe-" + card).getFirst();
  }

  private void scorePayment(String requestId, String card, int attempt) {
    var request = createRequest(requestId, fixture.simulator.getEventTime(), "m", card, 1, attempt);
    fixture.simulator.await(
        fixture.cluster.score(fixture.cluster.chooseScorer(), request, TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
  }

  private <Q, R> R callController(Endpoint<Q, R> endpoint, Q request) {
    return fixture.cluster.callUntilAvailable(
        scorer ->
            scorer
                .services()
                .state()
                .callController(endpoint, request, TIMEOUT_MILLIS, scorer.loop()));
  }
}
