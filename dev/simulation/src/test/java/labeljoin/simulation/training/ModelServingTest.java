package labeljoin.simulation.training;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Role;
import labeljoin.core.model.Manifest;
import labeljoin.simulation.SimulatedCluster;
import labeljoin.simulation.training.SteadyTraffic.Scored;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ModelServingTest {
  private static final long TIMEOUT_MILLIS = TrainingFixture.TIMEOUT_MILLIS;

  @Test
  void everyRecordScoresTheSameAgainAfterTheModelAndTheMerchantTablesChanged() {
    TrainingFixture fixture = new TrainingFixture(1, 3);
    fixture.waitForVersions(20, 2 * TIMEOUT_MILLIS);
    fixture.assertVersionRule();

    List<Scored> scored = List.copyOf(fixture.traffic.getScored());
    fixture.cluster.flush();
    Set<Object> derivedValues = new HashSet<>();
    for (int index = 0; index < scored.size(); index += 23) {
      var prediction = fixture.reader.getPrediction(scored.get(index).request().requestId());
      ServedRecord record = prediction.records().getFirst();
      assertThat(record.reply()).isEqualTo(scored.get(index).reply());
      assertThat(fixture.reader.rescore(record)).isEqualTo(record.reply().score());
      prediction.examples().forEach(example -> assertThat(example.record()).isEqualTo(record));
      if (record.request().merchantId().equals("m0")) {
        derivedValues.add(record.derivedFeatures());
      }
    }
    assertThat(derivedValues).hasSizeGreaterThan(1);

    Scored eightSecondsOld =
        fixture.traffic.getScored().get(fixture.traffic.getScored().size() - 800);
    for (String nodeId : fixture.cluster.getScorerIds()) {
      assertThat(scoreUntilAnswered(fixture, nodeId, eightSecondsOld.request()))
          .isEqualTo(eightSecondsOld.reply());
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"pause", "restart", "wipe", "corrupt"})
  void aReturningScorerGetsTheCurrentVersionFromAPeerWhileAllOtherRolesAreDown(String fault) {
    TrainingFixture fixture = new TrainingFixture(2, 9);
    List<String> scorerIds = fixture.getNodeIds(Role.SCORER);
    SimulatedMachine machine = fixture.simulator.getMachine(scorerIds.getFirst());
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    machine.setPaused(true);
    fixture.waitForVersions(15, TIMEOUT_MILLIS);
    int version = stopAllButScorers(fixture);
    fixture.simulator.getMachine(scorerIds.getLast()).setPaused(true);

    if (fault.equals("pause")) {
      machine.setPaused(false);
    } else {
      machine.kill();
      if (fault.equals("wipe")) {
        machine.getDisk().wipe("models/");
      } else if (fault.equals("corrupt")) {
        machine.getDisk().listPaths().stream()
            .filter(path -> path.startsWith("models/"))
            .forEach(machine.getDisk()::flipBit);
      }
      fixture.cluster.start(machine.getId());
    }

    assertThat(
            scoreUntilAnswered(fixture, machine.getId(), fixture.traffic.createRequest(1))
                .modelVersion())
        .isEqualTo(version);
  }

  @Test
  void twoStaleScorersWaitForThePeerThatKnowsBetter() {
    TrainingFixture fixture = new TrainingFixture(3, 9);
    List<String> staleIds = fixture.getNodeIds(Role.SCORER).subList(0, 2);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    Map<String, Map<String, byte[]>> snapshots = new TreeMap<>();
    staleIds.forEach(
        nodeId ->
            snapshots.put(nodeId, fixture.simulator.getMachine(nodeId).getDisk().takeSnapshot()));
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    int version = stopAllButScorers(fixture);
    SimulatedMachine informed =
        fixture.simulator.getMachine(fixture.getNodeIds(Role.SCORER).getLast());

    for (String nodeId : staleIds) {
      fixture.simulator.getMachine(nodeId).kill();
      fixture.simulator.getMachine(nodeId).getDisk().restoreSnapshot(snapshots.get(nodeId));
      fixture.cluster.start(nodeId);
    }
    informed.setPaused(true);
    fixture.simulator.scheduleMillis(150, () -> informed.setPaused(false));

    var models = fixture.cluster.getScorer(staleIds.getFirst()).services().models();
    fixture.simulator.await(models.refresh(), TIMEOUT_MILLIS);
    assertThat(models.getNewest().number()).isEqualTo(version);
  }

  /**
   * A reboot looks like a snapshot, which may have forgotten a seal, so it needs a confirmation.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void scorersRestartFromTheirDisksWhileAllOtherRolesAreDown(boolean reboots) {
    TrainingFixture fixture = new TrainingFixture(4, 9);
    fixture.waitForVersions(4, TIMEOUT_MILLIS);
    int version = stopAllButScorers(fixture);
    Scored before = fixture.traffic.getScored().getLast();
    List<String> scorerIds = fixture.getNodeIds(Role.SCORER);

    listScorers(fixture).forEach(reboots ? SimulatedMachine::losePower : SimulatedMachine::kill);
    scorerIds.subList(0, 2).forEach(fixture.cluster::start);
    if (reboots) {
      fixture.simulator.runForMillis(1000);
      var refused = fixture.cluster.score(scorerIds.getFirst(), before.request(), 500);
      fixture.simulator.runUntil(refused::isDone, 1000);
      assertThat(refused).isCompletedExceptionally();
      scorerIds.subList(0, 2).forEach(fixture.cluster::confirmDisk);
    }

    assertThat(before.reply().modelVersion()).isEqualTo(version);
    assertThat(scoreUntilAnswered(fixture, scorerIds.getFirst(), before.request()))
        .isEqualTo(before.reply());
  }

  @Test
  void aWipedAndAStaleScorerListNoManifestsUntilTheThirdReturns() {
    TrainingFixture fixture = new TrainingFixture(4, 9);
    List<String> scorerIds = fixture.getNodeIds(Role.SCORER);
    List<String> returningIds = scorerIds.subList(1, 3);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    fixture.simulator.getMachine(scorerIds.getLast()).kill();
    int staleVersion = fixture.getProgress().modelVersion();
    fixture.waitForVersions(4, TIMEOUT_MILLIS);
    int version = stopAllButScorers(fixture);
    fixture.simulator.getMachines().forEach(SimulatedMachine::kill);
    fixture.simulator.getMachine(returningIds.getFirst()).getDisk().wipe("");
    returningIds.forEach(fixture.cluster::start);
    fixture.simulator.runForMillis(8000);

    for (String nodeId : returningIds) {
      assertThatThrownBy(() -> listManifests(fixture, nodeId, staleVersion))
          .hasMessageContaining("may lack");
    }

    fixture.cluster.start(scorerIds.getFirst());
    fixture.simulator.runForMillis(3000);
    for (String nodeId : scorerIds) {
      assertThat(listManifests(fixture, nodeId, staleVersion).getLast().version())
          .isEqualTo(version);
    }
  }

  @Test
  void aPausedScorerThatReachesOnlyAWipedPeerListsNoManifests() {
    TrainingFixture fixture = new TrainingFixture(4, 9);
    List<SimulatedMachine> scorers = listScorers(fixture);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    scorers.getFirst().setPaused(true);
    int staleVersion = fixture.getProgress().modelVersion();
    fixture.waitForVersions(4, TIMEOUT_MILLIS);
    fixture.simulator.getNetwork().isolate(scorers.getFirst().getId());
    int version = stopAllButScorers(fixture);
    scorers.subList(1, 3).forEach(SimulatedMachine::kill);
    scorers.get(1).getDisk().wipe("models/");
    scorers.getFirst().setPaused(false);
    fixture.simulator.runForMillis(1000);
    fixture.simulator.getNetwork().heal();
    fixture.cluster.start(scorers.get(1).getId());
    fixture.simulator.runForMillis(8000);

    assertThatThrownBy(() -> listManifests(fixture, scorers.getFirst().getId(), staleVersion))
        .hasMessageContaining("may lack");

    fixture.cluster.start(scorers.getLast().getId());
    fixture.simulator.runForMillis(3000);
    scorers.get(1).kill();
    assertThat(listManifests(fixture, scorers.getFirst().getId(), staleVersion).getLast().version())
        .isEqualTo(version);
  }

  /** The first scorer has the fault, and only one peer runs. */
  @ParameterizedTest
  @ValueSource(strings = {"none", "absence", "restart", "reboot", "wipe", "corrupt", "full"})
  void aRetryOfAnyAgeKeepsItsAnswerWhileAllOtherRolesAreDown(String fault) {
    TrainingFixture fixture = new TrainingFixture(2, 9);
    List<SimulatedMachine> scorers = listScorers(fixture);
    SimulatedMachine machine = scorers.getFirst();
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    machine.setPaused(fault.equals("absence"));
    machine.getDisk().setFull(fault.equals("full"));
    fixture.waitForVersions(30, 2 * TIMEOUT_MILLIS);
    stopAllButScorers(fixture);
    List<Scored> scored = selectFirstOfEachVersion(fixture);
    assertThat(scored).hasSizeGreaterThan(30);
    machine.setPaused(false);
    if (List.of("restart", "reboot", "wipe", "corrupt").contains(fault)) {
      scorers.forEach(
          fault.equals("reboot") ? SimulatedMachine::losePower : SimulatedMachine::kill);
      if (fault.equals("wipe")) {
        machine.getDisk().wipe("models/");
      } else if (fault.equals("corrupt")) {
        machine.getDisk().listPaths().stream()
            .filter(path -> path.startsWith("models/"))
            .forEach(machine.getDisk()::flipBit);
      }
      scorers.subList(0, 2).forEach(scorer -> fixture.cluster.start(scorer.getId()));
    }
    if (fault.equals("reboot")) {
      scorers.subList(0, 2).forEach(scorer -> fixture.cluster.confirmDisk(scorer.getId()));
    }
    // A scorer with a full disk needs both peers in order to log.
    scorers.getLast().setPaused(!fault.equals("full"));

    for (Scored first : scored) {
      assertThat(scoreUntilAnswered(fixture, machine.getId(), first.request()))
          .isEqualTo(first.reply());
    }
    fixture.simulator.runForMillis(5000);
    assertThat(machine.getProcess().getMetrics().getValue("model_history_missing_files") > 0)
        .isEqualTo(fault.equals("full"));
  }

  /** Release 0.3.1 kept no history on its scorers. */
  @Test
  void anOldVersionThatNoScorerHasGets503UntilItIsCopiedFromTheArchive() {
    TrainingFixture fixture = new TrainingFixture(2, 9);
    List<SimulatedMachine> scorers = listScorers(fixture);
    fixture.waitForVersions(30, 2 * TIMEOUT_MILLIS);
    stopAllButScorers(fixture);
    List<Scored> scored = selectFirstOfEachVersion(fixture);
    for (String directory : List.of("models/history/files", "models/history/")) {
      scorers.forEach(SimulatedMachine::kill);
      scorers.forEach(scorer -> scorer.getDisk().wipe(directory));
      scorers.forEach(scorer -> fixture.cluster.start(scorer.getId()));
      scoreUntilAnswered(fixture, scorers.getFirst().getId(), fixture.traffic.createRequest(1));
      assertUnavailable(fixture, scorers.getFirst().getId(), scored.get(5).request());
    }

    fixture.getNodeIds(Role.COORDINATOR).forEach(fixture.cluster::start);
    fixture.simulator.runForMillis(15_000);
    stopAllButScorers(fixture);

    for (Scored first : scored) {
      assertThat(scoreUntilAnswered(fixture, scorers.getFirst().getId(), first.request()))
          .isEqualTo(first.reply());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void aScorerThatCanLoadNoPublishedVersionNeverAnswersWithVersion0(int versionCount) {
    TrainingFixture fixture = new TrainingFixture(2, 9);
    List<SimulatedMachine> scorers = listScorers(fixture);
    String nodeId = scorers.getFirst().getId();
    fixture.waitForVersions(versionCount, 2 * TIMEOUT_MILLIS);
    int version = stopAllButScorers(fixture);
    scorers.getFirst().kill();
    scorers.getFirst().getDisk().wipe("models/");
    fixture
        .simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.name().endsWith(".find-file"));
    fixture.cluster.start(nodeId);
    fixture.simulator.runForMillis(60_000);

    assertUnavailable(fixture, nodeId, fixture.traffic.createRequest(1));
    assertThat(fixture.cluster.getScorer(nodeId).scoring().isReady()).isFalse();

    fixture.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    assertThat(scoreUntilAnswered(fixture, nodeId, fixture.traffic.createRequest(1)).modelVersion())
        .isEqualTo(version);
  }

  private static void assertUnavailable(
      TrainingFixture fixture, String nodeId, ScoreRequest request) {
    CompletableFuture<ScoreReply> reply = fixture.cluster.score(nodeId, request, TIMEOUT_MILLIS);
    fixture.simulator.waitUntil("the scorer replies", reply::isDone, 20_000);
    assertThat(ServiceException.unwrap(reply.exceptionNow()))
        .hasMessageContaining("model version")
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
  }

  private static List<SimulatedMachine> listScorers(TrainingFixture fixture) {
    return fixture.getNodeIds(Role.SCORER).stream().map(fixture.simulator::getMachine).toList();
  }

  private static List<Scored> selectFirstOfEachVersion(TrainingFixture fixture) {
    Map<Integer, Scored> scoredByVersion = new TreeMap<>();
    fixture
        .traffic
        .getScored()
        .forEach(scored -> scoredByVersion.putIfAbsent(scored.reply().modelVersion(), scored));
    return List.copyOf(scoredByVersion.values());
  }

  private static List<Manifest> listManifests(
      TrainingFixture fixture, String nodeId, int afterVersion) {
    var models = fixture.cluster.getScorer(nodeId).services().models();
    return fixture.simulator.await(
        SimulatedCluster.readAll(models.readManifests(afterVersion)), TIMEOUT_MILLIS);
  }

  @Test
  void aPausedPeerNeverMakesAScorerWait() {
    TrainingFixture fixture = new TrainingFixture(5, 9);
    List<String> scorerIds = fixture.getNodeIds(Role.SCORER);
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    int version = fixture.getProgress().modelVersion();
    fixture.simulator.getMachine(scorerIds.getLast()).setPaused(true);

    var models = fixture.cluster.getScorer(scorerIds.getFirst()).services().models();
    assertThat(fixture.simulator.runUntil(() -> !models.isFresh(), 10_000)).isFalse();
    assertThat(models.getNewest().number()).isGreaterThan(version + 3);
  }

  @Test
  void aVersionWhoseCommitStallsIsStillAnnouncedBeforeItIsEffective() {
    TrainingFixture fixture = new TrainingFixture(8, 9);
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    int version = fixture.getProgress().modelVersion() + 1;
    String key = String.format(Locale.ROOT, "training.versions.%012d", version);
    SimulatedMachine controller =
        fixture.simulator.getMachines().stream()
            .filter(
                machine ->
                    machine.getSpec().hasRole(Role.COORDINATOR)
                        && machine.getProcess().getMetrics().getValue("controller_epoch") > 0)
            .findFirst()
            .orElseThrow();
    fixture.simulator.waitUntil(
        "the version is stored",
        () -> fixture.simulator.getMetadata().getEntries().containsKey(key),
        TIMEOUT_MILLIS);

    controller.setPaused(true);
    fixture.simulator.runForMillis(900);
    controller.setPaused(false);
    fixture.waitForProgress(
        "the version is announced", progress -> progress.modelVersion() >= version, TIMEOUT_MILLIS);

    long noticeEnd =
        fixture.simulator.getEventTime()
            + controller.getProcess().getClusterClock().toEventDuration(1000);
    assertThat(fixture.reader.getManifests(version - 1).getFirst().effectiveFrom())
        .isGreaterThan(noticeEnd);
  }

  @Test
  void aShortIntervalKeepsEveryVersionOfTheRetryHorizonAndBoundsTheirNumber() {
    String configYaml =
        SteadyTraffic.CONFIG_YAML
            .replace("speed: 3600", "speed: 20")
            .replace("interval: 1h", "interval: 1s")
            .replace("[1h, 12h]", "[1s]");
    TrainingFixture fixture = new TrainingFixture(9, 3, configYaml);
    fixture.simulator.runForMillis(90_000);

    // A round per second would give 90 versions; from the 64th on, one comes every 2.8 s.
    assertThat(fixture.getProgress().modelVersion()).isBetween(66, 80);
    Scored old = fixture.traffic.getScored().get(1000);
    assertThat(
            fixture
                .cluster
                .getScorer("n1")
                .services()
                .models()
                .select(old.request().eventTime())
                .number())
        .isEqualTo(old.reply().modelVersion());
  }

  @Test
  void aScorerWithAFullDiskServesNewVersionsFromMemory() {
    TrainingFixture fixture = new TrainingFixture(6, 9);
    String nodeId = fixture.getNodeIds(Role.SCORER).getFirst();
    fixture.waitForVersions(2, TIMEOUT_MILLIS);
    fixture.simulator.getMachine(nodeId).getDisk().setFull(true);
    fixture.waitForVersions(4, TIMEOUT_MILLIS);
    int version = fixture.getProgress().modelVersion();
    fixture.simulator.runForMillis(2000);

    assertThat(fixture.cluster.getScorer(nodeId).services().models().getNewest().number())
        .isGreaterThanOrEqualTo(version);
  }

  @Test
  void scorersPassModelsOnAndAllSwitchTogether() {
    TrainingFixture fixture = new TrainingFixture(7, 36);
    fixture.waitForVersions(3, TIMEOUT_MILLIS);
    fixture
        .simulator
        .getMachine(fixture.getNodeIds(Role.SCORER).stream().sorted().findFirst().orElseThrow())
        .setPaused(true);
    fixture.waitForVersions(4, TIMEOUT_MILLIS);

    assertThat(fixture.simulator.getNetwork().getRequestCounts().get("models.read-offer"))
        .isGreaterThan(5L * fixture.cluster.getScorerIds().size());
    fixture.assertVersionRule();
  }

  /** Returns the last version, once it is effective. */
  private static int stopAllButScorers(TrainingFixture fixture) {
    int version = fixture.getProgress().modelVersion();
    fixture.simulator.getMachines().stream()
        .filter(machine -> !machine.getSpec().hasRole(Role.SCORER))
        .forEach(SimulatedMachine::kill);
    fixture.simulator.runForMillis(3000);
    return Math.max(version, fixture.getProgress().modelVersion());
  }

  private static ScoreReply scoreUntilAnswered(
      TrainingFixture fixture, String nodeId, ScoreRequest request) {
    for (int attempt = 0; attempt < 50; attempt++) {
      CompletableFuture<ScoreReply> reply = fixture.cluster.score(nodeId, request, 1000);
      fixture.simulator.runUntil(reply::isDone, 2000);
      if (!reply.isCompletedExceptionally()) {
        return reply.join();
      }
      fixture.simulator.runForMillis(50);
    }
    throw new AssertionError(nodeId + " did not answer");
  }
}
