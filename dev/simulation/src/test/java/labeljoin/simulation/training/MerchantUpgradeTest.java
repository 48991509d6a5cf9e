package labeljoin.simulation.training;

import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.core.config.Role;
import labeljoin.core.join.JoinReader;
import labeljoin.core.record.Decisions;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code merchant_fraud_rate} before and after {@code upgrade finalize}. */
class MerchantUpgradeTest {
  private static final int PAYMENT_COUNT = 100;
  private static final float EXPLORE_SHARE = 0.125f;

  private TrainingFixture fixture;
  private Simulator simulator;
  private int requestCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void fraudsCountAsInRelease040UntilTheUpgradeIsFinalizedAndThenByRule15(long seed) {
    fixture =
        TrainingFixture.createUnfinalized(
            seed,
            3,
            SteadyTraffic.CONFIG_YAML.replace(
                "label_sources: [", "label_sources: [{name: decision}, "));
    simulator = fixture.simulator;
    sendDecisionWatermarks();
    fixture.waitForVersions(1, TIMEOUT_MILLIS);
    for (ScoreRequest payment : scorePayments("overridden").subList(0, 5)) {
      sendLabel("decision", payment, Label.Value.DECLINED, 0);
      sendLabel("customer", payment, Label.Value.FRAUD, 0);
    }
    setPolicy(new Policy(0, 0, EXPLORE_SHARE, null));
    List<ScoreRequest> explored = selectPayments(scorePayments("explored"), true).subList(0, 3);
    List<ScoreRequest> stopped = selectPayments(scorePayments("stopped"), false).subList(0, 5);
    setPolicy(null);
    explored.forEach(payment -> sendLabel("customer", payment, Label.Value.FRAUD, 0));
    stopped.forEach(payment -> sendLabel("customer", payment, Label.Value.FRAUD, 0));
    assertFraudCounts(Map.of("explored", 3.0, "stopped", 5.0, "overridden", 5.0));

    sendLabel("customer", explored.get(0), Label.Value.LEGIT, 1);
    assertFraudCounts(Map.of("explored", 2.0));

    fixture.cluster.callUntilAvailable(scorer -> scorer.admin().finalizeUpgrade());
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    fixture.assertReproducible(fixture.getProgress().modelVersion());
    fixture.getNodeIds(Role.TRAINER).forEach(fixture.cluster::start);
    assertFraudCounts(Map.of("explored", 2.0 / EXPLORE_SHARE, "stopped", 0.0, "overridden", 0.0));

    explored.forEach(payment -> sendLabel("customer", payment, Label.Value.LEGIT, 1));
    assertFraudCounts(Map.of("explored", 0.0));
  }

  /** The served rate is rounded down to a power of 2. */
  private void assertFraudCounts(Map<String, Double> countsByMerchant) {
    fixture.waitForVersions(6, TIMEOUT_MILLIS);
    simulator.runForMillis(2000);
    countsByMerchant.forEach(
        (merchantId, count) ->
            assertThat(readFraudRate(merchantId) * PAYMENT_COUNT)
                .as(merchantId)
                .isBetween(0.45 * count, count));
  }

  private double readFraudRate(String merchantId) {
    String requestId = scorePayment(merchantId).requestId();
    fixture.reader.flush();
    return fixture
        .reader
        .getPrediction(requestId)
        .records()
        .getFirst()
        .derivedFeatures()
        .get("merchant_fraud_rate")
        .doubleValue();
  }

  private void sendDecisionWatermarks() {
    var _ =
        fixture.cluster.sendLabels(
            "n1", new LabelBatch("decision", 0, List.of(), simulator.getEventTime()), 500);
    simulator.scheduleMillis(100, this::sendDecisionWatermarks);
  }

  private void setPolicy(Policy policy) {
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().setPolicy(policy).thenApply(_ -> true));
    simulator.runForMillis(2000);
  }

  private List<ScoreRequest> scorePayments(String merchantId) {
    List<ScoreRequest> payments = new ArrayList<>();
    while (payments.size() < PAYMENT_COUNT) {
      payments.add(scorePayment(merchantId));
    }
    return payments;
  }

  private ScoreRequest scorePayment(String merchantId) {
    var request =
        new ScoreRequest(
            "pay" + requestCount++, simulator.getEventTime(), merchantId, Map.of("amount", 2f), 0);
    simulator.await(fixture.cluster.score("n1", request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
    return request;
  }

  private List<ScoreRequest> selectPayments(List<ScoreRequest> payments, boolean isApproved) {
    fixture.reader.flush();
    return payments.stream()
        .filter(payment -> Decisions.isApproval(readDecision(payment)) == isApproved)
        .toList();
  }

  private float readDecision(ScoreRequest payment) {
    JoinReader.History history =
        fixture.cluster.callUntilAvailable(
            scorer ->
                scorer.reads().readHistory(payment.requestId(), JoinReader.MAX_HISTORY_BYTES));
    return PredictionRecord.readDecision(history.records().getFirst());
  }

  private void sendLabel(String source, ScoreRequest payment, Label.Value value, int revision) {
    var label = new Label(payment.requestId(), payment.eventTime(), value, revision);
    simulator.await(
        fixture.cluster.sendLabels(
            "n1", new LabelBatch(source, 0, List.of(label), null), TIMEOUT_MILLIS),
        TIMEOUT_MILLIS);
  }
}
