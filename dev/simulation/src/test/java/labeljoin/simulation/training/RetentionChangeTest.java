package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Preconditions;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import labeljoin.learning.serving.ModelFiles;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is on the disks after {@code retention set}. */
class RetentionChangeTest {
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final long TIMEOUT_MILLIS = 5000;
  private static final int SPEED = 7200;
  private static final String MARKER = "CardFingerprint/Zq";

  private TrainingFixture fixture;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRecordLeavesEveryFileByTheDeadlineOfAShorterRetention(boolean isPaused) {
    startCluster("3650d");
    long eventTime = fixture.simulator.getEventTime() - 20 * DAY;
    sendPayments("old", eventTime, MARKER);
    sendPayments("live", eventTime + 19 * DAY, "kept");
    runUntil(fixture.simulator.getEventTime() + DAY / 2);
    assertThat(fixture.listFilesContaining(MARKER))
        .anyMatch(path -> path.contains("join"))
        .anyMatch(path -> path.contains("trainer-"));
    if (isPaused) {
      fixture.runAdminCommand(ModelAdmin::pause);
    }

    setRetention(16 * DAY);
    runUntil(fixture.simulator.getEventTime() + 16 * DAY / 8);

    assertThat(fixture.listFilesContaining(MARKER)).isEmpty();
    assertThat(fixture.reader.getPrediction("live0").records()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "\ncold_storage: {url: 's3://bucket', hot_period: 5h}"})
  void anExpiredRecordLeavesEveryFileByTheDeadlineOfALongerRetention(String coldStorageYaml) {
    startCluster("8d" + coldStorageYaml);
    runUntil(fixture.simulator.getEventTime() + DAY);
    long eventTime = fixture.simulator.getEventTime() - 7 * DAY;
    sendPayments("old", eventTime, MARKER);
    // Its second attempt is older than the expired records, and stays with its prediction.
    scorePayment("live", eventTime + 3 * HOUR, "kept", 0);
    fixture.reader.flush();
    scorePayment("live", eventTime - HOUR / 2, "kept retry", 1);
    fixture.reader.flush();
    while (!fixture.reader.getPrediction("old0").records().isEmpty()) {
      fixture.simulator.runForMillis(HOUR / SPEED);
    }
    long deadline = fixture.simulator.getEventTime() + 16 * DAY / 8;

    setRetention(16 * DAY);
    runUntil(deadline);

    assertThat(fixture.listFilesContaining(MARKER)).isEmpty();
    assertThat(fixture.reader.getPrediction("live").records())
        .extracting(record -> record.request().features().get("card"))
        .containsExactlyInAnyOrder("kept", "kept retry");
    // Rule 3 still finds the expired prediction, so its retry gets no example.
    scorePayment("old0", eventTime + 4 * HOUR, "retry", 2);
    fixture.reader.flush();
    assertThat(fixture.reader.getPrediction("old0").examples()).isEmpty();
    // The bucket's objects are deleted by passes that are at least 10 s of wall time apart.
    fixture.simulator.runForMillis(coldStorageYaml.isEmpty() ? 0 : 30_000);
    assertThat(fixture.simulator.getBucket().getObjects().values())
        .noneMatch(content -> new String(content, StandardCharsets.ISO_8859_1).contains(MARKER));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aChangeHasTheCompleteTimeOnlyAfterTheUpgrade(boolean isFinalized) {
    fixture =
        isFinalized
            ? new TrainingFixture(3, 3)
            : TrainingFixture.createUnfinalized(3, 3, SteadyTraffic.CONFIG_YAML);
    fixture.reader.flush();

    setRetention(30 * DAY);

    var change = fixture.cluster.getNode("n1").state().getSchema().configChanges().getLast();
    assertThat(change.retention().completeTime() != null).isEqualTo(isFinalized);
  }

  @Test
  void modelFilesExpireInStepsOfAShorterRetention() {
    startCluster("3650d");
    setRetention(DAY);
    fixture.waitForVersions(3, TrainingFixture.TIMEOUT_MILLIS);
    String artifactHash = fixture.reader.getManifests(0).getFirst().sha256();
    assertThat(listArchivedFiles(artifactHash)).isNotEmpty();

    runUntil(fixture.simulator.getEventTime() + 2 * DAY);

    assertThat(listArchivedFiles(artifactHash)).isEmpty();
  }

  @Test
  void aShorterRetentionFreesDisksOnWhichTheLogHasStopped() {
    assertShorterRetentionFreesDisks(0.75);
  }

  @Test
  void aShorterRetentionFreesDisksWithoutSpaceForACheckpoint() {
    assertShorterRetentionFreesDisks(0.05);
  }

  /** {@code freeReserveShare} is the part of the space that the log leaves which is still free. */
  private void assertShorterRetentionFreesDisks(double freeReserveShare) {
    startCluster("3650d");
    sendPayments("old", fixture.simulator.getEventTime() - 20 * DAY, MARKER);
    fixture.traffic.stopPayments();
    runUntil(fixture.simulator.getEventTime() + DAY / 2);
    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      long reserveBytes = machine.getProcess().getLimits().join().minUsableBytes();
      SimulatedDisk disk = machine.getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + (long) (freeReserveShare * reserveBytes));
    }
    runUntil(fixture.simulator.getEventTime() + DAY / 4);
    Preconditions.checkState(!listJoinFilesWithMarker().isEmpty(), "the join has the records");

    setRetention(16 * DAY);
    runUntil(fixture.simulator.getEventTime() + 16 * DAY / 8);

    assertThat(listJoinFilesWithMarker()).isEmpty();
  }

  private List<String> listJoinFilesWithMarker() {
    return fixture.listFilesContaining(MARKER).stream()
        .filter(path -> path.contains("/join/"))
        .toList();
  }

  private void startCluster(String retention) {
    fixture =
        new TrainingFixture(
            3,
            3,
            SteadyTraffic.CONFIG_YAML
                .replace("retention: 20d", "retention: " + retention)
                .replace("speed: 3600", "speed: " + SPEED)
                .replace("type: float32}", "type: float32}, {name: card, type: string}"));
    fixture.waitForVersions(1, TrainingFixture.TIMEOUT_MILLIS);
  }

  private void setRetention(long retentionMillis) {
    fixture.cluster.callUntilAvailable(
        scorer -> scorer.admin().setRetention(retentionMillis).thenApply(_ -> true));
  }

  private void runUntil(long eventTime) {
    fixture.simulator.runForMillis((eventTime - fixture.simulator.getEventTime()) / SPEED);
  }

  private List<String> listArchivedFiles(String hash) {
    return fixture.simulator.getMachines().stream()
        .flatMap(machine -> machine.getDisk().takeSnapshot().keySet().stream())
        .filter(path -> path.startsWith("archive/" + ModelFiles.ARCHIVE_DIRECTORY))
        .filter(path -> path.contains(hash))
        .toList();
  }

  private void scorePayment(String requestId, long eventTime, String card, int attempt) {
    var request = new ScoreRequest(requestId, eventTime, "m", Map.of("card", card), attempt);
    fixture.simulator.await(fixture.cluster.score("n1", request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }

  /** The payments are labelled and retried, so they reach the trainer and the attempts' table. */
  private void sendPayments(String idPrefix, long eventTime, String card) {
    for (int index = 0; index < 8; index++) {
      for (int attempt = 0; attempt < 2; attempt++) {
        scorePayment(idPrefix + index, eventTime, card, attempt);
      }
      var label = new Label(idPrefix + index, eventTime, Label.Value.FRAUD, 0);
      fixture.simulator.await(
          fixture.cluster.sendLabels(
              "n1", new LabelBatch("customer", 1, List.of(label), null), TIMEOUT_MILLIS),
          TIMEOUT_MILLIS);
    }
  }
}
