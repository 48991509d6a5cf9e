package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.util.List;
import java.util.Map;
import labeljoin.core.runtime.Endpoint;
import labeljoin.node.erasure.ErasureProtocol;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Rule 18: a later write of an erased id is discarded, so no aggregate counts it. */
class AggregateErasureTest {
  private static final String ERASED_ID = "erased";

  private final AggregateCluster fixture = new AggregateCluster(1, 3);

  @BeforeEach
  void eraseOneOfTwoPayments() {
    scorePayment("kept", "c", 0);
    scorePayment(ERASED_ID, "c", 0);
    ErasureProtocol.Status status =
        callController(
            ErasureProtocol.START, new ErasureProtocol.Selection(null, List.of(ERASED_ID)));
    for (int count = 0; count < 300 && status.state() == ErasureProtocol.State.RUNNING; count++) {
      fixture.simulator.runForMillis(100);
      status =
          callController(ErasureProtocol.GET_STATUS, new ErasureProtocol.JobId(status.jobId()));
    }
    Preconditions.checkState(status.state() == ErasureProtocol.State.DONE, "job is %s", status);
  }

  @Test
  @ExpectedToFail(
      value =
          "erasure-14: only the join knows the erased ids, and the copies store a request first",
      withExceptions = AssertionError.class)
  void aDiscardedWriteDoesNotCountBeforeItsCutIsApplied() {
    scorePayment(ERASED_ID, "d", 0);

    assertThat(probeAggregates("d")).containsEntry("card_count", 0.0);
  }

  @Test
  void noDiscardedWriteCountsOnceItsCutIsApplied() {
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
