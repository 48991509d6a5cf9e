package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import labeljoin.core.cluster.ClusterState;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.cluster.WaitReason;
import labeljoin.core.config.Role;
import labeljoin.core.model.ServedModels;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.PredictionRecord;
import labeljoin.join.partition.PartitionTable;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A retry gets the first answer. */
class RetryScenarioTest {
  /** The retry horizon with its slack, in wall time. */
  private static final long HORIZON_MILLIS = 10_250;

  private static final long CLOCK_SPEED = 3600;

  private final Scenario scenario = new Scenario(1, 9);
  private final Simulator simulator = scenario.simulator;
  private final SimulatedCluster cluster = scenario.cluster;
  private int paymentCount;

  /** Each retry follows a delay of {@code ageMillis}. */
  @ParameterizedTest
  @ValueSource(longs = {0, 15_000})
  void afterAFeatureIsRetiredOrRestored(long ageMillis) {
    ScoreRequest before = createPayment(0);
    ScoreReply beforeReply = scorePayment(before, 0);
    cluster.callUntilAvailable(scorer -> scorer.admin().retireFeature("amount"));
    simulator.runForMillis(ageMillis);
    assertThat(scorePayment(before, 1)).isEqualTo(beforeReply);
    ScoreRequest during = createPayment(0);
    ScoreReply duringReply = scorePayment(during, 0);
    cluster.callUntilAvailable(scorer -> scorer.admin().addFeature("amount", FeatureType.FLOAT32));
    simulator.runForMillis(ageMillis);
    assertThat(scorePayment(during, 1)).isEqualTo(duringReply);
    ScoreRequest after = createPayment(0);
    scorePayment(after, 0);
    assertThat(readOnlyRecord(before).isPresent(0)).isTrue();
    assertThat(readOnlyRecord(during).isPresent(0)).isFalse();
    assertThat(readOnlyRecord(after).isPresent(0)).isTrue();
  }

  @Test
  void anOldAttemptKeepsTheValueThatItAddsToARestoredFeature() {
    ScoreRequest complete = createPayment(15_000);
    scorePayment(
        new ScoreRequest(complete.requestId(), complete.eventTime(), "m0", Map.of(), 0), 0);
    cluster.callUntilAvailable(scorer -> scorer.admin().retireFeature("amount"));
    cluster.callUntilAvailable(scorer -> scorer.admin().addFeature("amount", FeatureType.FLOAT32));

    scorePayment(
        new ScoreRequest(complete.requestId(), complete.eventTime(), "m0", complete.features(), 1),
        1);

    cluster.flush();
    assertThat(new SimulatedReader(cluster).getPrediction(complete.requestId()).records())
        .anyMatch(record -> record.request().features().equals(complete.features()));
  }

  @Test
  void anOldAttemptKeepsItsAnswerUntilARestorationTakesEffect() {
    cluster.callUntilAvailable(scorer -> scorer.admin().retireFeature("amount"));
    ScoreRequest payment = createPayment(15_000);
    ScoreReply first = scorePayment(payment, 0);
    scenario.waitForNewModel();
    simulator.runForMillis(2000);
    String scorerId = cluster.getScorerIds().getFirst();
    cluster.call(
        scorerId,
        10_000,
        scorer -> scorer.admin().addFeature("amount", FeatureType.FLOAT32).thenApply(_ -> true));
    simulator.waitUntil(
        "the restoration is announced",
        () -> !cluster.getNode(scorerId).state().getSchema().features().getFirst().retired(),
        Scenario.TIMEOUT_MILLIS);

    ScoreRequest attempt =
        new ScoreRequest(payment.requestId(), payment.eventTime(), "m0", payment.features(), 1);

    assertThat(scorePayment(attempt, 0)).isEqualTo(first);
  }

  @Test
  void afterTheControllerFailsDuringARetirement() {
    cluster.call(
        cluster.getScorerIds().getFirst(),
        1000,
        scorer -> scorer.admin().retireFeature("amount").thenApply(_ -> true));
    simulator.waitUntil(
        "the retirement is committed",
        () -> simulator.getMetadata().getEntries().containsKey("control.schema"),
        Scenario.TIMEOUT_MILLIS);
    List<SimulatedMachine> coordinators =
        scenario.listMachines(node -> node.hasRole(Role.COORDINATOR));
    coordinators.forEach(SimulatedMachine::kill);
    simulator.runForMillis(2000);
    ScoreRequest payment = createPayment(0);
    ScoreReply first = scorePayment(payment, 0);
    coordinators.forEach(machine -> cluster.start(machine.getId()));
    cluster.flush();
    simulator.runForMillis(1000);

    assertThat(scorePayment(payment, 1)).isEqualTo(first);
    assertThat(readOnlyRecord(payment).isPresent(0)).isTrue();
  }

  @Test
  void afterTheCoordinatorsRestartFirstDuringARetirement() {
    cluster.call(
        cluster.getScorerIds().getFirst(),
        1000,
        scorer -> scorer.admin().retireFeature("amount").thenApply(_ -> true));
    simulator.waitUntil(
        "the retirement is committed",
        () -> simulator.getMetadata().getEntries().containsKey("control.schema"),
        Scenario.TIMEOUT_MILLIS);
    scenario.listMachines(node -> node.hasRole(Role.COORDINATOR)).forEach(SimulatedMachine::kill);
    simulator.runForMillis(2000);
    ScoreRequest payment = createPayment(0);
    ScoreReply first = scorePayment(payment, 0);
    simulator.getMachines().forEach(SimulatedMachine::kill);
    for (SimulatedMachine machine : simulator.getMachines()) {
      simulator.scheduleMillis(
          machine.getSpec().hasRole(Role.SCORER) ? 5000 : 0, () -> cluster.start(machine.getId()));
    }
    simulator.runForMillis(9000);

    assertThat(scorePayment(payment, 1)).isEqualTo(first);
    assertThat(readOnlyRecord(payment).isPresent(0)).isTrue();
  }

  @Test
  void aScorerWithAnUndoneRetirementStopsNoOther() {
    String staleId = cluster.getScorerIds().getFirst();
    cluster.call(
        staleId, 1000, scorer -> scorer.admin().retireFeature("amount").thenApply(_ -> true));
    simulator.waitUntil(
        "the retirement is committed",
        () -> simulator.getMetadata().getEntries().containsKey("control.schema"),
        Scenario.TIMEOUT_MILLIS);
    SimulatedMachine controller = scenario.findMachine("controller");
    scenario
        .listMachines(node -> !List.of(staleId, controller.getId()).contains(node.id()))
        .forEach(other -> simulator.getNetwork().block(controller.getId(), other.getId()));
    simulator.waitUntil(
        "one scorer has the retirement",
        () -> cluster.getNode(staleId).state().getSchema().countTimedChanges() > 0,
        Scenario.TIMEOUT_MILLIS);
    simulator.getNetwork().isolate(staleId);
    controller.kill();
    simulator.runForMillis(6000);
    simulator.getNetwork().heal();
    simulator.getNetwork().blockAllCalls(staleId, /* isOutbound= */ true);
    // The stale scorer is then the only peer of the second.
    simulator.getMachine(cluster.getScorerIds().getLast()).kill();
    simulator.runForMillis(3000);

    assertThat(cluster.getScorer(cluster.getScorerIds().get(1)).services().models().isFresh())
        .isTrue();
  }

  @Test
  void acrossTheHorizonBeforeItsRecordIsJoined() {
    scenario.clients.stop();
    simulator.runForMillis(6000);
    scorePayment(createPayment(60_000), 1);
    ScoreRequest payment = createPayment(HORIZON_MILLIS - 1);
    ScoreReply first = scorePayment(payment, 0);
    simulator.runForMillis(2);
    assertThat(scorePayment(payment, 1)).isEqualTo(first);
    assertThat(first.modelVersion()).isLessThan(cluster.readStatus().modelVersion());
  }

  @ParameterizedTest
  @ValueSource(longs = {1150, 20_000})
  void whileAJoinerIsPaused(long pauseMillis) {
    List<ScoreRequest> payments = Stream.generate(() -> createPayment(15_000)).limit(20).toList();
    List<ScoreReply> first = payments.stream().map(payment -> scorePayment(payment, 0)).toList();
    scenario.waitForNewModel();
    simulator.runForMillis(2000);
    SimulatedMachine joiner = scenario.findMachine("joiner");
    joiner.setPaused(true);
    simulator.scheduleMillis(pauseMillis, () -> joiner.setPaused(false));
    assertThat(payments.stream().map(payment -> scorePayment(payment, 1))).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(strings = {"controller", "joiner", "controller joiner"})
  void anOldPaymentDoesNotWaitWhileANodeRestarts(String roles) {
    Arrays.stream(roles.split(" ")).map(scenario::findMachine).forEach(this::stopNode);
    for (int count = 0; count < 50; count++) {
      long startMillis = simulator.getNowMillis();
      scorePayment(createPayment(HORIZON_MILLIS + 100), 0);
      assertThat(simulator.getNowMillis() - startMillis).isLessThan(25);
      simulator.runForMillis(100);
    }
    scenario.assertAuditPasses();
  }

  @Test
  void aStopOfTheWholeClusterMovesNoPartition() {
    ClusterState state = cluster.getNode(scenario.findMachine("controller").getId()).state();
    PartitionTable table = state.get(PartitionTable.STATE_KEY);
    List<CompletableFuture<?>> stops =
        simulator.getMachines().stream().<CompletableFuture<?>>map(this::stopNode).toList();
    simulator.runForMillis(600);
    assertThat(stops).allMatch(CompletableFuture::isDone);
    assertThat(state.get(PartitionTable.STATE_KEY)).isEqualTo(table);
  }

  /** Does what a node does on SIGTERM. */
  private CompletableFuture<?> stopNode(SimulatedMachine machine) {
    return cluster
        .getNode(machine.getId())
        .handover()
        .handOverRoles()
        .thenRun(() -> simulator.scheduleMillis(0, machine::kill));
  }

  /** The connections to the other scorers recover 2 s before the rest. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1300, 8000, 15_000})
  void onAScorerWhosePartitionEnds(long partitionMillis) {
    ScoreRequest payment = createPayment(15_000);
    ScoreReply first = scorePayment(payment, 0);
    scenario.waitForNewModel();
    simulator.runForMillis(2000);
    List<String> scorerIds = cluster.getScorerIds();
    String isolatedId = scorerIds.getLast();
    long endMillis = simulator.getNowMillis() + partitionMillis;
    simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, _, _) ->
                senderId.equals(isolatedId) != receiverId.equals(isolatedId)
                    && simulator.getNowMillis()
                        < endMillis
                            + (scorerIds.containsAll(List.of(senderId, receiverId)) ? 0 : 2000));

    List<CompletableFuture<ScoreReply>> retries = new ArrayList<>();
    while (simulator.getNowMillis() < endMillis + 4000) {
      retries.add(cluster.score(isolatedId, payment, 6000).exceptionally(_ -> first));
      simulator.runForMillis(100);
    }
    simulator.runForMillis(6000);

    assertThat(retries).allSatisfy(retry -> assertThat(retry).isCompletedWithValue(first));
    assertThat(scorePayment(payment, scorerIds.size() - 1)).isEqualTo(first);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oldPaymentsAreScoredWhileTheJoinIsDown(boolean losesCoordinators) {
    scenario
        .listMachines(
            node -> losesCoordinators ? !node.hasRole(Role.SCORER) : node.hasRole(Role.JOINER))
        .forEach(SimulatedMachine::kill);
    for (int count = 0; count < 100; count++) {
      long startMillis = simulator.getNowMillis();
      scorePayment(createPayment(15_000), 0);
      assertThat(simulator.getNowMillis() - startMillis).isLessThan(25);
      simulator.runForMillis(130);
    }
  }

  @Test
  void theFirstOldPaymentDoesNotWaitWhenOnlyScorersRun() {
    scenario.clients.stop();
    simulator.runForMillis(12_000);
    scenario
        .listMachines(node -> !node.hasRole(Role.SCORER))
        .forEach(machine -> machine.setPaused(true));
    long startMillis = simulator.getNowMillis();

    assertThat(scorePayment(createPayment(11_000), 0).modelVersion()).isPositive();

    assertThat(simulator.getNowMillis() - startMillis).isLessThan(25);
  }

  @Test
  void whileAJoinerFailsOverAndTheCoordinatorsArePaused() {
    List<ScoreRequest> payments = Stream.generate(() -> createPayment(15_000)).limit(80).toList();
    List<ScoreReply> first = payments.stream().map(payment -> scorePayment(payment, 0)).toList();
    scenario.waitForNewModel();
    simulator.runForMillis(2000);
    for (SimulatedMachine machine : scenario.listMachines(node -> node.hasRole(Role.COORDINATOR))) {
      machine.setPaused(true);
      simulator.scheduleMillis(6500, () -> machine.setPaused(false));
    }
    scenario.listMachines(node -> node.hasRole(Role.JOINER)).getLast().kill();
    List<CompletableFuture<ScoreReply>> retries = new ArrayList<>();
    for (ScoreRequest payment : payments) {
      retries.add(cluster.score(cluster.getScorerIds().getFirst(), payment, 10_000));
      simulator.runForMillis(100);
    }
    simulator.runForMillis(10_000);

    assertThat(retries.stream().map(CompletableFuture::resultNow)).isEqualTo(first);
  }

  @Test
  void whileTheWholeClusterStartsSlowly() {
    ScoreRequest payment = createPayment(15_000);
    ScoreReply first = scorePayment(payment, 0);
    scenario.waitForNewModel();
    simulator.runForMillis(2000);
    simulator.getMachines().forEach(SimulatedMachine::kill);
    for (SimulatedMachine machine : simulator.getMachines()) {
      simulator.scheduleMillis(
          machine.getSpec().hasRole(Role.COORDINATOR) ? 7000 : 0,
          () -> cluster.start(machine.getId()));
    }
    List<CompletableFuture<ScoreReply>> retries = new ArrayList<>();
    for (int count = 0; count < 100; count++) {
      simulator.runForMillis(100);
      retries.add(
          cluster
              .score(cluster.getScorerIds().getFirst(), payment, 10_000)
              .exceptionally(_ -> first));
    }
    simulator.runForMillis(10_000);

    assertThat(retries.stream().map(CompletableFuture::resultNow)).containsOnly(first);
  }

  /** Every process runs, but the election or the replay takes 40 s. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void whileTheWholeClusterRecoversSlowly(boolean delaysElection) {
    ScoreRequest payment = createPayment(15_000);
    ScoreReply first = scorePayment(payment, 0);
    scenario.waitForNewModel();
    simulator.runForMillis(2000);
    simulator.getMachines().forEach(SimulatedMachine::kill);
    simulator.getMetadata().setFailureProbability(delaysElection ? 1 : 0);
    simulator.scheduleMillis(40_000, () -> simulator.getMetadata().setFailureProbability(0));
    blockShuffle(40_000);
    simulator.getMachines().forEach(machine -> cluster.start(machine.getId()));

    assertRetriesKeepAnswer(payment, first, 50_000);
  }

  @Test
  void beforeItsRecordIsJoinedWhileTheJoinIsSlow() {
    retryUnjoinedPayment(40_000);
  }

  @Test
  void beforeItsRecordIsJoinedWhileOneCutTakesMinutes() {
    retryUnjoinedPayment(130_000);
  }

  private void retryUnjoinedPayment(long joinDelayMillis) {
    simulator.runForMillis(6000);
    scenario.clients.stop();
    blockShuffle(joinDelayMillis);
    ScoreRequest payment = createPayment(HORIZON_MILLIS - 50);
    assertRetriesKeepAnswer(payment, scorePayment(payment, 0), joinDelayMillis + 10_000);
  }

  @Test
  void aJoinedRecordIsReturnedWhileTheJoinIsSlow() {
    ScoreRequest payment = createPayment(15_000);
    ScoreReply first = scorePayment(payment, 0);
    scenario.waitForNewModel();
    blockShuffle(40_000);
    simulator.runForMillis(2000);

    assertThat(scorePayment(payment, 1)).isEqualTo(first);
  }

  /** Two members of one replica group are down, so cuts are joined but no flush completes. */
  @Test
  void whileAJoinerIsPausedAndFlushesWaitForAGroup() {
    Scenario large = new Scenario(1, 15);
    List<ScoreRequest> payments = Stream.generate(() -> createPayment(15_000)).limit(20).toList();
    var groups = large.cluster.getNode("n1").state().get(StateKeys.REPLICA_GROUPS).groups();
    String scorerId = groups.getFirst().nodeIds().getFirst();
    List<ScoreReply> first =
        payments.stream()
            .map(payment -> large.cluster.score(scorerId, payment, 10_000))
            .map(reply -> large.simulator.await(reply, Scenario.TIMEOUT_MILLIS))
            .toList();
    large.waitForNewModel();
    groups.getLast().nodeIds().stream()
        .limit(2)
        .forEach(id -> large.simulator.getMachine(id).kill());
    large.cluster.score(scorerId, payments.getFirst(), 10_000);
    large.simulator.runForMillis(15_000);
    large.findMachine("joiner").setPaused(true);

    List<CompletableFuture<ScoreReply>> retries = new ArrayList<>();
    for (ScoreRequest payment : payments) {
      retries.add(large.cluster.score(scorerId, payment, 10_000));
      large.simulator.runForMillis(150);
    }
    large.simulator.runForMillis(10_000);

    assertThat(retries.stream().map(CompletableFuture::resultNow)).isEqualTo(first);
  }

  @Test
  void oldPaymentsAreScoredWhileTheDisksOfAllJoinersAreStalled() {
    scenario
        .listMachines(node -> node.hasRole(Role.JOINER))
        .forEach(machine -> machine.getDisk().setHang(SimulatedDisk.Hang.SYNCS));

    assertOldPaymentsAreScored();
  }

  /** A joiner answers in each case, but no cut can be joined. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "coordinators",
        "joiners",
        "shuffle",
        "metadata",
        "joiner-disks-hang",
        "joiner-disks-full",
        "joiner-calls",
        "coordinator-links",
        "archive"
      })
  void oldPaymentsAreScoredWhileTheJoinCannotRecover(String fault) {
    switch (fault) {
      case "shuffle" -> blockShuffle(Scenario.TIMEOUT_MILLIS);
      case "metadata" -> simulator.getMetadata().setFailureProbability(1);
      case "joiner-disks-hang" ->
          listMachines(Role.JOINER)
              .forEach(machine -> machine.getDisk().setHang(SimulatedDisk.Hang.SYNCS));
      case "joiner-disks-full" ->
          listMachines(Role.JOINER).forEach(machine -> machine.getDisk().setFull(true));
      case "joiner-calls" -> {
        for (SimulatedMachine joiner : listMachines(Role.JOINER)) {
          listMachines(Role.SCORER)
              .forEach(scorer -> simulator.getNetwork().blockCalls(joiner.getId(), scorer.getId()));
        }
      }
      case "coordinator-links" ->
          listMachines(Role.COORDINATOR).forEach(this::blockCoordinatorLinks);
      case "archive" -> {
        listMachines(Role.COORDINATOR).forEach(machine -> machine.getDisk().setFull(true));
        cluster.waitForStatus(
            "cuts wait for the archive",
            status ->
                status
                    .health()
                    .waitReasons()
                    .contains(WaitReason.Code.ARCHIVE_BACKLOG.createReason()),
            Scenario.TIMEOUT_MILLIS);
      }
      default ->
          scenario
              .listMachines(
                  node ->
                      node.hasRole(fault.equals("joiners") ? Role.JOINER : Role.COORDINATOR)
                          && !node.zone().equals("a"))
              .forEach(SimulatedMachine::kill);
    }

    assertOldPaymentsAreScored();
  }

  @Test
  void oldPaymentsAreScoredSoonAfterAnUndetectableFault() {
    simulator.getMetadata().setFailureProbability(1);

    assertOldPaymentsAreScored();
  }

  @Test
  void oldPaymentsAreScoredWhileOneJoinerReachesNoScorer() {
    String joinerId = scenario.findMachine("joiner").getId();
    cluster.getScorerIds().forEach(id -> simulator.getNetwork().blockCalls(joinerId, id));

    assertOldPaymentsAreScored();
  }

  @Test
  void cutsAreJoinedWhileOneJoinerReachesNoScorer() {
    String joinerId = scenario.findMachine("joiner").getId();
    cluster.getScorerIds().forEach(id -> simulator.getNetwork().blockCalls(joinerId, id));
    simulator.runForMillis(20_000);

    assertThat(scenario.measureGaps(30_000).cutMillis()).isLessThan(5000);
    assertThat(cluster.readStatus().health().formatReasons())
        .anyMatch(reason -> reason.contains(joinerId + " is unavailable: it reaches no scorer"));

    simulator.getNetwork().heal();
    simulator.waitUntil(
        joinerId + " owns partitions again",
        () ->
            simulator
                    .getMachine(joinerId)
                    .getProcess()
                    .getMetrics()
                    .getValue("join_owned_partitions")
                > 0,
        Scenario.TIMEOUT_MILLIS);
  }

  /** Sends old payments for 50 s, each of which must be answered without a wait. */
  private void assertOldPaymentsAreScored() {
    for (int count = 0; count < 100; count++) {
      long startMillis = simulator.getNowMillis();
      scorePayment(createPayment(15_000), 0);
      assertThat(simulator.getNowMillis() - startMillis).isLessThan(25);
      simulator.runForMillis(500);
    }
  }

  /** The join or the election takes 30 s, beside a fault that does not prevent it. */
  @ParameterizedTest
  @ValueSource(strings = {"two-full-disks", "briefly-full-disks", "one-isolated-coordinator"})
  void beforeItsRecordIsJoinedWhileTheJoinIsSlowBesideAFault(String fault) {
    simulator.runForMillis(6000);
    scenario.clients.stop();
    blockShuffle(30_000);
    switch (fault) {
      case "two-full-disks" ->
          listMachines(Role.JOINER).stream()
              .skip(1)
              .forEach(machine -> machine.getDisk().setFull(true));
      case "briefly-full-disks" -> {
        for (SimulatedMachine machine : listMachines(Role.JOINER)) {
          machine.getDisk().setFull(true);
          simulator.scheduleMillis(7000, () -> machine.getDisk().setFull(false));
        }
      }
      default -> {
        blockCoordinatorLinks(scenario.findMachine("controller"));
        simulator.getMetadata().setFailureProbability(1);
        simulator.scheduleMillis(30_000, () -> simulator.getMetadata().setFailureProbability(0));
      }
    }
    ScoreRequest payment = createPayment(HORIZON_MILLIS - 50);

    assertRetriesKeepAnswer(payment, scorePayment(payment, 0), 40_000);
  }

  private List<SimulatedMachine> listMachines(Role role) {
    return scenario.listMachines(node -> node.hasRole(role));
  }

  private void blockCoordinatorLinks(SimulatedMachine coordinator) {
    listMachines(Role.COORDINATOR).stream()
        .filter(other -> !other.equals(coordinator))
        .forEach(other -> simulator.getNetwork().block(coordinator.getId(), other.getId()));
  }

  private void blockShuffle(long durationMillis) {
    long endMillis = simulator.getNowMillis() + durationMillis;
    simulator
        .getNetwork()
        .setFilter(
            (_, _, endpoint, _) ->
                endpoint.name().equals("join.shuffle") && simulator.getNowMillis() < endMillis);
  }

  /** Every retry during {@code durationMillis} must be answered. */
  private void assertRetriesKeepAnswer(
      ScoreRequest payment, ScoreReply expected, long durationMillis) {
    List<CompletableFuture<ScoreReply>> retries = new ArrayList<>();
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 200) {
      simulator.runForMillis(200);
      retries.add(cluster.score(cluster.getScorerIds().getFirst(), payment, 10_000));
    }
    simulator.runForMillis(10_000);
    assertThat(retries.stream().map(CompletableFuture::resultNow).distinct())
        .containsOnly(expected);
    assertThat(scorePayment(payment, 0)).isEqualTo(expected);
  }

  @Test
  void onAScorerThatWasSuspended() {
    SimulatedMachine suspended = scenario.findMachine("scorer");
    long startMillis = simulator.getNowMillis();
    suspended.setPaused(true);
    // The first may have been announced before the suspend.
    scenario.waitForNewModel();
    scenario.waitForNewModel();
    simulator.runForMillis(2000);
    ScoreRequest payment = createPayment(0);
    ScoreReply first = scorePayment(payment, 1);
    CompletableFuture<ScoreReply> retry =
        cluster.score(suspended.getId(), payment, Scenario.TIMEOUT_MILLIS);
    // The retry is handled before any news arrives.
    simulator
        .getNetwork()
        .setFilter(
            (senderId, _, endpoint, _) ->
                senderId.equals(suspended.getId()) && !endpoint.name().startsWith("log."));
    simulator.scheduleMillis(200, () -> simulator.getNetwork().setFilter((_, _, _, _) -> false));

    suspended.resumeFromSuspend(simulator.getNowMillis() - startMillis);

    assertThat(simulator.await(retry, Scenario.TIMEOUT_MILLIS)).isEqualTo(first);
  }

  /** The faults start at each stage from the version's commit to its delivery. */
  @ParameterizedTest
  @CsvSource({
    "kill, 0",
    "kill, 1",
    "kill, 2",
    "kill, 3",
    "kill, 5",
    "pause, 0",
    "pause, 1",
    "pause, 2",
    "pause, 3",
    "isolate, 0",
    "isolate, 1",
    "isolate, 2"
  })
  void afterTheControllerFailsDuringAPublication(String fault, long delayMillis) {
    SimulatedMachine controller = scenario.findMachine("controller");
    simulator.runForMillis(100);
    String lastKey = getLastVersionKey();
    simulator.waitUntil(
        "a version is committed",
        () -> !getLastVersionKey().equals(lastKey),
        Scenario.TIMEOUT_MILLIS);
    if (delayMillis > 0) {
      simulator.runForMillis(delayMillis);
    }
    switch (fault) {
      case "kill" -> controller.kill();
      case "pause" -> controller.setPaused(true);
      default -> simulator.getNetwork().isolate(controller.getId());
    }
    // The other coordinators can take over only after the version's first effective_from.
    List<SimulatedMachine> standbys =
        scenario.listMachines(
            node -> node.hasRole(Role.COORDINATOR) && !node.id().equals(controller.getId()));
    standbys.forEach(machine -> machine.setPaused(true));
    simulator.scheduleMillis(1500, () -> standbys.forEach(machine -> machine.setPaused(false)));
    List<ScoreRequest> payments = new ArrayList<>();
    List<ScoreReply> first = new ArrayList<>();
    for (int count = 0; count < 60; count++) {
      payments.add(createPayment(0));
      first.add(scorePayment(payments.getLast(), count % 3));
      simulator.runForMillis(100);
    }
    controller.setPaused(false);
    simulator.getNetwork().heal();
    simulator.runForMillis(1000);

    assertThat(payments.stream().map(payment -> scorePayment(payment, 1))).isEqualTo(first);
    scenario.assertAuditPasses();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onTheOnlyInformedScorerWhileItCannotBeCalled(boolean retiresFeature) {
    String informedId = cluster.getScorerIds().getFirst();
    SimulatedMachine controller = scenario.findMachine("controller");
    if (retiresFeature) {
      cluster.call(
          informedId, 1000, scorer -> scorer.admin().retireFeature("amount").thenApply(_ -> true));
      simulator.waitUntil(
          "the retirement is committed",
          () -> simulator.getMetadata().getEntries().containsKey("control.schema"),
          Scenario.TIMEOUT_MILLIS);
    } else {
      simulator.runForMillis(100);
      scenario.waitForAnnouncement();
    }
    simulator.getNetwork().blockAllCalls(informedId, /* isOutbound= */ false);
    for (SimulatedMachine other :
        scenario.listMachines(
            node -> !List.of(informedId, controller.getId()).contains(node.id()))) {
      simulator.getNetwork().block(controller.getId(), other.getId());
      if (!other.getSpec().hasRole(Role.SCORER)) {
        simulator.getNetwork().blockCalls(informedId, other.getId());
      }
    }
    simulator.runForMillis(100);
    controller.kill();
    List<SimulatedMachine> standbys =
        scenario.listMachines(
            node -> node.hasRole(Role.COORDINATOR) && !node.id().equals(controller.getId()));
    standbys.forEach(machine -> machine.setPaused(true));
    simulator.runForMillis(2000);
    ScoreRequest payment = createPayment(0);
    CompletableFuture<ScoreReply> first = cluster.score(informedId, payment, 5000);
    simulator.runForMillis(100);
    standbys.forEach(machine -> machine.setPaused(false));
    simulator.runForMillis(5000);
    simulator.getNetwork().heal();
    simulator.runForMillis(2000);

    ScoreReply retry = scorePayment(payment, 1);

    assertThat(retiresFeature ? first.exceptionally(_ -> retry) : first)
        .isCompletedWithValue(retry);
    assertThat(readOnlyRecord(payment).modelVersion).isEqualTo(retry.modelVersion());
  }

  /** The scorers' disks are slower than the coordinators', and the scorers restart first. */
  @Test
  void afterAPowerLossDuringAPublication() {
    List<SimulatedMachine> scorers = scenario.listMachines(node -> node.hasRole(Role.SCORER));
    simulator.runForMillis(100);
    String lastKey = getLastVersionKey();
    simulator.waitUntil(
        "a version is committed",
        () -> !getLastVersionKey().equals(lastKey),
        Scenario.TIMEOUT_MILLIS);
    scorers.forEach(machine -> machine.getDisk().setFull(true));
    simulator.runForMillis(200);
    simulator.getMachines().forEach(SimulatedMachine::losePower);
    scorers.forEach(machine -> machine.getDisk().setFull(false));
    scorers.forEach(machine -> cluster.start(machine.getId()));
    simulator.runForMillis(3000);
    ScoreRequest payment = createPayment(0);
    ScoreReply first = scorePayment(payment, 0);

    scenario
        .listMachines(node -> !node.hasRole(Role.SCORER))
        .forEach(machine -> cluster.start(machine.getId()));
    simulator.runForMillis(8000);

    assertThat(scorePayment(payment, 1)).isEqualTo(first);
  }

  @Test
  void scorersOfAnIsolatedZoneDoNotKeepEachOtherFresh() {
    Scenario large = new Scenario(1, 15);
    for (SimulatedMachine inside : large.listMachines(node -> node.zone().equals("a"))) {
      for (SimulatedMachine outside : large.listMachines(node -> !node.zone().equals("a"))) {
        large.simulator.getNetwork().block(inside.getId(), outside.getId());
        large.simulator.getNetwork().block(outside.getId(), inside.getId());
      }
    }
    large.simulator.runForMillis(1000);
    List<ServedModels> isolated =
        large.listMachines(node -> node.zone().equals("a") && node.hasRole(Role.SCORER)).stream()
            .map(machine -> large.cluster.getScorer(machine.getId()).services().models())
            .toList();
    assertThat(isolated).hasSize(2);

    assertThat(
            large.simulator.runUntil(
                () -> isolated.stream().anyMatch(ServedModels::isFresh), 20_000))
        .isFalse();
  }

  private String getLastVersionKey() {
    return simulator.getMetadata().getEntries().lowerKey("training.versions/");
  }

  private ScoreRequest createPayment(long ageMillis) {
    return new ScoreRequest(
        "retried-" + paymentCount++,
        simulator.getEventTime() - ageMillis * CLOCK_SPEED,
        "m0",
        Map.of("amount", 900f),
        0);
  }

  private ScoreReply scorePayment(ScoreRequest payment, int scorerIndex) {
    var call = scenario.clients.getHistory().beginScore(payment);
    ScoreReply reply =
        simulator.await(
            cluster.score(
                cluster.getScorerIds().get(scorerIndex), payment, Scenario.TIMEOUT_MILLIS),
            Scenario.TIMEOUT_MILLIS);
    call.acknowledge(reply);
    return reply;
  }

  private PredictionRecord readOnlyRecord(ScoreRequest payment) {
    long cut = cluster.flush().number();
    List<byte[]> records =
        cluster
            .callUntilAvailable(
                scorer -> scorer.services().join().lookUp(payment.requestId(), cut, 1 << 20))
            .records();
    assertThat(records).hasSize(1);
    return new PredictionRecord(simulator.getCluster().config().initialSchema())
        .decode(records.getFirst());
  }
}
