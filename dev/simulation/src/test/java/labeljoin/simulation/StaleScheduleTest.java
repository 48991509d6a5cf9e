package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.Role;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a scorer answers about versions while it reaches no controller. */
class StaleScheduleTest {
  private static final long HORIZON_MILLIS = 10_000;

  /** It has two replica groups. */
  private final Scenario scenario = new Scenario(1, 15);

  private final Simulator simulator = scenario.simulator;
  private final SimulatedCluster cluster = scenario.cluster;
  private final List<String> groupIds =
      cluster.getNode("n1").state().get(StateKeys.REPLICA_GROUPS).groups().getFirst().nodeIds();
  private final String scorerId = groupIds.getFirst();

  /** The group's scorers cannot distinguish the two faults. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldRequestGets503IfItsVersionMayBeUnknown(boolean othersPublish) {
    ScoreRequest earlier = createPayment();
    ScoreReply earlierReply = awaitReply(cluster.score(scorerId, earlier, 5000)).resultNow();
    simulator.runForMillis(2000);
    List<SimulatedMachine> others = scenario.listMachines(node -> !groupIds.contains(node.id()));
    for (SimulatedMachine other : others) {
      for (String memberId : groupIds) {
        simulator.getNetwork().block(memberId, other.getId());
        simulator.getNetwork().block(other.getId(), memberId);
      }
    }
    String otherId =
        cluster.getScorerIds().stream().filter(id -> !groupIds.contains(id)).findFirst().get();
    others.forEach(other -> other.setPaused(!othersPublish));
    simulator.runForMillis(20_000);
    ScoreRequest payment = createPayment();
    int staleVersion = scenario.probeScorer(scorerId).modelVersion();
    if (othersPublish) {
      assertThat(scenario.probeScorer(otherId).modelVersion()).isGreaterThan(staleVersion);
    }
    simulator.runForMillis(HORIZON_MILLIS + 10);

    assertFails(cluster.score(scorerId, payment, 5000), ErrorCode.UNAVAILABLE);
    assertFails(readArtifact(staleVersion + 1), ErrorCode.UNAVAILABLE);
    assertThat(awaitReply(cluster.score(scorerId, earlier, 5000)))
        .isCompletedWithValue(earlierReply);

    simulator.getNetwork().heal();
    others.forEach(other -> other.setPaused(false));
    simulator.runForMillis(5000);
    assertThat(awaitReply(cluster.score(scorerId, payment, 5000)))
        .isCompletedWithValue(awaitReply(cluster.score(otherId, payment, 5000)).resultNow());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void anOldRequestGetsNoStaleVersionIfEveryScorerMissesAnAnnouncement(boolean isAnnounced) {
    waitForPublication(isAnnounced);
    for (SimulatedMachine other : scenario.listMachines(node -> !node.hasRole(Role.SCORER))) {
      cluster.getScorerIds().forEach(id -> simulator.getNetwork().block(other.getId(), id));
    }
    simulator.runForMillis(5000);
    ScoreRequest payment = createPayment();
    simulator.runForMillis(HORIZON_MILLIS + 10);
    var call = scenario.clients.getHistory().beginScore(payment);
    ScoreReply first = awaitReply(cluster.score(scorerId, payment, 5000)).resultNow();
    call.acknowledge(first);
    simulator.getNetwork().heal();
    simulator.runForMillis(5000);

    assertThat(awaitReply(cluster.score(scorerId, payment, 5000))).isCompletedWithValue(first);
    scenario.assertAuditPasses();
  }

  @Test
  void anOldRequestWaitsForNoPausedZoneAfterARestartWithoutOtherRoles() {
    scenario.clients.stop();
    simulator.getMachines().forEach(SimulatedMachine::kill);
    scenario
        .listMachines(node -> node.hasRole(Role.SCORER))
        .forEach(machine -> cluster.start(machine.getId()));
    String lostZone = simulator.getMachine(groupIds.getLast()).getSpec().zone();
    scenario
        .listMachines(node -> node.hasRole(Role.SCORER) && node.zone().equals(lostZone))
        .forEach(machine -> machine.setPaused(true));
    simulator.runForMillis(5000);
    ScoreRequest payment = createPayment();
    ScoreReply first = awaitReply(cluster.score(scorerId, payment, 5000)).resultNow();
    simulator.runForMillis(2 * HORIZON_MILLIS);

    assertThat(awaitReply(cluster.score(scorerId, payment, 25))).isCompletedWithValue(first);
  }

  /** Zone a loses the newest versions, zone b has missed them, and zone c is paused. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aScorerOnAnOlderDiskDoesNotConfirmASchedule(boolean reboots) {
    List<SimulatedMachine> rolledBack = listScorers("a");
    List<SimulatedMachine> lagging = listScorers("b");
    List<SimulatedMachine> current = listScorers("c");
    var snapshots = rolledBack.stream().map(machine -> machine.getDisk().takeSnapshot()).toList();
    lagging.forEach(SimulatedMachine::kill);
    scenario.waitForNewModel();
    scenario.waitForNewModel();
    simulator.runForMillis(5000);
    ScoreRequest payment = createPayment();
    ScoreReply first =
        awaitReply(cluster.score(current.getFirst().getId(), payment, 5000)).resultNow();
    scenario.clients.stop();
    scenario.listMachines(node -> !node.hasRole(Role.SCORER)).forEach(SimulatedMachine::kill);
    current.forEach(machine -> machine.setPaused(true));
    rolledBack.forEach(reboots ? SimulatedMachine::losePower : SimulatedMachine::kill);
    for (int index = 0; index < rolledBack.size(); index++) {
      rolledBack.get(index).getDisk().restoreSnapshot(snapshots.get(index));
      cluster.start(rolledBack.get(index).getId());
    }
    lagging.forEach(machine -> cluster.start(machine.getId()));
    simulator.runForMillis(2 * HORIZON_MILLIS);
    String laggingId = lagging.getFirst().getId();

    assertFails(cluster.score(laggingId, payment, 5000), ErrorCode.UNAVAILABLE);
    assertFails(cluster.score(rolledBack.getFirst().getId(), payment, 5000), ErrorCode.UNAVAILABLE);

    current.forEach(machine -> machine.setPaused(false));
    simulator.runForMillis(5000);
    assertThat(awaitReply(cluster.score(laggingId, payment, 5000))).isCompletedWithValue(first);
  }

  @Test
  void anUnknownVersionIsNotFoundWhileAllOtherRolesAreDown() {
    scenario.listMachines(node -> !node.hasRole(Role.SCORER)).forEach(SimulatedMachine::kill);
    simulator.runForMillis(5000);
    int number = scenario.probeScorer(scorerId).modelVersion() + 1;

    assertFails(
        cluster.call(scorerId, 5000, scorer -> scorer.services().models().loadVersion(number)),
        ErrorCode.NOT_FOUND);
    assertFails(readArtifact(number), ErrorCode.NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void anOldRequestGetsNoStaleVersionIfTwoZonesMissAnAnnouncement(
      boolean isAnnounced, boolean restarts) {
    waitForPublication(isAnnounced);
    List<String> separatedIds =
        Stream.concat(listScorers("b").stream(), listScorers("c").stream())
            .map(SimulatedMachine::getId)
            .toList();
    scenario.partitionNodes(separatedIds);
    if (restarts) {
      separatedIds.forEach(cluster::start);
    }
    simulator.runForMillis(5000);
    ScoreRequest payment = createPayment();
    simulator.runForMillis(HORIZON_MILLIS + 10);
    var first = awaitReply(cluster.score(separatedIds.getFirst(), payment, 5000));

    simulator.getNetwork().heal();
    simulator.runForMillis(5000);

    ScoreReply retry = awaitReply(cluster.score(scorerId, payment, 5000)).resultNow();
    // A 503 is correct too.
    assertThat(first.exceptionally(_ -> retry)).isCompletedWithValue(retry);
  }

  @Test
  void manifestsStayReadableWhileAnAnnouncementWaitsForTwoZones() {
    waitForPublication(/* isAnnounced= */ false);
    scenario.partitionNodes(
        Stream.concat(listScorers("b").stream(), listScorers("c").stream())
            .map(SimulatedMachine::getId)
            .toList());
    simulator.runForMillis(3000);

    var manifests =
        cluster.call(
            listScorers("a").getFirst().getId(),
            5000,
            scorer -> SimulatedCluster.readAll(scorer.services().models().readManifests(0)));

    assertThat(awaitReply(manifests).resultNow()).isNotEmpty();
  }

  /** Returns at the next version's announcement, or else at its commit. */
  private void waitForPublication(boolean isAnnounced) {
    simulator.runForMillis(100);
    if (isAnnounced) {
      scenario.waitForAnnouncement();
      return;
    }
    Supplier<String> getLastVersionKey =
        () -> simulator.getMetadata().getEntries().lowerKey("training.versions/");
    String lastKey = getLastVersionKey.get();
    simulator.waitUntil(
        "a version is committed",
        () -> !getLastVersionKey.get().equals(lastKey),
        Scenario.TIMEOUT_MILLIS);
  }

  private List<SimulatedMachine> listScorers(String zone) {
    return scenario.listMachines(node -> node.hasRole(Role.SCORER) && node.zone().equals(zone));
  }

  private CompletableFuture<byte[]> readArtifact(int number) {
    return cluster.call(
        scorerId, 10_000, scorer -> scorer.services().models().readArtifact(number));
  }

  private ScoreRequest createPayment() {
    long eventTime = simulator.getEventTime();
    return new ScoreRequest("payment-" + eventTime, eventTime, "m0", Map.of("amount", 900f), 0);
  }

  private <T> CompletableFuture<T> awaitReply(CompletableFuture<T> reply) {
    simulator.waitUntil("the scorer replies", reply::isDone, Scenario.TIMEOUT_MILLIS);
    return reply;
  }

  private void assertFails(CompletableFuture<?> reply, ErrorCode expectedCode) {
    assertThat(awaitReply(reply)).isCompletedExceptionally();
    assertThat(ServiceException.unwrap(reply.exceptionNow()))
        .isInstanceOfSatisfying(
            ServiceException.class,
            failure -> assertThat(failure.getCode()).as("%s", failure).isEqualTo(expectedCode));
  }
}
