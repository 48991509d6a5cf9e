package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;
import static org.assertj.core.api.Assertions.within;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.cut.CutSummary;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.StepVerifier;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ClusterReader;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong wall clocks in whole zones, at the speed and retention of a real deployment. */
class ClockScenarioTest {
  private static final long DAY_MILLIS = 86_400_000;
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final int PAYMENT_COUNT = 20;
  private static final String CONFIG_YAML =
      """
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1h]
      retention: 180d
      dedupe_window: 1m
      training: {interval: 2s}
      """;

  private final Simulator simulator =
      new Simulator(1, TestClusters.createSpec(9, ConfigParser.parse(CONFIG_YAML)));
  private final SimulatedCluster cluster = new SimulatedCluster(simulator);

  @BeforeEach
  void scorePayments() {
    cluster.flush();
    for (int index = 0; index < PAYMENT_COUNT; index++) {
      score(
          new ScoreRequest(
              "p" + index, simulator.getEventTime() - 100 * DAY_MILLIS + index, "m", Map.of(), 0));
    }
    sendWatermark();
    assertThat(readExamples()).hasSize(PAYMENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(longs = {8000, -8000, 200 * DAY_MILLIS, -200 * DAY_MILLIS})
  void aWrongZoneThatStartsFirstAfterAPowerLossMovesNothing(long offsetMillis) {
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    setOffset("a", offsetMillis);
    startMachines(
        node ->
            node.zone().equals("a") || (node.zone().equals("b") && node.hasRole(Role.COORDINATOR)));
    simulator.runForMillis(20_000);
    startMachines(_ -> true);

    assertTimeIsRight();
  }

  @ParameterizedTest
  @ValueSource(longs = {8000, -8000, -180_000, 200 * DAY_MILLIS, -200 * DAY_MILLIS})
  void twoZonesThatDisagreeGoOnFromTheAgreedTimeThroughRestarts(long offsetMillis) {
    listMachines(node -> node.zone().equals("c")).forEach(SimulatedMachine::losePower);
    simulator.runForMillis(5000);
    setOffset("b", offsetMillis);
    simulator.runForMillis(15_000);
    assertTimeIsRight();

    for (String zone : List.of("a", "b")) {
      listMachines(node -> node.zone().equals(zone))
          .forEach(machine -> cluster.start(machine.getId()));
      simulator.runForMillis(20_000);
      assertTimeIsRight();
    }
    assertThat(cluster.readStatus().health().formatReasons())
        .anyMatch(reason -> reason.contains("the clocks of zones a and b differ"));
  }

  @ParameterizedTest
  @ValueSource(longs = {200 * DAY_MILLIS, -200 * DAY_MILLIS})
  void twoZonesThatNeverAgreedRefuseNoPaymentAndHideNothing(long offsetMillis) {
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    setOffset("b", offsetMillis);
    startMachines(node -> !node.zone().equals("c"));
    listMachines(node -> !node.zone().equals("c"))
        .forEach(machine -> cluster.confirmDisk(machine.getId()));
    simulator.runForMillis(20_000);

    for (SimulatedMachine machine : listRunningScorers()) {
      long now = simulator.getEventTime();
      ScoreRequest request = new ScoreRequest("new-" + machine.getId(), now, "m", Map.of(), 0);
      simulator.await(cluster.score(machine.getId(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
      Label label = new Label(request.requestId(), now, Label.Value.LEGIT, 0);
      simulator.await(
          cluster.sendLabels(
              machine.getId(), new LabelBatch("issuer", 0, List.of(label), null), TIMEOUT_MILLIS),
          TIMEOUT_MILLIS);
    }
    assertThat(readExamples()).hasSize(PAYMENT_COUNT);
    assertThat(cluster.flush().time()).isLessThanOrEqualTo(simulator.getEventTime());
    assertThat(cluster.readStatus().health().formatReasons())
        .anyMatch(reason -> reason.contains("wait until two zones agree"));
    String wrongScorerId =
        listMachines(node -> node.zone().equals("b") && node.hasRole(Role.SCORER))
            .getFirst()
            .getId();
    assertThatThrownBy(
            () ->
                simulator.await(
                    cluster.call(
                        wrongScorerId,
                        TIMEOUT_MILLIS,
                        scorer -> scorer.status().readCurrentStatus()),
                    TIMEOUT_MILLIS))
        .as("the status has no time from an unconfirmed clock")
        .hasMessageContaining("not confirmed");
  }

  @ParameterizedTest
  @ValueSource(longs = {8000, -8000, 200 * DAY_MILLIS, -200 * DAY_MILLIS})
  void twoZonesThatDisagreeGoOnFromTheAgreedTimeAfterACrashOfEveryProcess(long offsetMillis) {
    simulator.getMachines().forEach(SimulatedMachine::kill);
    setOffset("b", offsetMillis);
    simulator.runForMillis(30_000);
    startMachines(node -> !node.zone().equals("c"));
    simulator.runForMillis(20_000);

    assertTimeIsRight();
  }

  @Test
  void aConsumerOfTheChangesMissesNoneDuringAWrongStepOfEveryZone() {
    waitForGracePeriod();
    stepAllClocks(100 * DAY_MILLIS, true);
    SimulatedReader reader = new SimulatedReader(cluster);
    long afterCut = reader.flush();
    long labelTime = simulator.getEventTime() - 100 * DAY_MILLIS;
    sendBatch(
        new LabelBatch(
            "issuer", 0, List.of(new Label("p0", labelTime, Label.Value.FRAUD, 0)), null));

    List<Example> changes = new ArrayList<>();
    reader.readExampleChanges(afterCut, reader.flush(), changes::add);

    assertThat(changes).extracting(example -> example.outcome().label()).containsExactly(1);
  }

  /** Until it ends, no prediction expires, since its examples are new. */
  private void waitForGracePeriod() {
    simulator.runForMillis(20_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepOfEveryZoneHidesNothingAndEndsWithTheCorrection(boolean losesPower) {
    CutSummary before = cluster.flush();
    stepAllClocks(400 * DAY_MILLIS, losesPower);
    for (int count = 0; count < 3; count++) {
      simulator.runForMillis(60_000);
      stepAllClocks(400 * DAY_MILLIS, true);
    }
    assertThat(readExamples()).hasSize(PAYMENT_COUNT);
    assertThat(cluster.flush().time()).isLessThanOrEqualTo(simulator.getEventTime());
    assertThat(cluster.readStatus().health().formatReasons())
        .anyMatch(reason -> reason.contains("labeljoin clock confirm"));

    stepAllClocks(0, losesPower);
    simulator.runForMillis(15_000);

    assertTimeIsRight();
    assertThat(cluster.readStatus().health().formatReasons()).isEmpty();
    assertThat(
            cluster
                .callUntilAvailable(scorer -> scorer.services().cuts().readSummary(before.number()))
                .time())
        .isEqualTo(before.time());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepBackOfEveryZoneMakesNoValidWriteInvalid(boolean losesPower) {
    stepAllClocks(-400 * DAY_MILLIS, losesPower);
    simulator.runForMillis(90_000);
    long now = simulator.getEventTime();
    String scorerId = listMachines(node -> node.hasRole(Role.SCORER)).getFirst().getId();

    for (CompletableFuture<?> reply :
        List.of(
            cluster.score(scorerId, new ScoreRequest("new", now, "m", Map.of(), 0), TIMEOUT_MILLIS),
            cluster.call(
                scorerId,
                TIMEOUT_MILLIS,
                scorer ->
                    scorer
                        .labels()
                        .append(ApiTypes.toBatch(new LabelBatch("issuer", 0, List.of(), now)))))) {
      assertThatThrownBy(() -> simulator.await(reply, TIMEOUT_MILLIS))
          .isInstanceOfSatisfying(
              ServiceException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
    stepAllClocks(0, losesPower);
    simulator.runForMillis(15_000);
    assertThat(readExamples()).hasSize(PAYMENT_COUNT);
  }

  /**
   * Either the clocks are wrong now, or they were a day ahead, and confirmed. Going on by elapsed
   * time would then expire data and close windows a day early for good, so cut time stands still.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStepBackOfEveryZoneLooksLikeTheCorrectionOfClocksThatWereAhead(boolean isCorrection) {
    long offsetMillis = isCorrection ? DAY_MILLIS : 0;
    stepAllClocks(offsetMillis, false);
    simulator.runForMillis(15_000);
    CutSummary before = cluster.callUntilAvailable(scorer -> scorer.admin().confirmTime());
    stepAllClocks(offsetMillis - DAY_MILLIS, false);
    simulator.runForMillis(60_000);

    assertThat(cluster.flush().time()).isCloseTo(before.time(), within(5000L));
    assertThat(readExamples()).hasSize(PAYMENT_COUNT);
  }

  @Test
  void afterALongOutageOfEveryMachineEitherTimeIsScoredUntilAConfirmation() {
    stepAllClocks(90 * DAY_MILLIS, true);
    long now = simulator.getEventTime() + 90 * DAY_MILLIS;
    score(new ScoreRequest("new", now - DAY_MILLIS, "m", Map.of(), 0));
    score(new ScoreRequest("old", now - 185 * DAY_MILLIS, "m", Map.of(), 0));
    sendBatch(new LabelBatch("issuer", 0, List.of(), now));
    waitForGracePeriod();
    assertThat(readExamples()).hasSize(PAYMENT_COUNT + 1);

    cluster.callUntilAvailable(scorer -> scorer.admin().confirmTime());

    assertClockReads(90 * DAY_MILLIS);
    sendBatch(new LabelBatch("issuer", 0, List.of(), now));
    assertThat(readExamples())
        .extracting(example -> example.record().request().requestId())
        .containsExactly("new");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 8, 9})
  void oneMachineThatHasNotRebootedVerifiesALongOutage(int rebootCount) {
    simulator.getMachines().forEach(SimulatedMachine::kill);
    simulator.getMachines().reversed().subList(0, rebootCount).forEach(SimulatedMachine::losePower);
    simulator.runForMillis(DAY_MILLIS);
    startMachines(_ -> true);
    simulator.runForMillis(10_000);

    assertClockReads(rebootCount < 9 ? 0 : -DAY_MILLIS);
  }

  /** A paused virtual machine's wall clock steps, and none of its other clocks counts the pause. */
  @Test
  void scorersVerifyALongPauseOfEveryCoordinator() {
    List<SimulatedMachine> coordinators = listMachines(node -> node.hasRole(Role.COORDINATOR));
    coordinators.forEach(machine -> machine.setPaused(true));
    simulator.runForMillis(StepVerifier.MAX_REBOOT_MILLIS + 60_000);
    coordinators.forEach(
        machine -> machine.resumeFromPause(StepVerifier.MAX_REBOOT_MILLIS + 60_000));
    simulator.runForMillis(15_000);

    assertTimeIsRight();
    assertThat(cluster.readStatus().health().formatReasons()).isEmpty();
  }

  @Test
  void rebootedScorersAloneScoreAtEitherTime() {
    simulator.runForMillis(5000);
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    simulator.getMachines().forEach(machine -> machine.setWallOffsetMillis(400 * DAY_MILLIS));
    startMachines(node -> node.hasRole(Role.SCORER));
    simulator.runForMillis(10_000);

    for (SimulatedMachine scorer : listRunningScorers()) {
      for (long offsetMillis : List.of(0L, 400 * DAY_MILLIS)) {
        ScoreRequest request =
            new ScoreRequest("new", simulator.getEventTime() + offsetMillis, "m", Map.of(), 0);
        simulator.await(cluster.score(scorer.getId(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
      }
    }
  }

  /** The cuts that hold it have the held time, so they expire long before it does. */
  @Test
  void aPaymentFromBeforeTheConfirmationOutlivesItsCut() {
    stepAllClocks(200 * DAY_MILLIS, true);
    long now = simulator.getEventTime() + 200 * DAY_MILLIS;
    score(new ScoreRequest("new", now - DAY_MILLIS, "m", Map.of(), 0));
    score(new ScoreRequest("new", now - DAY_MILLIS, "m", Map.of(), 1));
    List<Label> labels =
        Stream.of("new", "later")
            .map(id -> new Label(id, now - DAY_MILLIS, Label.Value.FRAUD, 0))
            .toList();
    sendBatch(new LabelBatch("issuer", 0, labels, null));
    cluster.flush();
    cluster.callUntilAvailable(scorer -> scorer.admin().confirmTime());
    sendBatch(new LabelBatch("issuer", 0, List.of(), now));
    waitForGracePeriod();
    suspendAllMachines(20 * DAY_MILLIS);
    simulator.runForMillis(30_000);
    score(new ScoreRequest("later", now - DAY_MILLIS, "m", Map.of(), 0));

    assertThat(readExamples())
        .extracting(
            example -> example.record().request().attempt(), example -> example.outcome().label())
        .containsExactlyInAnyOrder(tuple(1, 1), tuple(0, 1));
  }

  @Test
  void aHeldLabelBecomesUnmatchedByTheClockAfterAnOutage() {
    Label label =
        new Label("lost", simulator.getEventTime() - 179 * DAY_MILLIS, Label.Value.FRAUD, 0);
    sendBatch(new LabelBatch("issuer", 0, List.of(label), null));
    cluster.flush();
    assertThat(cluster.readStatus().join().heldLabelCount()).isOne();

    simulator.getMachines().forEach(SimulatedMachine::kill);
    simulator.runForMillis(2 * DAY_MILLIS);
    startMachines(_ -> true);
    cluster.flush();

    assertThat(cluster.readStatus().join().heldLabelCount()).isZero();
    List<Label> unmatched = new ArrayList<>();
    new SimulatedReader(cluster).readUnmatchedLabels(event -> unmatched.add(event.label()));
    assertThat(unmatched).containsExactly(label);
  }

  /** The nodes see the same after a reboot of 5 minutes, which must need no operator. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShortOutageOfEveryMachineLooksLikeASmallStepDuringAReboot(boolean isOutage) {
    long startTime = cluster.flush().time();
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    simulator.runForMillis(isOutage ? 300_000 : 0);
    stepAllClocks(isOutage ? 0 : 300_000, true);
    simulator.runForMillis(10_000);

    assertThat(cluster.flush().time()).isCloseTo(startTime + 310_000, within(1000L));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSuspendMakesNoValidTimeInvalid(boolean suspendsAll) {
    List<SimulatedMachine> machines =
        suspendsAll ? simulator.getMachines() : listRunningScorers().subList(0, 1);
    String scorerId = listRunningScorers().getFirst().getId();
    machines.forEach(machine -> machine.setPaused(true));
    simulator.runForMillis(90_000);
    machines.forEach(machine -> machine.resumeFromSuspend(90_000));

    ClusterClock clock = simulator.getMachine(scorerId).getProcess().getClusterClock();
    int scoredCount = 0;
    for (int index = 0; index < 100; index++) {
      long now = simulator.getEventTime();
      if (clock.isConfirmed()) {
        assertThat(clock.getEventTime()).isCloseTo(now, within(1000L));
      }
      ScoreRequest request = new ScoreRequest("resumed-" + index, now, "m", Map.of(), 0);
      try {
        simulator.await(cluster.score(scorerId, request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
        scoredCount++;
      } catch (ServiceException refusal) {
        assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
      simulator.runForMillis(100);
    }
    assertThat(scoredCount).isGreaterThan(80);
    assertTimeIsRight();
  }

  @ParameterizedTest
  @ValueSource(longs = {90_000, DAY_MILLIS})
  void aRetirementAfterASuspendTakesEffectInTheFuture(long suspendMillis) {
    // The controller follows a step at once in the first second of its samples.
    simulator.runForMillis(5000);
    suspendAllMachines(suspendMillis);
    // Every node has then checked its clock, and the controller's samples have not followed yet.
    simulator.runForMillis(1300);
    long startTime = simulator.getEventTime();

    cluster.callUntilAvailable(scorer -> scorer.admin().retireFeature("amount"));

    Schema schema = cluster.getNode(cluster.chooseScorer()).state().getSchema();
    assertThat(schema.features().getFirst().changeTimes().getFirst()).isGreaterThan(startTime);
  }

  @ParameterizedTest
  @ValueSource(longs = {630_000, 30 * DAY_MILLIS})
  void noFeatureIsRestoredAtAWrongTime(long stepMillis) {
    cluster.callUntilAvailable(scorer -> scorer.admin().retireFeature("amount"));
    stepAllClocks(stepMillis, false);
    simulator.runForMillis(15_000);
    CompletableFuture<?> refused =
        cluster.call(
            cluster.chooseScorer(),
            TIMEOUT_MILLIS,
            scorer -> scorer.admin().addFeature("amount", FeatureType.FLOAT32));
    assertThatThrownBy(() -> simulator.await(refused, TIMEOUT_MILLIS))
        .hasMessageContaining("clock");
    stepAllClocks(0, false);
    cluster.callUntilAvailable(scorer -> scorer.admin().addFeature("amount", FeatureType.FLOAT32));

    score(new ScoreRequest("new", simulator.getEventTime(), "m", Map.of("amount", 1f), 0));
    cluster.flush();

    Prediction prediction = new SimulatedReader(cluster).getPrediction("new");
    assertThat(prediction.records().getFirst().request().features()).containsEntry("amount", 1f);
  }

  @Test
  void noTrainedVersionGetsATimeByWhichAllOfItsDataHasExpired() {
    for (int index = 0; index < 150; index++) {
      score(new ScoreRequest("q" + index, simulator.getEventTime() - DAY_MILLIS, "m", Map.of(), 0));
    }
    stepAllClocks(400 * DAY_MILLIS, false);
    simulator.runForMillis(30_000);
    stepAllClocks(0, false);
    simulator.runForMillis(30_000);

    assertThat(new SimulatedReader(cluster).getManifests(0))
        .isNotEmpty()
        .allMatch(manifest -> manifest.effectiveFrom() < simulator.getEventTime() + TIMEOUT_MILLIS);
  }

  /** The outage is no step of the clock. But the scorer may have missed a longer retention. */
  @Test
  void anExpiredPaymentIsInvalidLongAfterTheNewestCut() {
    long expiredTime = simulator.getEventTime() - 180 * DAY_MILLIS - 5000;
    listMachines(node -> !node.hasRole(Role.SCORER)).forEach(SimulatedMachine::kill);
    simulator.runForMillis(StepVerifier.MAX_REBOOT_MILLIS + 60_000);
    String scorerId = listRunningScorers().getFirst().getId();

    long recentlyExpiredTime = simulator.getEventTime() - 180 * DAY_MILLIS - 5000;
    String unconfirmed = "no controller confirms this scorer's retention";
    assertRefused(scorerId, expiredTime, ErrorCode.INVALID_ARGUMENT, "older than the retention");
    assertRefused(scorerId, recentlyExpiredTime, ErrorCode.UNAVAILABLE, unconfirmed);

    // A restarted scorer knows no cut.
    cluster.start(scorerId);
    simulator.runForMillis(10_000);
    assertRefused(scorerId, expiredTime, ErrorCode.UNAVAILABLE, unconfirmed);

    startMachines(node -> !node.hasRole(Role.SCORER));
    cluster.flush();
    assertRefused(
        scorerId, recentlyExpiredTime, ErrorCode.INVALID_ARGUMENT, "older than the retention");
  }

  private void assertRefused(String scorerId, long eventTime, ErrorCode code, String message) {
    ScoreRequest request = new ScoreRequest("old", eventTime, "m", Map.of(), 0);
    assertThatThrownBy(
            () -> simulator.await(cluster.score(scorerId, request, TIMEOUT_MILLIS), TIMEOUT_MILLIS))
        .hasMessageContaining(message)
        .isInstanceOfSatisfying(
            ServiceException.class, refusal -> assertThat(refusal.getCode()).isEqualTo(code));
  }

  @Test
  void noPaymentIsInvalidJustAfterAStepOfEveryZone() {
    stepAllClocks(400 * DAY_MILLIS, false);
    String scorerId = listRunningScorers().getFirst().getId();
    for (int index = 0; index < 50; index++) {
      ScoreRequest request = new ScoreRequest("new", simulator.getEventTime(), "m", Map.of(), 0);
      try {
        simulator.await(cluster.score(scorerId, request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
      } catch (ServiceException refusal) {
        assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
      }
      simulator.runForMillis(100);
    }
  }

  @Test
  void aWatermarkFromTheFutureDoesNotStallItsPartition() {
    listMachines(node -> !node.hasRole(Role.SCORER)).forEach(SimulatedMachine::kill);
    setOffset("a", 365 * DAY_MILLIS);
    setOffset("b", 365 * DAY_MILLIS);
    // Only a scorer that has accepted the step logs such a watermark.
    for (SimulatedMachine scorer : listRunningScorers()) {
      ClusterClock clock = scorer.getProcess().getClusterClock();
      long offsetMillis = clock.getReferenceOffsetMillis().orElseThrow() + 365 * DAY_MILLIS;
      clock.getStepVerifier().addEvidence(offsetMillis, /* isContinuous= */ true);
    }
    simulator.runForMillis(12_000);
    sendBatch(new LabelBatch("issuer", 0, List.of(), simulator.getEventTime() + 364 * DAY_MILLIS));
    stepAllClocks(0, false);
    simulator.runForMillis(5000);
    startMachines(_ -> true);
    cluster.flush();

    for (int count = 0; count < 2; count++) {
      simulator.runForMillis(15_000);
      long watermark = simulator.getEventTime() - 1000;
      sendBatch(new LabelBatch("issuer", 0, List.of(), watermark));
      simulator.runForMillis(15_000);
      assertThat(cluster.flush().watermarks()).containsExactly(watermark);
      stepAllClocks(0, true);
    }
  }

  @Test
  void aWatermarkByTheWrongTimeOfEveryZoneClosesNoWindow() {
    stepAllClocks(30 * DAY_MILLIS, false);
    simulator.runForMillis(15_000);
    sendBatch(new LabelBatch("issuer", 0, List.of(), simulator.getEventTime() + 30 * DAY_MILLIS));
    cluster.flush();
    stepAllClocks(0, false);
    simulator.runForMillis(15_000);

    assertThat(cluster.flush().frontiers()[0]).isLessThan(simulator.getEventTime());
  }

  /**
   * Either zone b is 200 days ahead, or the outage took that long and zone a has resumed from its
   * last time, as a machine without a battery does. Refusing either zone's time would refuse every
   * valid payment in one of the cases, so both are scored, and nothing irreversible follows.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aZoneThatIsAheadAfterARebootLooksLikeTheOtherOneBeingBehind(boolean isOutage) {
    long startTime = cluster.flush().time();
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    simulator.runForMillis(isOutage ? 200 * DAY_MILLIS : 0);
    setOffset(isOutage ? "a" : "b", (isOutage ? -200 : 200) * DAY_MILLIS);
    startMachines(node -> !node.zone().equals("c"));
    listMachines(node -> !node.zone().equals("c"))
        .forEach(machine -> cluster.confirmDisk(machine.getId()));
    simulator.runForMillis(20_000);

    for (SimulatedMachine scorer : listRunningScorers()) {
      for (long time : List.of(startTime, startTime + 200 * DAY_MILLIS)) {
        ScoreRequest request = new ScoreRequest("at-" + time, time, "m", Map.of(), 0);
        simulator.await(cluster.score(scorer.getId(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
        LabelBatch heartbeat = new LabelBatch("issuer", 0, List.of(), time);
        assertThatThrownBy(
                () ->
                    simulator.await(
                        cluster.sendLabels(scorer.getId(), heartbeat, TIMEOUT_MILLIS),
                        TIMEOUT_MILLIS))
            .hasMessageContaining("confirm this scorer's clock");
      }
    }
    assertThat(cluster.flush().time()).isCloseTo(startTime + 20_000, within(5000L));
    assertThat(readExamples()).hasSize(PAYMENT_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theClockDoesNotGoBackWhenEveryZoneIsCorrected(boolean losesPower) {
    stepAllClocks(DAY_MILLIS, losesPower);
    simulator.runForMillis(15_000);
    long time = cluster.flush().time();
    long now = cluster.readStatus().now();
    stepAllClocks(0, false);
    simulator.runForMillis(15_000);

    assertThat(cluster.flush().time()).isGreaterThanOrEqualTo(time);
    assertThat(cluster.readStatus().now()).isGreaterThanOrEqualTo(now);
    assertClockReads(0);
  }

  @Test
  void deletionDoesNotFollowASmallWrongStepOfEveryZone() {
    stepAllClocks(300_000, false);
    simulator.runForMillis(15_000);
    assertClockReads(0);

    simulator.getMachines().forEach(SimulatedMachine::kill);
    listMachines(node -> node.hasRole(Role.COORDINATOR)).forEach(SimulatedMachine::losePower);
    startMachines(_ -> true);
    simulator.runForMillis(15_000);

    assertClockReads(0);
  }

  @Test
  void aWatermarkJustAfterASuspendIsNotLowered() {
    simulator.runForMillis(5000);
    suspendAllMachines(300_000);
    long watermark = simulator.getEventTime() - 5000;
    sendBatch(new LabelBatch("issuer", 0, List.of(), watermark));
    cluster.flush();
    simulator.runForMillis(6000);

    assertThat(cluster.flush().watermarks()).containsExactly(watermark);
  }

  @Test
  void anAttemptJustAfterASuspendIsNotLate() {
    simulator.runForMillis(5000);
    suspendAllMachines(DAY_MILLIS);
    long eventTime = simulator.getEventTime() - 100 * DAY_MILLIS;
    score(new ScoreRequest("retried", eventTime, "m", Map.of("amount", 1f), 0));
    cluster.flush();
    simulator.runForMillis(4000);
    score(new ScoreRequest("retried", eventTime, "m", Map.of("amount", 2f), 1));
    cluster.flush();

    assertThat(new SimulatedReader(cluster).getPrediction("retried").examples())
        .extracting(example -> example.record().request().attempt())
        .containsExactly(1);
  }

  /** To the scorer, this equals a pause that neither of its clocks has counted. */
  @Test
  void aScorerThatHasMissedAStepOfTheOthersMakesNoValidWriteInvalid() {
    SimulatedMachine scorer = listRunningScorers().getFirst();
    simulator.getNetwork().setFilter((senderId, _, _, _) -> senderId.equals(scorer.getId()));
    stepAllClocks(300_000, false);
    scorer.setWallOffsetMillis(0);
    simulator.runForMillis(15_000);
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    long now = simulator.getEventTime() + 300_000;
    Label label = new Label("new", now, Label.Value.FRAUD, 0);

    for (CompletableFuture<?> reply :
        List.of(
            cluster.score(
                scorer.getId(), new ScoreRequest("new", now, "m", Map.of(), 0), TIMEOUT_MILLIS),
            cluster.sendLabels(
                scorer.getId(),
                new LabelBatch("issuer", 0, List.of(label), null),
                TIMEOUT_MILLIS))) {
      assertThatThrownBy(() -> simulator.await(reply, TIMEOUT_MILLIS))
          .isInstanceOfSatisfying(
              ServiceException.class,
              refusal -> assertThat(refusal.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
  }

  @Test
  void aScorerThatHasMissedASmallStepLowersNoWatermarkBeforeTheNextCut() {
    SimulatedMachine scorer =
        listRunningScorers().stream()
            .filter(
                machine ->
                    !machine.getSpec().hasRole(Role.COORDINATOR)
                        || machine.getProcess().getMetrics().getValue("controller_epoch") == 0)
            .findFirst()
            .orElseThrow();
    simulator.runForMillis(1500);
    simulator
        .getNetwork()
        .setFilter(
            (senderId, _, endpoint, _) ->
                senderId.equals(scorer.getId()) && endpoint.name().equals("control.heartbeat"));
    simulator.runForMillis(500);
    scorer.setPaused(true);
    stepAllClocks(20_000, false);
    scorer.setWallOffsetMillis(0);
    simulator.runForMillis(4000);
    long watermark = simulator.getEventTime() + 18_000;
    scorer.setPaused(false);
    CompletableFuture<?> reply =
        cluster.sendLabels(
            scorer.getId(), new LabelBatch("issuer", 0, List.of(), watermark), TIMEOUT_MILLIS);
    simulator.waitUntil("the watermark gets a reply", reply::isDone, TIMEOUT_MILLIS);
    simulator.getNetwork().setFilter((_, _, _, _) -> false);

    if (!reply.isCompletedExceptionally()) {
      assertThat(cluster.flush().watermarks()[0]).isEqualTo(watermark);
    }
  }

  @Test
  void aScorerThatHasMissedASmallStepLowersNoWatermarkAndFollowsTheNextCut() {
    SimulatedMachine scorer = listRunningScorers().getFirst();
    simulator.runForMillis(1500);
    scorer.setPaused(true);
    stepAllClocks(20_000, false);
    scorer.setWallOffsetMillis(0);
    simulator.runForMillis(4000);
    long watermark = simulator.getEventTime() + 18_000;
    scorer.setPaused(false);
    CompletableFuture<?> reply =
        cluster.sendLabels(
            scorer.getId(), new LabelBatch("issuer", 0, List.of(), watermark), TIMEOUT_MILLIS);
    simulator.runForMillis(800);

    assertThat(scorer.getProcess().getClusterClock().getEventTime())
        .isCloseTo(simulator.getEventTime() + 20_000, within(1000L));
    assertThat(reply.isCompletedExceptionally() || cluster.flush().watermarks()[0] == watermark)
        .isTrue();
  }

  @Test
  void aLateAttemptIsKeptButNoExampleCarriesIt() {
    long eventTime = simulator.getEventTime() - 100 * DAY_MILLIS;
    score(new ScoreRequest("retried", eventTime, "m", Map.of("amount", 1f), 0));
    cluster.flush();
    simulator.runForMillis(590_000);
    score(new ScoreRequest("retried", eventTime, "m", Map.of("amount", 2f), 1));
    simulator.runForMillis(20_000);
    score(new ScoreRequest("retried", eventTime, "m", Map.of("amount", 3f), 2));
    cluster.flush();

    Prediction prediction = new SimulatedReader(cluster).getPrediction("retried");

    assertThat(prediction.records()).hasSize(3);
    assertThat(prediction.examples())
        .extracting(example -> example.record().request().attempt())
        .containsExactly(1);
  }

  /** Every live scorer accepts the true time, and the cuts have it. */
  private void assertTimeIsRight() {
    sendWatermark();
    assertThat(readExamples()).hasSize(PAYMENT_COUNT);
    assertThat(cluster.flush().time()).isCloseTo(simulator.getEventTime(), within(1000L));
    simulator.runForMillis(3000);
    for (SimulatedMachine machine : listRunningScorers()) {
      ScoreRequest request = new ScoreRequest("now", simulator.getEventTime(), "m", Map.of(), 0);
      simulator.await(cluster.score(machine.getId(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
      assertThat(machine.getProcess().getClusterClock().getEventTime())
          .isCloseTo(simulator.getEventTime(), within(1000L));
    }
  }

  /** The next cut and every scorer are {@code offsetMillis} from the true time. */
  private void assertClockReads(long offsetMillis) {
    assertThat(cluster.flush().time())
        .isCloseTo(simulator.getEventTime() + offsetMillis, within(5000L));
    for (SimulatedMachine scorer : listRunningScorers()) {
      assertThat(scorer.getProcess().getClusterClock().getEventTime())
          .isCloseTo(simulator.getEventTime() + offsetMillis, within(5000L));
    }
  }

  /** Advances the wall clocks and the boot clocks, but not monotonic time. */
  private void suspendAllMachines(long durationMillis) {
    simulator.getMachines().forEach(machine -> machine.setPaused(true));
    simulator.runForMillis(durationMillis);
    simulator.getMachines().forEach(machine -> machine.resumeFromSuspend(durationMillis));
  }

  private List<SimulatedMachine> listRunningScorers() {
    return listMachines(node -> node.hasRole(Role.SCORER)).stream()
        .filter(SimulatedMachine::isRunning)
        .toList();
  }

  private void stepAllClocks(long offsetMillis, boolean losesPower) {
    simulator.getMachines().forEach(machine -> machine.setWallOffsetMillis(offsetMillis));
    if (losesPower) {
      simulator.getMachines().forEach(SimulatedMachine::losePower);
      startMachines(_ -> true);
    }
  }

  private void setOffset(String zone, long offsetMillis) {
    listMachines(node -> node.zone().equals(zone))
        .forEach(machine -> machine.setWallOffsetMillis(offsetMillis));
  }

  private void startMachines(Predicate<NodeSpec> filter) {
    listMachines(filter).stream()
        .filter(machine -> !machine.isRunning())
        .forEach(machine -> cluster.start(machine.getId()));
  }

  private List<SimulatedMachine> listMachines(Predicate<NodeSpec> filter) {
    return simulator.getMachines().stream()
        .filter(machine -> filter.test(machine.getSpec()))
        .toList();
  }

  private void score(ScoreRequest request) {
    cluster.callUntilAvailable(
        scorer -> scorer.batchScorer().score(cluster.getTypes().toRecord(request)));
  }

  private void sendWatermark() {
    sendBatch(new LabelBatch("issuer", 0, List.of(), simulator.getEventTime()));
  }

  private void sendBatch(LabelBatch batch) {
    cluster.callUntilAvailable(scorer -> scorer.labels().append(ApiTypes.toBatch(batch)));
  }

  private List<Example> readExamples() {
    SimulatedReader reader = new SimulatedReader(cluster);
    List<Example> examples = new ArrayList<>();
    reader.readExamples(
        new ClusterReader.ExampleQuery("1h", reader.flush(), null, null), examples::add);
    return examples;
  }
}
