package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.limits.Timeouts;
import labeljoin.testkit.SimulatedDisk;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.ScoreReply;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No fault makes an aggregate wrong, and no single one makes it missing. */
class AggregateFaultTest {
  private AggregateCluster fixture;
  private Simulator simulator;
  private AggregateTraffic traffic;

  @ParameterizedTest
  @ValueSource(ints = {3, 13})
  void noValueIsMissingWhileEachZoneIsLostInTurn(int nodeCount) {
    startCluster(1, nodeCount);
    for (String zone : List.of("a", "b", "c")) {
      List<SimulatedMachine> machines = listMachines(node -> node.zone().equals(zone));
      simulator.runForMillis(4000);
      machines.forEach(SimulatedMachine::losePower);
      machines.forEach(machine -> machine.getDisk().wipe(""));
      simulator.runForMillis(6000);
      machines.forEach(machine -> fixture.cluster.start(machine.getId()));
      fixture.waitUntilReplicated();
    }

    assertThat(traffic.checkRecords()).isEmpty();
  }

  @Test
  void aCopyWithDamagedFilesIsRebuiltWhileItsRoleRuns() {
    startCluster(1, 3);
    SimulatedDisk disk = listMachines(_ -> true).getFirst().getDisk();
    Supplier<List<String>> listRuns =
        () -> disk.listPaths().stream().filter(path -> path.matches("aggregates/.*run")).toList();
    simulator.waitUntil("a run is written", () -> !listRuns.get().isEmpty(), TIMEOUT_MILLIS);
    simulator.runForMillis(1000);

    for (int count = 0; count < 20; count++) {
      listRuns.get().forEach(disk::flipBit);
    }
    simulator.waitUntil("the copy is cleared", () -> listRuns.get().isEmpty(), TIMEOUT_MILLIS);
    fixture.waitUntilReplicated();

    assertThat(traffic.checkRecords()).isEmpty();
  }

  @Test
  void noValueIsMissingWithoutJoinersAndCoordinators() {
    startCluster(2, 9);
    List<SimulatedMachine> machines = listMachines(node -> !node.hasRole(Role.SCORER));
    simulator.runForMillis(5000);
    machines.forEach(SimulatedMachine::kill);
    simulator.runForMillis(30_000);
    SimulatedMachine scorer = listMachines(node -> node.hasRole(Role.SCORER)).getFirst();
    scorer.kill();
    simulator.runForMillis(20_000);
    fixture.cluster.start(scorer.getId());
    simulator.runForMillis(10_000);
    machines.forEach(machine -> fixture.cluster.start(machine.getId()));

    assertThat(traffic.checkRecords()).isEmpty();
  }

  /** A rolling restart stops the next node as soon as the last one is ready. */
  @ParameterizedTest
  @ValueSource(longs = {0, 1})
  void noValueIsMissingIfANodeIsLostOnceARestartedOneIsReady(long seed) {
    startCluster(seed, 3);
    List<SimulatedMachine> machines = listMachines(_ -> true);
    for (int index : new int[] {0, 1, 2, 0, 2, 1, 0}) {
      SimulatedMachine machine = machines.get(index);
      machine.kill();
      simulator.runForMillis(2000 + simulator.getRandom().nextInt(2000));
      fixture.cluster.start(machine.getId());
      simulator.waitUntil("the node is ready", () -> isReady(machine), TIMEOUT_MILLIS);
    }

    assertThat(traffic.checkRecords()).isEmpty();
  }

  /** Neither a load balancer nor the Java client sends requests to a scorer that is not ready. */
  @ParameterizedTest
  @EnumSource(names = {"JOINER", "COORDINATOR"})
  void restartedScorersAreReadyWhileTheJoinIsDownAndAfterItsReturn(Role stoppedRole) {
    String scorerId = restartScorersWithout(stoppedRole);

    SimulatedMachine scorer = simulator.getMachine(scorerId);
    assertThat(isReady(scorer)).isTrue();

    listMachines(node -> node.hasRole(stoppedRole))
        .forEach(machine -> fixture.cluster.start(machine.getId()));

    assertThat(simulator.runUntil(() -> !isReady(scorer), 10_000)).isFalse();
  }

  @Test
  void aRestartedScorerIsNotReadyUntilItsCopiesHaveCaughtUp() {
    startCluster(4, 9);
    SimulatedMachine machine = listMachines(node -> node.hasRole(Role.SCORER)).getFirst();
    machine.kill();
    fixture.cluster.start(machine.getId());

    simulator.runForMillis(2000);
    assertThat(machine.getProcess().getMetrics().getValue("aggregate_unsynced_copies"))
        .isPositive();
    assertThat(isReady(machine)).isFalse();

    simulator.waitUntil("the scorer is ready", () -> isReady(machine), TIMEOUT_MILLIS);

    assertThat(machine.getProcess().getMetrics().getValue("aggregate_unsynced_copies")).isZero();
  }

  /** Returns a scorer's id, once a failover's time has passed since the restart. */
  private String restartScorersWithout(Role stoppedRole) {
    startCluster(4, 9);
    List<SimulatedMachine> scorers = listMachines(node -> node.hasRole(Role.SCORER));
    listMachines(node -> node.hasRole(stoppedRole)).forEach(SimulatedMachine::kill);
    scorers.forEach(SimulatedMachine::kill);
    scorers.forEach(machine -> fixture.cluster.start(machine.getId()));
    simulator.runForMillis(Timeouts.CONTROLLER_OUTAGE_MILLIS + 1000);
    return scorers.getFirst().getId();
  }

  private boolean isReady(SimulatedMachine machine) {
    return fixture.cluster.getScorerIds().contains(machine.getId())
        && fixture.cluster.getScorer(machine.getId()).scoring().isReady();
  }

  /** Only a peer can give the copy those rows, and it answers for a large key by itself. */
  @Test
  void aCopyFetchesTheRowsOfAScorerThatCannotCallIt() {
    startCluster(3, 9);
    List<SimulatedMachine> machines = listMachines(node -> !node.hasRole(Role.SCORER));
    List<SimulatedMachine> scorers = listMachines(node -> node.hasRole(Role.SCORER));
    simulator.runForMillis(25_000);
    machines.forEach(SimulatedMachine::kill);
    simulator.getNetwork().blockCalls(scorers.get(0).getId(), scorers.get(1).getId());
    simulator.runForMillis(10_000);
    simulator.getNetwork().heal();
    machines.forEach(machine -> fixture.cluster.start(machine.getId()));

    assertThat(traffic.checkRecords()).isEmpty();
  }

  /** The copies that counted the payment are then gone or paused, and no cut has it yet. */
  @Test
  void aRestartedCopyWaitsForAPaymentThatIsNotLoggedYet() {
    fixture = new AggregateCluster(4, 9);
    simulator = fixture.simulator;
    List<SimulatedMachine> scorers = listMachines(node -> node.hasRole(Role.SCORER));
    SimulatedMachine writer = scorers.get(0);
    SimulatedMachine restarted = scorers.get(1);
    long loggedMillis = simulator.getNowMillis() + 2500;
    simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, endpoint, _) ->
                (senderId.equals(writer.getId()) || receiverId.equals(writer.getId()))
                    && (endpoint.name().startsWith("aggregates.")
                        ? !senderId.equals(restarted.getId())
                            && !receiverId.equals(restarted.getId())
                        : endpoint.name().startsWith("log.")
                            && simulator.getNowMillis() < loggedMillis));
    long time = simulator.getEventTime();
    CompletableFuture<ScoreReply> slow =
        fixture.cluster.score(writer.getId(), createRequest("slow", time, "m", "c", 1, 0), 10_000);
    simulator.runForMillis(10);
    restarted.getProcess().throwOnLoop("aggregates");
    simulator.await(slow, TIMEOUT_MILLIS);
    writer.setPaused(true);
    simulator.await(
        fixture.cluster.score(restarted.getId(), createRequest("next", time, "m", "c", 1, 0), 1000),
        TIMEOUT_MILLIS);
    writer.setPaused(false);
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    fixture.applyCuts();

    assertThat(fixture.readAggregates("slow").getFirst()).containsKey("card_count");
    assertThat(fixture.readAggregates("next").getFirst()).doesNotContainEntry("card_count", 0.0);
  }

  /**
   * The pause precedes the append, so the log's own timeout does not refuse the request. A copy
   * that has restarted meanwhile looks for its row only in the cuts of the lease's duration.
   */
  @ParameterizedTest
  @CsvSource({"3000, false", "5000, true"})
  void aRequestFailsIfItIsLoggedAfterTheLeaseOfItsAggregates(long pauseMillis, boolean fails) {
    fixture = new AggregateCluster(5, 9);
    simulator = fixture.simulator;
    SimulatedMachine writer = listMachines(node -> node.hasRole(Role.SCORER)).getFirst();
    long countBefore = countAggregateCalls();
    CompletableFuture<ScoreReply> reply =
        fixture.cluster.score(
            writer.getId(),
            createRequest("paused", simulator.getEventTime(), "m", "c", 1, 0),
            TIMEOUT_MILLIS);
    simulator.waitUntil(
        "the copies are called", () -> countAggregateCalls() > countBefore, TIMEOUT_MILLIS);
    writer.setPaused(true);
    simulator.runForMillis(pauseMillis);
    writer.setPaused(false);
    simulator.waitUntil("the request is answered", reply::isDone, TIMEOUT_MILLIS);
    fixture.applyCuts();

    assertThat(fixture.readAggregates("paused")).hasSize(1);
    assertThat(reply.isCompletedExceptionally()).isEqualTo(fails);
    if (fails) {
      assertThat(ServiceException.unwrap(reply.exceptionNow()))
          .isInstanceOfSatisfying(
              ServiceException.class,
              failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.UNAVAILABLE));
    }
  }

  private long countAggregateCalls() {
    return simulator.getNetwork().getRequestCounts().getOrDefault("aggregates.count", 0L);
  }

  static LongStream listFewSeeds() {
    return listSeeds().limit(Long.getLong("labeljoin.seedCount", 2));
  }

  static LongStream listSeeds() {
    long firstSeed = Long.getLong("labeljoin.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("labeljoin.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void noValueIsWrongUnderOverlappingFaults(long seed) {
    startCluster(seed, seed % 2 == 0 ? 3 : 13);
    SplittableRandom random = simulator.getRandom();
    List<SimulatedMachine> scorers = listMachines(node -> node.hasRole(Role.SCORER));
    for (int round = 0; round < 3; round++) {
      for (int count = 0; count < 5; count++) {
        fixture.injectFault(scorers);
        simulator.runForMillis(random.nextInt(3000));
      }
      simulator.runForMillis(6000);
      simulator.getNetwork().heal();
      simulator.getNetwork().setFaults(0, 0, 0, 0);
      traffic.settle();
    }
    long settledMillis = simulator.getNowMillis();
    simulator.runForMillis(3000);

    assertThat(traffic.checkRecords()).allMatch(sentMillis -> sentMillis < settledMillis);
  }

  private void startCluster(long seed, int nodeCount) {
    fixture = new AggregateCluster(seed, nodeCount);
    simulator = fixture.simulator;
    traffic = new AggregateTraffic(fixture);
  }

  private List<SimulatedMachine> listMachines(Predicate<NodeSpec> filter) {
    return simulator.getMachines().stream()
        .filter(machine -> filter.test(machine.getSpec()))
        .toList();
  }
}
