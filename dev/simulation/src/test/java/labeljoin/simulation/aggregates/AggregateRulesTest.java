package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.HOUR_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;

/** Rule 14, one request at a time. */
class AggregateRulesTest {
  private AggregateCluster fixture = new AggregateCluster(1, 3);
  private int probeCount;

  @Test
  void computesEveryFunctionOverTheOtherPredictionsOfTheWindow() {
    long time = getTime();
    score("before", time - 4 * HOUR_MILLIS, "m1", "c", 1000, 0);
    score("first", time - 4 * HOUR_MILLIS + 1, "m1", "c", 10, 0);
    score("hour", time - HOUR_MILLIS, "m2", "c", 20, 0);
    fixture.applyCuts();
    score("same-time", time, "m2", "c", 60, 0);
    score("later", time + 1, "m3", "c", 2000, 0);
    score("other-card", time, "m2", "d", 3000, 0);
    score(new ScoreRequest("no-amount", time, "m4", Map.of("card", "c"), 0));

    assertThat(probe(time, "m2", "c"))
        .isEqualTo(
            Map.of(
                "card_count", 4.0,
                "card_sum", 60.0,
                "card_mean", 30.0,
                "card_max", 60.0,
                "card_ratio", 0.5,
                "card_merchants", 3.0,
                "card_frauds", 0.0,
                "merchant_count", 3.0,
                "merchant_cards", 2.0));
  }

  @Test
  void aNewKeyHasCountsOfZeroAndAMissingKeyOrAnOldRequestHasNoValue() {
    score(new ScoreRequest("no-card", getTime(), "m9", Map.of(), 0));
    score("old", getTime() - 2 * HOUR_MILLIS, "m8", "c8", 1, 0);

    assertThat(probe(getTime(), "m", "c"))
        .containsOnlyKeys(
            "card_count",
            "card_sum",
            "card_merchants",
            "card_frauds",
            "merchant_count",
            "merchant_cards")
        .allSatisfy((_, value) -> assertThat(value).isZero());
    assertThat(fixture.readAggregates("no-card").getFirst())
        .containsOnlyKeys("merchant_count", "merchant_cards");
    assertThat(fixture.readAggregates("old").getFirst()).isEmpty();
  }

  @Test
  void aRetryLogsTheSameRecordAndCountsOnce() {
    long time = getTime();
    score("earlier", time, "m", "c", 1, 0);
    for (int count = 0; count < 6; count++) {
      score("retried", time + 1, "m", "c", 2, 0);
      fixture.simulator.runForMillis(300);
    }

    assertThat(probe(time + 2, "m", "c")).containsEntry("card_count", 2.0);
    assertThat(fixture.readAggregates("retried"))
        .singleElement()
        .satisfies(values -> assertThat(values).containsEntry("card_count", 1.0));
  }

  @Test
  void aPredictionCountsWithTheRecordThatItsExamplesCarry() {
    long time = getTime();
    score("changed", time, "m", "first", 1, 0);
    fixture.applyCuts();
    score("changed", time + 5, "m", "second", 7, 2);
    score("changed", time + 9, "m", "third", 9, 1);
    assertThat(probe(time + 10, "m", "unused")).containsEntry("merchant_count", 1.0);
    fixture.applyCuts();
    score("changed", time, "m", "first", 1, 0);

    assertThat(probe(time + 10, "n", "first")).containsEntry("card_count", 0.0);
    assertThat(probe(time + 10, "n", "third")).containsEntry("card_count", 0.0);
    assertThat(probe(time, "n", "second"))
        .containsEntry("card_count", 1.0)
        .containsEntry("card_sum", 7.0);
  }

  @Test
  void aFraudCountsFromItsLabelUntilItsReversalWhateverThePaymentsAge() {
    long time = getTime();
    score("fraud", time - 100 * HOUR_MILLIS, "m", "c", 1, 0);
    score("overruled", time - 100 * HOUR_MILLIS, "m", "c", 1, 0);
    score("long-ago", time - 100 * HOUR_MILLIS, "m", "c", 1, 0);
    fixture.applyCuts();
    sendLabel("customer", new Label("fraud", time, Label.Value.FRAUD, 0));
    sendLabel("customer", new Label("overruled", time, Label.Value.FRAUD, 0));
    sendLabel("issuer", new Label("overruled", time + 10, Label.Value.LEGIT, 0));
    sendLabel("issuer", new Label("long-ago", time - 5 * HOUR_MILLIS, Label.Value.FRAUD, 0));
    fixture.applyCuts();
    assertThat(probe(time - 1, "m", "c")).containsEntry("card_frauds", 0.0);
    assertThat(probe(time, "m", "c")).containsEntry("card_frauds", 2.0);
    assertThat(probe(time + 20, "m", "c")).containsEntry("card_frauds", 1.0);

    sendLabel("customer", new Label("fraud", time + 20, Label.Value.LEGIT, 1));
    fixture.applyCuts();

    assertThat(probe(time + 19, "m", "c")).containsEntry("card_frauds", 1.0);
    assertThat(probe(time + 20, "m", "c")).containsEntry("card_frauds", 0.0);
  }

  @Test
  void theJoinRebuildsCopiesThatAreAllLost() {
    long time = getTime();
    score("a", time, "m", "c", 3, 0);
    score("fraud", time - 100 * HOUR_MILLIS, "m", "c", 1, 0);
    sendLabel("issuer", new Label("fraud", time, Label.Value.FRAUD, 0));

    rebuildCopies();

    assertThat(probe(getTime(), "m", "c"))
        .containsEntry("card_count", 1.0)
        .containsEntry("card_max", 3.0)
        .containsEntry("card_frauds", 1.0);
  }

  @Test
  void keysExpireFromEveryDisk() {
    fixture.simulator.runForMillis(35_000);
    long emptyBytes = countStoredBytes();
    for (int index = 0; index < 100; index++) {
      score("r" + index, getTime(), "m" + index, "c" + index, 1, 0);
    }
    fixture.simulator.runForMillis(35_000);
    assertThat(countStoredBytes()).isGreaterThan(emptyBytes + 10_000);

    fixture.simulator.runForMillis(90_000);

    assertThat(countStoredBytes()).isLessThan(emptyBytes + 100);
  }

  @Test
  void anAttemptWithAnotherTimeCountsOnceInALargeKey() {
    long time = getTime();
    scorePayments(300, time);
    score("r0", time + 5, "m", "c", 1, 1);

    assertThat(probe(time + 10, "m", "c")).containsEntry("card_count", 300.0);
  }

  @Test
  void anAttemptWithAnotherTimeDoesNotCountItselfInALargeKey() {
    long time = getTime();
    scorePayments(300, time);
    score("r0", time + 5, "m", "c", 1, 1);
    fixture.applyCuts();

    assertThat(fixture.readAggregates("r0").getLast()).containsEntry("card_count", 299.0);
  }

  @Test
  void anAttemptWithAnotherTimeDoesNotCountItsOwnFraudAmongMany() {
    long time = getTime();
    scorePayments(100, time);
    for (int index = 0; index < 100; index++) {
      sendLabel("issuer", new Label("r" + index, time, Label.Value.FRAUD, 0));
    }
    fixture.applyCuts();
    score("r0", time + 5, "m", "c", 1, 1);
    fixture.applyCuts();

    assertThat(fixture.readAggregates("r0").getLast()).containsEntry("card_frauds", 99.0);
  }

  @Test
  void aPredictionWithManyAttemptsCountsOnlyUnderItsLastKey() {
    long time = getTime();
    for (int attempt = 0; attempt < 100; attempt++) {
      score("changed", time, "m", "c" + attempt, 1, attempt);
    }
    fixture.applyCuts();

    for (int attempt = 100; attempt < 110; attempt++) {
      score("changed", time, "m", "c" + attempt, 1, attempt);
    }
    fixture.applyCuts();

    for (int attempt = 0; attempt < 110; attempt++) {
      score("probe" + attempt, time, "n", "c" + attempt, 1, 0);
    }
    fixture.applyCuts();
    for (int attempt = 0; attempt < 110; attempt++) {
      assertThat(fixture.readAggregates("probe" + attempt).getFirst())
          .containsEntry("card_count", attempt == 109 ? 1.0 : 0.0);
    }
  }

  @Test
  void aFraudWithManyEventsDoesNotCountWhileItWasReversed() {
    long time = getTime();
    score("fraud", time, "m", "c", 1, 0);
    sendLabel("issuer", new Label("fraud", time, Label.Value.FRAUD, 0));
    for (int revision = 1; revision < 100; revision++) {
      sendLabel("issuer", new Label("fraud", time + revision, Label.Value.LEGIT, revision));
    }
    sendLabel("issuer", new Label("fraud", time + 200, Label.Value.FRAUD, 100));
    fixture.applyCuts();

    assertThat(probe(time + 150, "m", "c")).containsEntry("card_frauds", 0.0);
  }

  @Test
  void theFraudOfAnExpiredPredictionCountsOnNoCopy() {
    fixture =
        new AggregateCluster(
            1,
            3,
            AggregateCluster.CONFIG_YAML.replace(
                "fraud_count, window: 4h", "fraud_count, window: 7d"));
    long time = getTime();
    score("expiring", time - 30 * 24 * HOUR_MILLIS + HOUR_MILLIS / 2, "m", "c", 1, 0);
    sendLabel("issuer", new Label("expiring", time, Label.Value.FRAUD, 0));
    score("retained", time - 20 * 24 * HOUR_MILLIS, "m", "c", 1, 0);
    sendLabel("issuer", new Label("retained", time, Label.Value.FRAUD, 0));
    fixture.applyCuts();
    assertThat(probe(getTime(), "m", "c")).containsEntry("card_frauds", 2.0);
    for (String source : List.of("customer", "issuer")) {
      sendLabels(new LabelBatch(source, 0, List.of(), time));
    }
    fixture.simulator.runForMillis(400_000);
    assertThat(probe(getTime(), "m", "c")).containsEntry("card_frauds", 1.0);
    rebuildCopies();

    assertThat(probe(getTime(), "m", "c")).containsEntry("card_frauds", 1.0);
  }

  @Test
  void aFraudCountIsMissingBeforeTheLastEventOfAFlood() {
    long time = getTime();
    score("fraud", time, "m", "c", 1, 0);
    sendLabel("issuer", new Label("fraud", time, Label.Value.FRAUD, 0));
    for (int start = 1; start < 1200; start += 400) {
      List<Label> labels =
          IntStream.range(start, start + 400)
              .mapToObj(
                  revision -> new Label("fraud", time + revision, Label.Value.LEGIT, revision))
              .toList();
      sendLabels(new LabelBatch("issuer", 0, labels, null));
      fixture.applyCuts();
    }
    assertThat(probe(time + 1200, "m", "c")).containsEntry("card_frauds", 0.0);
    sendLabel("issuer", new Label("fraud", time + 2000, Label.Value.FRAUD, 2000));
    fixture.applyCuts();

    assertThat(probe(time + 1999, "m", "c"))
        .containsKey("card_count")
        .doesNotContainKey("card_frauds");
    assertThat(probe(time + 2000, "m", "c")).containsEntry("card_frauds", 1.0);
  }

  private void scorePayments(int count, long time) {
    for (int index = 0; index < count; index++) {
      score("r" + index, time, "m", "c", 1, 0);
    }
    fixture.applyCuts();
  }

  private void rebuildCopies() {
    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      machine.kill();
      machine.getDisk().wipe("aggregates/");
    }
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.waitUntilReplicated();
  }

  private long countStoredBytes() {
    return fixture.simulator.getMachines().stream()
        .flatMap(machine -> machine.getDisk().takeSnapshot().entrySet().stream())
        .filter(file -> file.getKey().startsWith("aggregates/"))
        .mapToLong(file -> file.getValue().length)
        .sum();
  }

  private long getTime() {
    return fixture.simulator.getEventTime();
  }

  private Map<String, Double> probe(long time, String merchantId, String card) {
    String requestId = "probe-" + probeCount++;
    score(requestId, time, merchantId, card, 15, 0);
    fixture.cluster.flush();
    return fixture.readAggregates(requestId).getFirst();
  }

  private void score(
      String requestId, long time, String merchantId, String card, float amount, int attempt) {
    score(createRequest(requestId, time, merchantId, card, amount, attempt));
  }

  private void score(ScoreRequest request) {
    fixture.simulator.await(
        fixture.cluster.score(fixture.cluster.chooseScorer(), request, 25), TIMEOUT_MILLIS);
  }

  private void sendLabel(String source, Label label) {
    sendLabels(new LabelBatch(source, 0, List.of(label), null));
  }

  private void sendLabels(LabelBatch batch) {
    fixture.simulator.await(
        fixture.cluster.sendLabels(fixture.cluster.chooseScorer(), batch, 1000), TIMEOUT_MILLIS);
  }
}
