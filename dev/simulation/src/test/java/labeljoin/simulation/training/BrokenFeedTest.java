package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import labeljoin.core.cut.CutSummary;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.simulation.training.SteadyTraffic.FeedMode;
import labeljoin.testkit.SimulatedMachine;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class BrokenFeedTest {
  private static final long TIMEOUT_MILLIS = TrainingFixture.TIMEOUT_MILLIS;

  private TrainingFixture fixture = new TrainingFixture(1, 3);

  @ParameterizedTest
  @CsvSource({"SILENT,feed_silent", "ALL_FRAUD,feed_all_fraud"})
  void holdsTrainingAcrossAFailoverUntilTheCorrectionsAreIn(FeedMode mode, String code) {
    fixture.simulator.runForMillis(20_000);
    fixture.traffic.setFeedMode(mode);
    waitForHold(code);
    fixture.simulator.runForMillis(1000);
    int heldVersion = fixture.getProgress().modelVersion();
    String trainerId = fixture.getProgress().trainerNodeId();
    assertThat(fixture.cluster.readStatus().health().formatReasons())
        .anyMatch(reason -> reason.contains(code + ": source customer partition 0"));
    assertThat(
            fixture
                .simulator
                .getMachine(trainerId)
                .getProcess()
                .getMetrics()
                .getValue("training_refusals_total", "reason", code))
        .isPositive();

    fixture.cluster.start(trainerId);
    fixture.simulator.runForMillis(10_000);
    assertThat(fixture.getProgress().refusalReason()).startsWith(code);
    assertThat(fixture.getProgress().modelVersion()).isEqualTo(heldVersion);

    fixture.traffic.setFeedMode(FeedMode.HEALTHY);
    fixture.waitForVersions(2, 10_000);
    fixture.assertExactCounts(fixture.reader.getManifests(0).getLast());
    fixture.assertReproducible(fixture.getProgress().modelVersion());
  }

  @Test
  @ExpectedToFail(
      value = "flood-1: the round after a flood reads all the cuts of the hold",
      withExceptions = AssertionError.class)
  void theRoundAfterAFloodIsBounded() {
    fixture =
        new TrainingFixture(
            1, 3, SteadyTraffic.CONFIG_YAML.replace("retention: 20d", "retention: 128d"));
    fixture.simulator.runForMillis(20_000);
    fixture.traffic.setFeedMode(FeedMode.ALL_FRAUD);
    fixture.simulator.runForMillis(60_000);
    var held = fixture.getProgress();
    var trainer = fixture.simulator.getMachine(held.trainerNodeId()).getProcess();
    double initialRoundCount = trainer.getMetrics().getValue("training_rounds_total");
    fixture.traffic.setFeedMode(FeedMode.HEALTHY);
    fixture.waitForProgress(
        "training resumes", progress -> progress.trainedCut() > held.trainedCut(), TIMEOUT_MILLIS);
    double roundCount = trainer.getMetrics().getValue("training_rounds_total") - initialRoundCount;
    assertThat((fixture.getProgress().trainedCut() - held.trainedCut()) / roundCount)
        .isLessThanOrEqualTo((double) trainer.getLimits().training().maxRoundCutCount());
  }

  @Test
  void theOperatorCanAcceptASilentFeed() {
    fixture.simulator.runForMillis(20_000);
    fixture.traffic.setFeedMode(FeedMode.SILENT);
    waitForHold("feed_silent");

    fixture.runAdminCommand(ModelAdmin::resume);
    fixture.waitForVersions(5, TIMEOUT_MILLIS);
  }

  @Test
  void neitherAnAttackNorTheEndOfTrafficHoldsTraining() {
    fixture.simulator.runForMillis(20_000);
    fixture.traffic.setFraudRate(0.4);
    fixture.waitForVersions(6, 10_000);
    fixture.traffic.stopPayments();
    fixture.simulator.runForMillis(15_000);

    for (SimulatedMachine machine : fixture.simulator.getMachines()) {
      assertThat(machine.getProcess().getMetrics().getValue("training_held")).isZero();
    }
    long cut = fixture.cluster.flush().number();
    fixture.waitForProgress(
        "cut " + cut + " is trained", progress -> progress.trainedCut() >= cut, 5000);
  }

  /** Rule 9. The 12h window's delay history must outlive the controller. */
  @Test
  void frontiersAdvancePastAPausedPartitionAfterARestartOfEveryNode() {
    fixture.traffic.setFraudRate(0.2);
    fixture.simulator.runForMillis(25_000);
    fixture.traffic.setFeedMode(FeedMode.PAUSED);
    fixture.simulator.runForMillis(1000);
    CutSummary before = fixture.cluster.flush();
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.waitForVersions(3, 15_000);
    fixture.simulator.runForMillis(12_000);

    CutSummary after = fixture.cluster.flush();
    long watermark = after.watermarks()[0];
    assertThat(watermark).isEqualTo(before.watermarks()[0]);
    // Labels are 20 minutes late, so the predictions of the last 20 minutes before the watermark
    // lack half of theirs.
    assertThat(Arrays.stream(after.frontiers()))
        .allMatch(
            frontier -> frontier <= watermark - 20 * 60_000 && frontier > watermark - 30 * 60_000);
    assertThat(after.completeness()[1]).isBetween(0.9, 0.999);
  }

  private void waitForHold(String code) {
    fixture.waitForProgress(
        "training is held",
        progress -> String.valueOf(progress.refusalReason()).startsWith(code),
        10_000);
  }
}
