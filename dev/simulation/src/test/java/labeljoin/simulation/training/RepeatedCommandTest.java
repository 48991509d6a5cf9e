package labeljoin.simulation.training;

import static labeljoin.simulation.training.TrainingFixture.TIMEOUT_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.cluster.CommandGuard;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.Role;
import labeljoin.core.model.Manifest;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.learning.trainer.protocol.TrainingProtocol;
import labeljoin.simulation.training.SteadyTraffic.FeedMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An operator's command has its effect once, through repetitions and failovers. */
class RepeatedCommandTest {
  @Test
  void aRepeatedResumeEndsOnlyThePause() {
    TrainingFixture fixture = startWithSilentFeed();
    fixture.runAdminCommand(ModelAdmin::pause);
    fixture.simulator.runForMillis(1000);
    int heldVersion = fixture.getProgress().modelVersion();

    fixture.runAdminCommand(ModelAdmin::resume);
    fixture.runAdminCommand(ModelAdmin::resume);
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.simulator.runForMillis(10_000);
    fixture.runAdminCommand(ModelAdmin::resume);
    fixture.simulator.runForMillis(5000);

    assertThat(fixture.getProgress().paused()).isFalse();
    assertThat(fixture.getProgress().modelVersion()).isEqualTo(heldVersion);
    assertThat(fixture.runAdminCommand(ModelAdmin::acceptFeeds).feedsAccepted()).isTrue();
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
  }

  @Test
  void aResumeAcceptsTheFeedsBeforeTheTrainerHasRecovered() {
    TrainingFixture fixture = startWithSilentFeed();
    fixture.simulator.runForMillis(1000);
    int heldVersion = fixture.getProgress().modelVersion();
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));

    fixture.runAdminCommand(ModelAdmin::resume);

    fixture.waitForProgress(
        "the hold ends", progress -> progress.modelVersion() > heldVersion, 15_000);
  }

  @Test
  void theFeedsCanBeAcceptedAfterARestartDuringALongPause() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    fixture.runAdminCommand(ModelAdmin::pause);
    // Each of these rounds is a checkpoint, so the next trainer replays none.
    for (int round = 0; round < 3; round++) {
      long cut = fixture.getProgress().trainedCut();
      fixture.waitForProgress(
          "a round lets data expire", progress -> progress.trainedCut() > cut, TIMEOUT_MILLIS);
    }
    fixture.simulator.runForMillis(500);
    fixture.simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.simulator.runForMillis(2000);

    CompletableFuture<TrainingProtocol.PauseState> resume =
        fixture.startAdminCommand(ModelAdmin::acceptFeeds);
    fixture.simulator.runForMillis(3000);

    assertThat(resume).isCompletedWithValueMatching(state -> !state.paused());
  }

  @Test
  void theControllerStartsNoCommandAfterItsDeadline() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    Manifest rolledBack = fixture.runAdminCommand(admin -> admin.rollback(1));

    List<CompletableFuture<?>> lateCommands =
        List.of(
            fixture.startAdminCommand(admin -> admin.withGuard(CommandGuard.ofDeadline(0)).pin(2)),
            fixture.startAdminCommand(
                admin -> admin.withGuard(CommandGuard.ofDeadline(0)).rollback(2)),
            fixture.startAdminCommand(
                admin -> admin.withGuard(CommandGuard.ofDeadline(0)).resume()));
    fixture.simulator.runForMillis(30_000);

    assertThat(lateCommands).allMatch(CompletableFuture::isCompletedExceptionally);
    assertThat(fixture.getProgress().paused()).isTrue();
    assertThat(fixture.getProgress().modelVersion()).isEqualTo(rolledBack.version());
  }

  @Test
  void aRepeatedRollbackPublishesOneVersion() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    Manifest first = fixture.runAdminCommand(admin -> admin.rollback(1));

    assertThat(fixture.<Manifest>runAdminCommand(admin -> admin.rollback(1))).isEqualTo(first);
  }

  @Test
  void anUnfinishedPinDoesNotReplaceALaterOne() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.waitForVersions(5, TIMEOUT_MILLIS);
    Manifest newest = fixture.runAdminCommand(admin -> admin.pin(5));

    Manifest pinned =
        fixture.runAdminCommand(
            admin -> {
              CompletableFuture<Manifest> _ = admin.pin(1);
              return admin.pin(newest.version()).thenCompose(_ -> admin.pin(newest.version()));
            });
    fixture.simulator.runForMillis(5000);

    assertThat(fixture.reader.getManifests(0).getLast().sha256()).isEqualTo(pinned.sha256());
  }

  /** The endpoint delays the pin before its candidate is staged, or before it is committed. */
  @ParameterizedTest
  @CsvSource({
    "true, commit-choice, pause",
    "true, confirm-staged, pause",
    "true, confirm-staged, resume",
    "true, commit-choice, rollback",
    "true, confirm-staged, rollback",
    "false, publish-chosen, pause",
    "false, confirm-staged, pause",
    "false, confirm-staged, resume",
    "false, publish-chosen, rollback",
    "false, confirm-staged, rollback"
  })
  void aPinIsCancelledOnlyByACommandThatChoosesAModel(
      boolean isFinalized, String delayedEndpoint, String command) {
    TrainingFixture fixture = startWithVersions(isFinalized);
    CompletableFuture<Manifest> pin =
        startDelayedPin(fixture, delayedEndpoint, CommandGuard.NO_DEADLINE);

    switch (command) {
      case "pause" -> fixture.runAdminCommand(ModelAdmin::pause);
      case "resume" -> fixture.runAdminCommand(ModelAdmin::resume);
      default -> fixture.runAdminCommand(admin -> admin.rollback(2));
    }
    fixture.simulator.runForMillis(8000);

    boolean cancelled = command.equals("rollback");
    assertThat(pin).isDone();
    assertThat(pin.isCompletedExceptionally()).as("%s", pin).isEqualTo(cancelled);
    // Before `upgrade finalize`, a cancelled command keeps the pin that its first step has set.
    assertThat(fixture.getProgress().pinned()).isEqualTo(!cancelled || !isFinalized);
    var manifests = fixture.reader.getManifests(0);
    assertThat(manifests.getLast().sha256()).isEqualTo(manifests.get(cancelled ? 1 : 0).sha256());
  }

  @ParameterizedTest
  @CsvSource({"true, commit-choice", "false, publish-chosen"})
  void aPinPastItsDeadlinePublishesNothingAfterAPause(boolean isFinalized, String delayedEndpoint) {
    TrainingFixture fixture = startWithVersions(isFinalized);
    CompletableFuture<Manifest> pin =
        startDelayedPin(fixture, delayedEndpoint, fixture.simulator.getEventTime() + 3_600_000);
    fixture.runAdminCommand(ModelAdmin::pause);
    var manifests = fixture.reader.getManifests(0);

    fixture.simulator.runForMillis(25_000);

    assertThat(pin).isCompletedExceptionally();
    assertThat(fixture.reader.getManifests(0)).isEqualTo(manifests);
  }

  @ParameterizedTest
  @CsvSource({"true, commit-choice", "false, publish-chosen"})
  void aPinPublishesAfterAPauseAndAControllerFailover(boolean isFinalized, String delayedEndpoint) {
    TrainingFixture fixture = startWithVersions(isFinalized);
    CompletableFuture<Manifest> pin =
        startDelayedPin(fixture, delayedEndpoint, CommandGuard.NO_DEADLINE);
    fixture.runAdminCommand(ModelAdmin::pause);

    fixture.simulator.getMachines().stream()
        .filter(
            machine ->
                machine.getProcess().getSelf().hasRole(Role.COORDINATOR)
                    && machine.getProcess().getMetrics().getValue("controller_epoch") > 0)
        .findFirst()
        .orElseThrow()
        .kill();
    fixture.simulator.runForMillis(25_000);

    assertThat(pin).isCompleted();
    assertThat(fixture.getProgress().pinned()).isTrue();
    var manifests = fixture.reader.getManifests(0);
    assertThat(manifests.getLast().sha256()).isEqualTo(manifests.getFirst().sha256());
  }

  @Test
  void noRoundPublishesBetweenTheStepsOfAPinAcrossAControllerFailover() {
    TrainingFixture fixture = new TrainingFixture(1, 9);
    fixture.waitForVersions(4, TIMEOUT_MILLIS);
    CompletableFuture<Manifest> pin =
        startDelayedPin(fixture, "commit-choice", CommandGuard.NO_DEADLINE);
    long endMillis = fixture.simulator.getNowMillis() + 12_000;
    fixture
        .simulator
        .getNetwork()
        .setFilter(
            (_, _, endpoint, _) ->
                endpoint.name().endsWith("commit-choice")
                    && fixture.simulator.getNowMillis() < endMillis);

    fixture.getNodeIds(Role.COORDINATOR).forEach(fixture.cluster::start);

    PinTest.assertTrainsWhileServing(fixture, fixture.simulator.await(pin, TIMEOUT_MILLIS));
  }

  @Test
  void theRoundsPublishAgainAfterTheScorerOfAPinHasDied() {
    TrainingFixture fixture = new TrainingFixture(1, 9);
    fixture.waitForVersions(4, TIMEOUT_MILLIS);
    var _ = startDelayedPin(fixture, "commit-choice", CommandGuard.NO_DEADLINE);

    fixture.getNodeIds(Role.SCORER).forEach(fixture.cluster::start);

    fixture.waitForVersions(3, TIMEOUT_MILLIS + TrainingProtocol.COMMAND_TIMEOUT_MILLIS);
    assertThat(fixture.getProgress().pinned()).isFalse();
  }

  private static TrainingFixture startWithVersions(boolean isFinalized) {
    TrainingFixture fixture =
        isFinalized
            ? new TrainingFixture(1, 9)
            : TrainingFixture.createUnfinalized(1, 9, SteadyTraffic.CONFIG_YAML);
    fixture.waitForVersions(4, TIMEOUT_MILLIS);
    return fixture;
  }

  /** Starts to pin version 1, and drops the calls of {@code endpointName} for a second. */
  private static CompletableFuture<Manifest> startDelayedPin(
      TrainingFixture fixture, String endpointName, long deadline) {
    long endMillis = fixture.simulator.getNowMillis() + 1000;
    fixture
        .simulator
        .getNetwork()
        .setFilter(
            (_, _, endpoint, _) ->
                endpoint.name().endsWith(endpointName)
                    && fixture.simulator.getNowMillis() < endMillis);
    CompletableFuture<Manifest> pin =
        fixture.startAdminCommand(
            admin -> admin.withGuard(CommandGuard.ofDeadline(deadline)).pin(1));
    fixture.simulator.runForMillis(500);
    // Before `upgrade finalize`, the pin is committed ahead of its version.
    assertThat(fixture.getProgress().pinned())
        .isEqualTo(
            fixture.cluster.getNode("n1").state().getProtocolVersion()
                < ProtocolVersions.RELEASE_0_4_1);
    assertThat(pin).isNotDone();
    return pin;
  }

  @Test
  void aPinDoesNotWaitForTheThrottleOnFrequentVersions() {
    TrainingFixture fixture =
        new TrainingFixture(
            1,
            3,
            SteadyTraffic.CONFIG_YAML
                .replace("speed: 3600", "speed: 1")
                .replace("[1h, 12h]", "[1s]")
                .replace("interval: 1h", "interval: 1s"));
    fixture.waitForVersions(64, 120_000);

    CompletableFuture<Manifest> pin = fixture.startAdminCommand(admin -> admin.pin(1));
    fixture.simulator.runForMillis(5000);

    assertThat(pin).isCompletedWithValueMatching(manifest -> manifest.version() == 65);
  }

  /** The pause before the hold must not keep a later resume from accepting the feeds. */
  private static TrainingFixture startWithSilentFeed() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.runAdminCommand(ModelAdmin::pause);
    fixture.runAdminCommand(ModelAdmin::resume);
    fixture.simulator.runForMillis(20_000);
    fixture.traffic.setFeedMode(FeedMode.SILENT);
    fixture.waitForProgress(
        "training is held",
        progress -> String.valueOf(progress.refusalReason()).startsWith("feed_silent"),
        TIMEOUT_MILLIS);
    return fixture;
  }
}
