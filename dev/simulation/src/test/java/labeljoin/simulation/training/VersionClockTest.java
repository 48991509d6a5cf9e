package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.workload.api.ModelManifest;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The choice and the times of model versions under wrong wall clocks. An hour lasts a second. */
class VersionClockTest {
  private static final long TIMEOUT_MILLIS = TrainingFixture.TIMEOUT_MILLIS;
  private static final long HOUR_MILLIS = 3_600_000;

  private final TrainingFixture fixture =
      new TrainingFixture(1, 3, SteadyTraffic.CONFIG_YAML.replace("20d", "3650d"));
  private final List<SimulatedMachine> machines = List.copyOf(fixture.simulator.getMachines());

  @BeforeEach
  void publishVersions() {
    fixture.waitForVersions(5, TIMEOUT_MILLIS);
  }

  @ParameterizedTest
  @CsvSource({
    "false, 15000", "false, -15000", "false, 86400000", "false, -86400000",
    "true, 15000", "true, -15000", "true, 86400000", "true, -86400000"
  })
  void aRequestGetsTheVersionOfItsEventTimeFromBothZonesThatDisagree(
      boolean losesPower, long offsetMillis) {
    List<ModelManifest> manifests = fixture.reader.getManifests(0);
    fixture.runAdminCommand(ModelAdmin::pause);
    int newestVersion = fixture.reader.getManifests(0).getLast().version();
    fixture.simulator.runForMillis(2000);
    machines.forEach(losesPower ? SimulatedMachine::losePower : SimulatedMachine::kill);
    machines.get(1).setWallOffsetMillis(offsetMillis);
    fixture.cluster.start("n1");
    fixture.cluster.start("n2");
    if (losesPower) {
      List.of("n1", "n2").forEach(fixture.cluster::confirmDisk);
    }
    fixture.simulator.runForMillis(20_000);

    for (String nodeId : List.of("n1", "n2")) {
      assertThat(scorePayment(nodeId, manifests.get(2).effectiveFrom()))
          .isEqualTo(manifests.get(2).version());
      assertThat(scorePayment(nodeId, fixture.simulator.getEventTime())).isEqualTo(newestVersion);
    }
  }

  @ParameterizedTest
  @CsvSource({"3600000, false", "90000, false", "3600000, true"})
  void onlyARollbackIsPublishedDuringAStepOfEveryZone(long stepMillis, boolean losesPower) {
    for (SimulatedMachine machine : machines) {
      machine.setWallOffsetMillis(stepMillis);
      if (losesPower) {
        machine.losePower();
      }
    }
    machines.stream()
        .filter(machine -> !machine.isRunning())
        .forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.simulator.runForMillis(10_000);
    int version = fixture.reader.getManifests(0).getLast().version();
    fixture.simulator.runForMillis(5000);
    assertThat(fixture.reader.getManifests(version)).isEmpty();
    long earlierTime = fixture.cluster.readStatus().now();
    assertThat(scorePayment("n1", earlierTime)).isEqualTo(version);

    assertThat(fixture.runAdminCommand(admin -> admin.rollback(1)).effectiveFrom())
        .isLessThan(fixture.simulator.getEventTime() + 3 * HOUR_MILLIS);

    fixture.simulator.runForMillis(3000);
    for (SimulatedMachine machine : machines) {
      long now = fixture.simulator.getEventTime();
      assertThat(scorePayment(machine.getId(), earlierTime)).isEqualTo(version);
      assertThat(scorePayment(machine.getId(), now)).isEqualTo(version + 1);
      assertThat(scorePayment(machine.getId(), now + stepMillis * 3600)).isEqualTo(version + 1);
    }
    machines.forEach(machine -> machine.setWallOffsetMillis(0));
    fixture.simulator.runForMillis(15_000);

    fixture.runAdminCommand(admin -> admin.rollback(2));

    assertThat(fixture.reader.getManifests(version + 1))
        .singleElement()
        .matches(manifest -> manifest.effectiveFrom() > fixture.simulator.getEventTime());
    fixture.simulator.runForMillis(3000);
    assertThat(scorePayment("n2", fixture.simulator.getEventTime())).isEqualTo(version + 2);
  }

  @Test
  void aVersionThatWaitsAfterALongOutageBlocksNoReadOrRollback() {
    String lastKey = getLastVersionKey();
    fixture.simulator.waitUntil(
        "a version is committed", () -> !getLastVersionKey().equals(lastKey), TIMEOUT_MILLIS);
    machines.forEach(SimulatedMachine::losePower);
    fixture.traffic.stopFeeds();
    for (SimulatedMachine machine : machines) {
      // More than the retention.
      machine.setWallOffsetMillis(30 * HOUR_MILLIS);
      fixture.cluster.start(machine.getId());
    }
    fixture.simulator.runForMillis(10_000);

    int newestVersion = fixture.reader.getManifests(0).getLast().version();
    assertThat(fixture.reader.getManifests(newestVersion)).isEmpty();
    assertThat(fixture.runAdminCommand(admin -> admin.rollback(1)).version())
        .isEqualTo(newestVersion + 2);
  }

  private String getLastVersionKey() {
    return fixture.simulator.getMetadata().getEntries().lowerKey("training.versions/");
  }

  @Test
  void noVersionIsBackDatedWhileEveryZoneIsBehind() {
    machines.forEach(machine -> machine.setWallOffsetMillis(-30_000));
    fixture.simulator.runForMillis(5000);
    int version = fixture.getProgress().modelVersion();
    fixture.simulator.runForMillis(1000);
    var rollback = fixture.startAdminCommand(admin -> admin.rollback(1));
    fixture.simulator.runForMillis(10_000);
    assertThat(fixture.getProgress().modelVersion()).isEqualTo(version);

    long correctionTime = fixture.simulator.getEventTime();
    machines.forEach(machine -> machine.setWallOffsetMillis(0));
    fixture.simulator.await(rollback, TIMEOUT_MILLIS);
    assertThat(fixture.reader.getManifests(version).getFirst().effectiveFrom())
        .isGreaterThan(correctionTime);
  }

  private int scorePayment(String nodeId, long eventTime) {
    ScoreRequest request =
        new ScoreRequest(nodeId + "-" + eventTime, eventTime, "m0", Map.of("amount", 1f), 0);
    return fixture
        .simulator
        .await(fixture.cluster.score(nodeId, request, TIMEOUT_MILLIS), TIMEOUT_MILLIS)
        .modelVersion();
  }
}
