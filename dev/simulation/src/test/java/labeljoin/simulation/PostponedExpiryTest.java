package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.Role;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source that is silent for longer than the retention, which lasts 80 s of wall time. */
class PostponedExpiryTest {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long DAY = 86_400_000;
  private static final long SPEED = 4320;
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 4320}
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1d]
      retention: 4d
      """;

  private final Simulator simulator =
      new Simulator(1, TestClusters.createSpec(9, ConfigParser.parse(CONFIG_YAML)));
  private final SimulatedCluster cluster = new SimulatedCluster(simulator);
  private final SimulatedReader reader = new SimulatedReader(cluster);
  private long eventTime;

  @BeforeEach
  void outlastTheRetention() {
    cluster.flush();
    eventTime = simulator.getEventTime();
    var request = new ScoreRequest("pay", eventTime, "m", Map.of(), 0);
    simulator.await(cluster.score(cluster.chooseScorer(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
    simulator.runForMillis(200_000);
  }

  @Test
  void thePredictionGetsItsLabelAndExampleAndExpiresWithinThirtySeconds() {
    assertThat(listWaitCodes()).contains(WaitReason.Code.EXPIRY_POSTPONED);
    resumeSource();
    assertThat(readChangedLabels()).containsExactly(1);
    simulator.runForMillis(10_000);
    assertThat(countExamples()).isOne();
    assertThat(listWaitCodes()).doesNotContain(WaitReason.Code.EXPIRY_POSTPONED);

    simulator.runForMillis(15_000);
    assertThat(countExamples()).isZero();
    assertThat(readChangedLabels()).isEmpty();
    assertThat(cluster.flush().getExpiryTime()).isGreaterThan(eventTime);
  }

  @Test
  void anExampleThatIsEmittedWhileEveryJoinerIsDownCanBeReadAfterwards() {
    List<SimulatedMachine> joiners = listMachines(Role.JOINER);
    joiners.forEach(SimulatedMachine::kill);
    resumeSource();
    simulator.runForMillis(60_000);
    joiners.forEach(machine -> cluster.start(machine.getId()));

    assertThat(readChangedLabels()).containsExactly(1);
  }

  @Test
  void aLongerRetentionKeepsThePrediction() {
    cluster.callUntilAvailable(
        scorer -> scorer.admin().setRetention(30 * DAY).thenApply(_ -> true));
    resumeSource();
    simulator.runForMillis(60_000);

    assertThat(countExamples()).isOne();
    assertThat(readChangedLabels()).containsExactly(1);
    assertThat(listWaitCodes()).doesNotContain(WaitReason.Code.EXPIRY_POSTPONED);
  }

  @Test
  void aConsumerThatHasMissedTheExampleGetsAnError() {
    long afterCut = reader.flush();
    resumeSource();
    long emissionCut = reader.flush();
    assertThat(readChangedLabels(afterCut)).containsExactly(1);
    simulator.runForMillis(25_000);

    assertThatThrownBy(() -> readChangedLabels(afterCut))
        .hasMessageContaining("which have since expired");
    assertThat(readChangedLabels(emissionCut)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"100, 0", "100, 2000", "3000, 6000", "3000, 40000", "30000, 60000"})
  void aBackfilledPaymentThatPassesTheRetentionBeforeItsCutGetsItsExample(
      long remainingMillis, long outageMillis) {
    assertBackfillIsReadableAfterAPause(Role.COORDINATOR, remainingMillis, outageMillis);
  }

  @ParameterizedTest
  @CsvSource({"100, 2000", "3000, 8000", "3000, 40000", "30000, 60000"})
  void aBackfilledPaymentThatPassesTheRetentionBeforeItIsJoinedReachesTheChangeFeed(
      long remainingMillis, long outageMillis) {
    assertBackfillIsReadableAfterAPause(Role.JOINER, remainingMillis, outageMillis);
  }

  @Test
  void aBackfilledPaymentOutlastsAControllerFailoverWhileTheJoinIsDown() {
    assertBackfillIsReadableAfterAPause(
        Role.JOINER,
        3000,
        () -> {
          simulator.runForMillis(2000);
          listMachines(Role.COORDINATOR).forEach(machine -> cluster.start(machine.getId()));
          simulator.runForMillis(10_000);
        });
  }

  @Test
  void aBackfilledPaymentOutlastsALongerRetentionWhileTheJoinIsDown() {
    assertBackfillIsReadableAfterAPause(
        Role.JOINER,
        3000,
        () -> {
          simulator.runForMillis(8000);
          cluster.callUntilAvailable(
              scorer -> scorer.admin().setRetention(5 * DAY).thenApply(_ -> true));
        });
  }

  private void assertBackfillIsReadableAfterAPause(
      Role role, long remainingMillis, long outageMillis) {
    assertBackfillIsReadableAfterAPause(
        role, remainingMillis, () -> simulator.runForMillis(outageMillis));
  }

  private void assertBackfillIsReadableAfterAPause(
      Role role, long remainingMillis, Runnable outage) {
    resumeSource();
    simulator.runForMillis(25_000);
    long afterCut = reader.flush();
    listMachines(role).forEach(machine -> machine.setPaused(true));
    long backfillTime = simulator.getEventTime() - 4 * DAY + remainingMillis * SPEED;
    var request = new ScoreRequest("backfill", backfillTime, "m", Map.of(), 0);
    simulator.await(cluster.score(cluster.chooseScorer(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
    outage.run();
    listMachines(role).forEach(machine -> machine.setPaused(false));

    assertThat(readChangedLabels(afterCut)).containsExactly(0);
    simulator.runForMillis(30_000);
    assertThat(readChangedLabels()).isEmpty();
  }

  private List<SimulatedMachine> listMachines(Role role) {
    return simulator.getCluster().initialNodes().stream()
        .filter(node -> node.hasRole(role))
        .map(node -> simulator.getMachine(node.id()))
        .toList();
  }

  private void resumeSource() {
    var label = new Label("pay", eventTime + 1, Label.Value.FRAUD, 0);
    var batch = new LabelBatch("issuer", 0, List.of(label), simulator.getEventTime());
    simulator.await(
        cluster.sendLabels(cluster.chooseScorer(), batch, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }

  private List<Integer> readChangedLabels() {
    return readChangedLabels(0);
  }

  private List<Integer> readChangedLabels(long afterCut) {
    List<Integer> labels = new ArrayList<>();
    reader.readExampleChanges(
        afterCut, reader.flush(), change -> labels.add(change.outcome().label()));
    return labels;
  }

  private int countExamples() {
    List<Example> examples = new ArrayList<>();
    reader.readExamples(
        new ClusterReader.ExampleQuery("1d", reader.flush(), null, null), examples::add);
    return examples.size();
  }

  private List<WaitReason.Code> listWaitCodes() {
    return cluster.readStatus().health().waitReasons().stream().map(WaitReason::code).toList();
  }
}
