package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import labeljoin.core.cluster.WaitReason;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.node.NodeServices;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries while the bucket fails. An hour lasts a second. */
class ColdRetryTest {
  private final Scenario scenario =
      new Scenario(1, 3, "6d", "cold_storage: {url: 's3://bucket', hot_period: 6h}");
  private final SimulatedCluster cluster = scenario.cluster;

  /** A rollback changes the model during the outage, since training may wait for the bucket. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLocalRecordKeepsItsAnswerBesideRetriesOfColdOnes(boolean joinBlocked) {
    List<ScoreRequest> coldPayments = createPayments("cold-");
    coldPayments.forEach(this::scorePayment);
    scenario.simulator.runForMillis(40_000);
    List<ScoreRequest> payments = new ArrayList<>(createPayments("local-"));
    List<ScoreReply> first = new ArrayList<>(payments.stream().map(this::scorePayment).toList());
    scenario.waitForNewModel();
    scenario.clients.stop();
    cluster.flush();
    scenario.simulator.getBucket().setAvailable(false);
    for (ScoreRequest payment : createPayments("outage-")) {
      payments.add(payment);
      first.add(scorePayment(payment));
    }
    cluster.flush();
    int newestVersion = rollBackModel();
    assertThat(first).allMatch(reply -> reply.modelVersion() < newestVersion);
    if (joinBlocked) {
      // The feature monitor has read the cold blocks into the joiners' caches.
      scenario
          .simulator
          .getMachines()
          .forEach(machine -> machine.getProcess().throwOnLoop("joiner"));
      sendLabels(coldPayments);
    }
    waitUntilFailureIsReported();
    scenario.simulator.runForMillis(11_000);
    assertThat(isJoinWaitingForBucket()).isEqualTo(joinBlocked);

    List<CompletableFuture<ScoreReply>> retries = new ArrayList<>();
    for (ScoreRequest payment : payments) {
      coldPayments.forEach(this::sendPayment);
      retries.add(sendPayment(payment));
      scenario.simulator.runForMillis(200);
    }
    scenario.simulator.runForMillis(2000);

    assertThat(retries.stream().map(CompletableFuture::resultNow)).isEqualTo(first);
  }

  @Test
  void aColdRecordKeepsItsAnswerWhileCutsAreJoined() {
    List<ScoreRequest> payments = createPayments("cold-");
    List<ScoreReply> first = payments.stream().map(this::scorePayment).toList();
    scenario.simulator.runForMillis(40_000);
    scenario.clients.stop();
    cluster.flush();
    scenario.simulator.getBucket().setAvailable(false);
    waitUntilFailureIsReported();
    cluster.flush();

    assertThat(payments.stream().map(this::scorePayment)).isEqualTo(first);
    scenario.simulator.getBucket().setAvailable(true);
    cluster.flush();
    assertThat(payments.stream().map(this::scorePayment)).isEqualTo(first);
  }

  /** The clients label cold payments, so the join waits for the bucket. */
  @Test
  void aColdRecordKeepsItsAnswerWhileTheJoinWaits() {
    List<ScoreRequest> payments = createPayments("cold-");
    List<ScoreReply> first = payments.stream().map(this::scorePayment).toList();
    scenario.simulator.runForMillis(40_000);
    scenario.simulator.getBucket().setAvailable(false);
    waitUntilFailureIsReported();

    assertThat(payments.stream().map(this::scorePayment)).isEqualTo(first);
  }

  /** Publishes version 1 again, and returns the new version's number. */
  private int rollBackModel() {
    NodeServices services = cluster.getScorer("n1").services();
    ModelAdmin admin =
        new ModelAdmin(
            services.context(),
            services.state(),
            services.cuts(),
            services.join(),
            services.archive());
    int version = scenario.simulator.await(admin.rollback(1), Scenario.TIMEOUT_MILLIS).version();
    scenario.simulator.waitUntil(
        "version " + version + " is effective",
        () -> services.models().getNewest().number() >= version,
        Scenario.TIMEOUT_MILLIS);
    return version;
  }

  private void sendLabels(List<ScoreRequest> payments) {
    long now = scenario.simulator.getEventTime();
    List<Label> labels =
        payments.stream()
            .map(payment -> new Label(payment.requestId(), now, Label.Value.FRAUD, 0))
            .toList();
    LabelBatch batch = new LabelBatch("customer", 0, labels, null);
    scenario.simulator.await(
        cluster.sendLabels("n1", batch, Scenario.TIMEOUT_MILLIS), Scenario.TIMEOUT_MILLIS);
  }

  private boolean isJoinWaitingForBucket() {
    return cluster.readStatus().health().formatReasons().stream()
        .anyMatch(reason -> reason.contains("the join waits: "));
  }

  private void waitUntilFailureIsReported() {
    cluster.waitForStatus(
        "the failure of the bucket is reported",
        status ->
            status.health().waitReasons().stream()
                .anyMatch(reason -> reason.code() == WaitReason.Code.COLD_STORAGE_FAILING),
        Scenario.TIMEOUT_MILLIS);
  }

  private List<ScoreRequest> createPayments(String idPrefix) {
    long now = scenario.simulator.getEventTime();
    return IntStream.range(0, 20)
        .mapToObj(index -> new ScoreRequest(idPrefix + index, now, "m0", Map.of("amount", 900f), 0))
        .toList();
  }

  private CompletableFuture<ScoreReply> sendPayment(ScoreRequest payment) {
    return cluster.score("n1", payment, Scenario.TIMEOUT_MILLIS);
  }

  private ScoreReply scorePayment(ScoreRequest payment) {
    return scenario.simulator.await(sendPayment(payment), Scenario.TIMEOUT_MILLIS);
  }
}
