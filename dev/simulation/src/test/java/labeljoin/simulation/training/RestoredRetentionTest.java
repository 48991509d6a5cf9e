package labeljoin.simulation.training;

import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import labeljoin.control.admin.ProtocolRegistry;
import labeljoin.control.admin.SchemaRegistry;
import labeljoin.control.source.SourceStorage;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.format.Envelope;
import labeljoin.learning.trainer.protocol.CheckpointPointer;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What expires between a restore and the first {@code sources resume}, and afterwards. */
class RestoredRetentionTest {
  private static final long DAY = 86_400_000;
  private static final String MARKER = "CardFingerprint/Zq";

  /** The retention lasts 16 s. */
  private static final String CONFIG_YAML =
      SteadyTraffic.CONFIG_YAML.replace("retention: 20d", "retention: 16h");

  private TrainingFixture fixture;
  private Simulator simulator;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void labelsCutsAndVersionsOutlastTheRetentionUntilTheFirstResume(boolean extendsRetention) {
    assertNothingExpiresUntilResume(new TrainingFixture(1, 3, CONFIG_YAML), extendsRetention);
  }

  @Test
  void labelsOfABackupFromBeforeTheUpgradeOutlastTheRetention() {
    assertNothingExpiresUntilResume(TrainingFixture.createUnfinalized(1, 3, CONFIG_YAML), true);
  }

  /** Training runs rounds throughout, and each expires the samples of the learner and the gate. */
  @Test
  void theTrainersSamplesOutlastTheRetentionUntilTheFirstResume() {
    fixture =
        new TrainingFixture(
            1,
            3,
            CONFIG_YAML.replace("type: float32}", "type: float32}, {name: card, type: string}"));
    simulator = fixture.simulator;
    long eventTime = simulator.getEventTime();
    var request = new ScoreRequest("fraud", eventTime, "m", Map.of("card", MARKER), 0);
    simulator.await(fixture.cluster.score("n1", request, 5000), TIMEOUT_MILLIS);
    var label = new Label("fraud", eventTime, Label.Value.FRAUD, 0);
    simulator.await(
        fixture.cluster.sendLabels("n1", new LabelBatch("customer", 0, List.of(label), null), 5000),
        TIMEOUT_MILLIS);
    simulator.runForMillis(6000);
    fixture.traffic.stopPayments();
    fixture.traffic.stopFeeds();
    long expectedCount = countMarkersInNewestCheckpoint();
    assertThat(expectedCount).isPositive();

    restoreSources();
    simulator.runForMillis(25_000);

    assertThat(countMarkersInNewestCheckpoint()).isEqualTo(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void whatTheSourceHadExpiredAtAnErasureNeverReturns(
      boolean knowsExpiryTime, boolean extendsRetention) {
    fixture = new TrainingFixture(1, 3, CONFIG_YAML.replace("[1h, 12h]", "[1h]"));
    simulator = fixture.simulator;
    simulator.runForMillis(3000);
    long eventTime = simulator.getEventTime();
    scorePayment(eventTime);
    simulator.runForMillis(3000);
    fixture.traffic.stopPayments();
    fixture.traffic.stopFeeds();
    assertVisible(true);
    int backupVersion = fixture.cluster.getNode("n1").state().getProtocolVersion();
    simulator.getMachines().forEach(SimulatedMachine::kill);
    simulator.runForMillis(20_000);
    Map<String, byte[]> values = new TreeMap<>();
    SchemaRegistry.addRestoreTimes(
        values,
        simulator.getCluster().clockAnchorWallMillis() + simulator.getNowMillis(),
        knowsExpiryTime ? eventTime + 1 : Times.NONE);

    startRestoredNodes(values, backupVersion);
    assertVisible(false);

    if (extendsRetention) {
      fixture.cluster.callUntilAvailable(
          scorer -> scorer.admin().setRetention(30 * DAY).thenApply(_ -> true));
    }
    // Without that time, the source may have had the longer retention before the payment expired.
    boolean isKept = extendsRetention && !knowsExpiryTime;
    assertVisible(isKept);
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().resumeSource(0, null, false, null).thenApply(_ -> true));
    for (int count = 0; count < 10; count++) {
      assertVisible(isKept);
      simulator.runForMillis(2000);
    }
    assertThat(fixture.cluster.flush().getExpiryTime() > eventTime).isEqualTo(!isKept);
  }

  private void assertVisible(boolean isVisible) {
    long cut = fixture.reader.flush();
    List<String> requestIds = new ArrayList<>();
    Consumer<Example> addId = example -> requestIds.add(example.record().request().requestId());
    fixture.reader.readExamples(new ClusterReader.ExampleQuery("1h", cut, null, null), addId);
    fixture.reader.readExampleChanges(0, cut, addId);
    assertThat(Collections.frequency(requestIds, "early")).isEqualTo(isVisible ? 2 : 0);
    assertThat(fixture.reader.getPrediction("early").records()).hasSize(isVisible ? 1 : 0);
  }

  private long countMarkersInNewestCheckpoint() {
    byte[] content =
        simulator.getMachine("n1").getDisk().takeSnapshot().entrySet().stream()
            .filter(file -> file.getKey().contains(CheckpointPointer.BASE_DIRECTORY))
            .max(Map.Entry.comparingByKey())
            .orElseThrow()
            .getValue();
    return Pattern.compile(MARKER)
        .matcher(new String(content, StandardCharsets.ISO_8859_1))
        .results()
        .count();
  }

  private void assertNothingExpiresUntilResume(TrainingFixture started, boolean extendsRetention) {
    fixture = started;
    simulator = started.simulator;
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    fixture.traffic.stopPayments();
    fixture.traffic.stopFeeds();
    long eventTime = simulator.getEventTime();
    var label = new Label("early", eventTime, Label.Value.FRAUD, 0);
    simulator.await(
        fixture.cluster.sendLabels("n1", new LabelBatch("customer", 0, List.of(label), null), 5000),
        TIMEOUT_MILLIS);
    long cut = fixture.reader.flush();
    var manifests = fixture.reader.getManifests(0);

    restoreSources();
    simulator.runForMillis(10_000);
    fixture.getNodeIds(Role.COORDINATOR).forEach(fixture.cluster::start);
    simulator.runForMillis(10_000);

    fixture.reader.flush();
    assertThat(fixture.reader.getHeldLabelCount()).isEqualTo(1);
    assertThat(fixture.reader.findCut(cut)).isPresent();
    assertThat(fixture.reader.getManifests(0)).containsAll(manifests);
    assertThatThrownBy(() -> scorePayment(eventTime))
        .hasMessageContaining("older than the retention");

    if (extendsRetention) {
      fixture.cluster.callUntilAvailable(
          scorer -> scorer.admin().setRetention(30 * DAY).thenApply(_ -> true));
    }
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().resumeSource(0, null, false, null).thenApply(_ -> true));
    simulator.runForMillis(5000);

    fixture.reader.flush();
    assertThat(fixture.reader.getHeldLabelCount()).isEqualTo(extendsRetention ? 1 : 0);
    assertThat(fixture.reader.getManifests(0).containsAll(manifests)).isEqualTo(extendsRetention);
    if (extendsRetention) {
      assertThat(fixture.reader.findCut(cut)).isPresent();
      scorePayment(eventTime);
      fixture.reader.flush();
      assertThat(fixture.reader.getHeldLabelCount()).isZero();
      assertThat(fixture.reader.getPrediction("early").labels()).hasSize(1);
    }
  }

  private void scorePayment(long eventTime) {
    var request = new ScoreRequest("early", eventTime, "m", Map.of(), 0);
    simulator.await(fixture.cluster.score("n1", request, 5000), TIMEOUT_MILLIS);
  }

  /** Restarts every node on the sources' metadata as a restore writes it. */
  private void restoreSources() {
    int backupVersion = fixture.cluster.getNode("n1").state().getProtocolVersion();
    simulator.getMachines().forEach(SimulatedMachine::kill);
    simulator.runForMillis(1000);
    startRestoredNodes(new TreeMap<>(), backupVersion);
  }

  private void startRestoredNodes(Map<String, byte[]> values, int backupVersion) {
    values.put("control.protocol-version", new Envelope("LJPV", 1).encode(backupVersion));
    ProtocolRegistry.raiseRestoredVersion(values);
    SourceStorage.requireResend(values, simulator.getCluster().config());
    values.forEach(simulator.getMetadata()::putEntry);
    simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
  }
}
