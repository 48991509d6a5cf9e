package labeljoin.simulation.training;

import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.config.Role;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.scoring.ScoreResult;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class VersionChangeRetryTest {
  private final TrainingFixture fixture = new TrainingFixture(1, 9);

  @Test
  void anUnjoinedRecordKeepsItsAnswerIfAVersionTakesEffectBeforeItsRetry() {
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    fixture.runAdminCommand(ModelAdmin::pause);
    fixture.simulator.runForMillis(6000);
    long eventTime = fixture.simulator.getEventTime() - 24 * 3_600_000;
    blockEndpoints(Set.of("join.shuffle"));
    ScoreReply first = fixture.simulator.await(sendPayment("retried", eventTime), TIMEOUT_MILLIS);

    fixture.runAdminCommand(admin -> admin.rollback(1));
    fixture.simulator.runForMillis(2000);

    assertThat(fixture.simulator.await(sendPayment("retried", eventTime), TIMEOUT_MILLIS))
        .isEqualTo(first);
  }

  @Test
  void aRecordKeepsItsAnswerIfAVersionTakesEffectDuringItsSlowAppend() {
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    fixture.runAdminCommand(ModelAdmin::pause);
    fixture.simulator.runForMillis(6000);
    long effectiveFrom = fixture.runAdminCommand(admin -> admin.rollback(1)).effectiveFrom();
    fixture.simulator.runForMillis((effectiveFrom - fixture.simulator.getEventTime()) / 3600 - 300);
    fixture
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.name().matches("log\\.(append-.*|fetch)"));
    // It leaves the retry horizon during its append.
    long recentTime = fixture.simulator.getEventTime() - 10 * 3_600_000;
    CompletableFuture<ScoreReply> first = sendPayment("retried", recentTime);
    fixture.simulator.runForMillis(2400);
    assertThat(first).isNotDone();
    blockEndpoints(Set.of("join.shuffle"));
    fixture.simulator.scheduleMillis(2000, () -> blockEndpoints(Set.of()));

    ScoreReply expected = fixture.simulator.await(first, TIMEOUT_MILLIS);

    assertThat(fixture.simulator.await(sendPayment("retried", recentTime, 1), TIMEOUT_MILLIS))
        .isEqualTo(expected);
  }

  /** The pause falls between the choice of the version and the append. */
  @Test
  void aScorerThatIsPausedBeforeItsAppendAnswersAsAnyOther() {
    fixture.waitForVersions(15, TIMEOUT_MILLIS);
    String scorerId = fixture.cluster.getScorerIds().getFirst();
    SimulatedMachine machine = fixture.simulator.getMachine(scorerId);
    long eventTime = fixture.simulator.getEventTime() - 11 * 3_600_000;
    fixture.simulator.await(sendPayment("loads-the-version", eventTime), TIMEOUT_MILLIS);
    PredictionRecord payment =
        new PredictionRecord(fixture.simulator.getCluster().config().initialSchema());
    payment.requestId[payment.requestIdLength++] = 'p';
    payment.merchantId[payment.merchantIdLength++] = 'm';
    payment.merchantId[payment.merchantIdLength++] = '0';
    payment.eventTime = eventTime;
    CompletableFuture<ScoreResult> first =
        fixture.cluster.call(
            scorerId,
            TIMEOUT_MILLIS,
            scorer -> {
              var result = scorer.batchScorer().score(payment);
              machine.setPaused(true);
              return result;
            });
    fixture.simulator.waitUntil(
        "the scorer is paused", () -> !machine.isResponsive(), TIMEOUT_MILLIS);
    int pausedVersion = scoreCurrentPayment("before");
    fixture.simulator.runForMillis(10_000);
    assertThat(scoreCurrentPayment("after")).isGreaterThan(pausedVersion + 2);
    blockEndpoints(Set.of("join.shuffle"));
    machine.setPaused(false);

    ScoreResult result = fixture.simulator.await(first, TIMEOUT_MILLIS);
    ScoreReply retry = fixture.simulator.await(sendPayment("p", eventTime, 1), TIMEOUT_MILLIS);

    assertThat(retry.modelVersion()).isPositive().isEqualTo(result.modelVersion());
    assertThat(retry.score()).isEqualTo(result.score());
  }

  private int scoreCurrentPayment(String requestId) {
    return fixture
        .simulator
        .await(sendPayment(requestId, fixture.simulator.getEventTime(), 1), TIMEOUT_MILLIS)
        .modelVersion();
  }

  /** The old payment leaves the retry horizon during the append that both payments share. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void noPaymentOfASlowAppendWaitsForTheJoin(boolean joinersDown) {
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    if (joinersDown) {
      fixture.simulator.getMachines().stream()
          .filter(machine -> machine.getSpec().hasRole(Role.JOINER))
          .forEach(SimulatedMachine::kill);
    }
    fixture
        .simulator
        .getNetwork()
        .setFilter(
            (_, _, endpoint, _) ->
                endpoint.name().matches("log\\.(append-.*|fetch)|join\\.shuffle"));
    long now = fixture.simulator.getEventTime();
    CompletableFuture<ScoreReply> old = sendPayment("old", now - 10 * 3_600_000);
    CompletableFuture<ScoreReply> current = sendPayment("current", now);
    fixture.simulator.runForMillis(1500);
    assertThat(current).isNotDone();
    blockEndpoints(Set.of("join.shuffle"));

    fixture.simulator.await(current, TIMEOUT_MILLIS);

    fixture.simulator.await(old, 25);
  }

  private CompletableFuture<ScoreReply> sendPayment(String requestId, long eventTime) {
    return sendPayment(requestId, eventTime, 0);
  }

  private CompletableFuture<ScoreReply> sendPayment(
      String requestId, long eventTime, int scorerIndex) {
    return fixture.cluster.score(
        fixture.cluster.getScorerIds().get(scorerIndex),
        new ScoreRequest(requestId, eventTime, "m0", Map.of(), 0),
        TIMEOUT_MILLIS);
  }

  private void blockEndpoints(Set<String> names) {
    fixture
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> names.contains(endpoint.name()));
  }
}
