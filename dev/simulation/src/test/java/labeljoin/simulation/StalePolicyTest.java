package labeljoin.simulation;

import static labeljoin.simulation.PolicyScenarioTest.createModelAdmin;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import labeljoin.control.agent.AgentProtocol;
import labeljoin.core.cluster.DeliveryPoll;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.cluster.StateKeys;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.format.Envelope;
import labeljoin.core.record.Policy;
import labeljoin.core.record.PredictionRecord;
import labeljoin.learning.serving.ServingProtocol;
import labeljoin.scoring.ScoreResult;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An old request gets the decision of its own policy or 503, whoever has missed a change. */
class StalePolicyTest {
  private static final long HORIZON_MILLIS = 10_000;
  private static final Policy POLICY = new Policy(0, 0, 0.5f, null);

  /** With 9 nodes, two of three scorers are separated, and with 15, one of two replica groups. */
  @ParameterizedTest
  @CsvSource({
    "9, true, 1",
    "9, true, 2",
    "9, false, 3",
    "9, false, 4",
    "15, true, 5",
    "15, true, 6",
    "15, false, 7",
    "15, false, 8"
  })
  void throughAPartitionAndItsEnd(int nodeCount, boolean isOneWay, long seed) {
    Scenario scenario = new Scenario(seed, nodeCount);
    Simulator simulator = scenario.simulator;
    List<String> groupIds = listFirstGroup(scenario);
    List<String> separatedIds = nodeCount == 9 ? groupIds.subList(1, 3) : groupIds;
    String connectedId =
        scenario.cluster.getScorerIds().stream()
            .filter(id -> !separatedIds.contains(id))
            .findFirst()
            .orElseThrow();

    for (SimulatedMachine other :
        scenario.listMachines(node -> !separatedIds.contains(node.id()))) {
      for (String separatedId : separatedIds) {
        simulator.getNetwork().blockCalls(separatedId, other.getId());
        if (!isOneWay) {
          simulator.getNetwork().blockCalls(other.getId(), separatedId);
        }
      }
    }
    // The held heartbeats return meanwhile, and the controller still shows the scorers as up.
    simulator.runForMillis(new SplittableRandom(seed).nextInt(300, 800));
    var _ = setPolicy(scenario, connectedId);
    simulator.runForMillis(4000);
    PredictionRecord payment = createPayment(simulator);
    simulator.runForMillis(HORIZON_MILLIS + 10);

    List<CompletableFuture<ScoreResult>> replies = new ArrayList<>();
    for (int index = 0; index < 500; index++) {
      if (index == 100) {
        simulator.getNetwork().heal();
        // The scorers' polls are answered a second before the schema arrives.
        long endMillis = simulator.getNowMillis() + 1000;
        simulator
            .getNetwork()
            .setFilter(
                (senderId, _, endpoint, _) ->
                    separatedIds.contains(senderId)
                        && simulator.getNowMillis() < endMillis
                        && (endpoint.equals(AgentProtocol.HEARTBEAT)
                            || endpoint.equals(AgentProtocol.FETCH_STATE_ENTRIES)));
      }
      replies.add(
          scenario.cluster.call(
              separatedIds.getFirst(), 5000, scorer -> scorer.batchScorer().score(payment)));
      simulator.runForMillis(10);
    }
    simulator.runForMillis(5000);

    ScoreResult expected =
        scenario.cluster.callUntilAvailable(scorer -> scorer.batchScorer().score(payment));
    assertThat(replies.getLast()).isCompletedWithValue(expected);
    assertThat(replies)
        .filteredOn(reply -> !reply.isCompletedExceptionally())
        .extracting(CompletableFuture::resultNow)
        .containsOnly(expected);
  }

  /** The two scorers are down for the controller, so they get no notice. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void aVersionThatAPeerPushesProvesNothingOfTheSchema(long seed, boolean restarts) {
    Scenario scenario = new Scenario(seed, 15);
    Simulator simulator = scenario.simulator;
    List<String> groupIds = listFirstGroup(scenario);
    List<String> separatedIds = groupIds.subList(1, 3);
    scenario.waitForNewModel();
    int earlierVersion = scenario.cluster.readStatus().modelVersion();
    scenario.waitForNewModel();
    scenario.cluster.callUntilAvailable(scorer -> createModelAdmin(scorer).pause());
    simulator.runForMillis(3000);
    for (SimulatedMachine other :
        scenario.listMachines(node -> !separatedIds.contains(node.id()))) {
      separatedIds.forEach(id -> simulator.getNetwork().blockCalls(id, other.getId()));
    }
    simulator.runForMillis(4000);
    CompletableFuture<?> change = setPolicy(scenario, groupIds.getFirst());
    simulator.runForMillis(4000);
    assertThat(change).isCompleted().isNotCompletedExceptionally();
    PredictionRecord payment = createPayment(simulator);
    // They have that model's files, which they could not fetch.
    var _ =
        scenario.cluster.call(
            groupIds.getFirst(),
            20_000,
            scorer -> createModelAdmin(scorer).rollback(earlierVersion));
    simulator.runForMillis(HORIZON_MILLIS + 10);
    if (restarts) {
      for (String separatedId : separatedIds) {
        simulator.getMachine(separatedId).kill();
        scenario.cluster.start(separatedId);
      }
      simulator.runForMillis(5000);
    }

    CompletableFuture<ScoreResult> reply =
        scenario.cluster.call(
            separatedIds.getFirst(), 5000, scorer -> scorer.batchScorer().score(payment));
    simulator.runForMillis(5000);

    assertThat(reply).isCompletedExceptionally();
    assertThat(reply.exceptionNow()).hasMessageContaining("may lack model versions");
  }

  @Test
  void aChangeThatOnlyOneZoneLearnsOfIsWithdrawn() {
    Scenario scenario = new Scenario(1, 9);
    String scorerId = scenario.cluster.getScorerIds().getFirst();
    scenario
        .simulator
        .getNetwork()
        .setFilter(
            (_, receiverId, endpoint, _) ->
                endpoint.equals(DeliveryPoll.NOTIFY_SCHEMA_CHANGE) && !receiverId.equals(scorerId));

    CompletableFuture<?> result = setPolicy(scenario, scorerId);
    scenario.simulator.runForMillis(25_000);

    assertThat(result).isCompletedExceptionally();
    assertThat(
            scenario.cluster.getNode(scorerId).state().getSchema().policies().getNewest().policy())
        .isNull();
  }

  /** The two silent scorers could have served an announced change, which would then stay. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void aChangeWithoutANoticeIsUndoneAlthoughScorersAreSilent(long seed) {
    Scenario scenario = new Scenario(seed, 15);
    Simulator simulator = scenario.simulator;
    List<String> groupIds = listFirstGroup(scenario);
    AtomicBoolean isCommitted = new AtomicBoolean();
    simulator
        .getNetwork()
        .setFilter(
            (_, _, endpoint, _) -> {
              boolean isNotice = endpoint.equals(DeliveryPoll.NOTIFY_SCHEMA_CHANGE);
              isCommitted.compareAndSet(false, isNotice);
              return isNotice;
            });
    var _ = setPolicy(scenario, groupIds.getFirst());
    for (int millis = 0; millis < 5000 && !isCommitted.get(); millis++) {
      simulator.runForMillis(1);
    }
    assertThat(isCommitted).isTrue();
    List<SimulatedMachine> coordinators =
        scenario.listMachines(node -> node.hasRole(Role.COORDINATOR));
    coordinators.forEach(SimulatedMachine::kill);
    simulator.runForMillis(4000);
    PredictionRecord payment = createPayment(simulator);
    simulator.runForMillis(HORIZON_MILLIS + 10);
    ScoreResult first =
        scenario.cluster.callUntilAvailable(scorer -> scorer.batchScorer().score(payment));

    groupIds.subList(1, 3).forEach(id -> simulator.getMachine(id).setPaused(true));
    coordinators.forEach(machine -> scenario.cluster.start(machine.getId()));
    simulator.runForMillis(10_000);
    groupIds.subList(1, 3).forEach(id -> simulator.getMachine(id).setPaused(false));
    simulator.runForMillis(5000);

    ScoreResult retry =
        scenario.cluster.callUntilAvailable(scorer -> scorer.batchScorer().score(payment));
    assertThat(retry).isEqualTo(first);
  }

  /** The separated two are two whole zones of their own membership. */
  @ParameterizedTest
  @CsvSource({"1, false", "2, true"})
  void anAddedScorerCountsOnceTwoZonesKnowIt(long seed, boolean failsOver) {
    Scenario scenario = new Scenario(seed, 9);
    Simulator simulator = scenario.simulator;
    List<String> groupIds = listFirstGroup(scenario);
    List<String> separatedIds = groupIds.subList(1, 3);
    scenario.partitionNodes(separatedIds);
    NodeSpec added =
        new NodeSpec(
            "added",
            simulator.getMachine(separatedIds.getFirst()).getSpec().zone(),
            List.of(Role.SCORER),
            "127.0.0.1",
            9000);
    simulator.addMachine(added);
    for (String separatedId : separatedIds) {
      simulator.getNetwork().block(separatedId, added.id());
      simulator.getNetwork().block(added.id(), separatedId);
    }
    scenario.cluster.start(added.id());
    simulator.runForMillis(5000);
    if (failsOver) {
      SimulatedMachine controller = scenario.findMachine("controller");
      controller.kill();
      scenario.cluster.start(controller.getId());
      simulator.runForMillis(5000);
    }
    int version =
        scenario
            .cluster
            .getNode(added.id())
            .state()
            .get(ServingProtocol.SCHEDULE)
            .getNewestNumber();
    var _ =
        scenario.cluster.call(
            added.id(), 20_000, scorer -> createModelAdmin(scorer).rollback(version - 1));
    CompletableFuture<?> refused = setPolicy(scenario, added.id());
    simulator.runForMillis(25_000);

    assertThat(refused).isCompletedExceptionally();
    assertThat(
            scenario
                .cluster
                .getNode(added.id())
                .state()
                .get(ServingProtocol.SCHEDULE)
                .getNewestNumber())
        .isEqualTo(version);

    simulator.getNetwork().heal();
    simulator.runForMillis(5000);
    separatedIds.forEach(id -> simulator.getMachine(id).kill());
    simulator.runForMillis(3000);
    CompletableFuture<?> accepted = setPolicy(scenario, added.id());
    simulator.runForMillis(25_000);
    assertThat(accepted).isCompleted().isNotCompletedExceptionally();
  }

  /** Every scorer answers its poll, and none has the policy. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void aScorerThatMissedTheNoticeTakesItFromItsPeers(int scorerIndex) {
    Scenario scenario = new Scenario(scorerIndex, 9);
    Simulator simulator = scenario.simulator;
    List<String> scorerIds = scenario.cluster.getScorerIds();
    String missingId = scorerIds.get(scorerIndex);
    simulator
        .getNetwork()
        .setFilter(
            (_, receiverId, endpoint, _) ->
                endpoint.equals(DeliveryPoll.NOTIFY_SCHEMA_CHANGE) && receiverId.equals(missingId));
    var _ = setPolicy(scenario, missingId);
    simulator.waitUntil(
        "the policy's last commit before its announcement",
        () ->
            simulator.getMetadata().getEntries().containsKey("control.schema")
                && !simulator.getMetadata().getEntries().containsKey("control.schema-unannounced"),
        Scenario.TIMEOUT_MILLIS);
    scenario.partitionNodes(scorerIds);
    simulator.runForMillis(5000);
    PredictionRecord payment = createPayment(simulator);
    simulator.runForMillis(HORIZON_MILLIS + 10);

    assertRefusedOrFinal(scenario, missingId, payment);
  }

  /** Zone c's scorer counts two whole zones in its membership, of which one has grown. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aPeerWithAnotherMembershipConfirmsNothing(long seed) {
    Scenario scenario = new Scenario(seed, 9);
    Simulator simulator = scenario.simulator;
    List<String> groupIds = listFirstGroup(scenario);
    String peerId = groupIds.get(1);
    String staleId = groupIds.get(2);
    simulator.getMachine(staleId).setPaused(true);
    simulator.runForMillis(3000);
    NodeSpec added =
        new NodeSpec(
            "added",
            simulator.getMachine(peerId).getSpec().zone(),
            List.of(Role.SCORER),
            "127.0.0.1",
            9000);
    scenario.cluster.start(simulator.addMachine(added).getId());
    simulator.runForMillis(5000);
    scenario.partitionNodes(List.of(peerId, staleId));
    simulator.runForMillis(3000);
    CompletableFuture<?> change = setPolicy(scenario, added.id());
    simulator.runForMillis(5000);
    assertThat(change).isCompleted().isNotCompletedExceptionally();
    PredictionRecord payment = createPayment(simulator);
    simulator.runForMillis(HORIZON_MILLIS + 10);
    simulator
        .getNetwork()
        .setFilter(
            (senderId, _, endpoint, _) ->
                senderId.equals(staleId) && endpoint.equals(AgentProtocol.FETCH_STATE_ENTRIES));
    simulator.getMachine(staleId).setPaused(false);
    simulator.runForMillis(2000);

    assertRefusedOrFinal(scenario, staleId, payment);
  }

  private static void assertRefusedOrFinal(
      Scenario scenario, String scorerId, PredictionRecord payment) {
    CompletableFuture<ScoreResult> reply =
        scenario.cluster.call(scorerId, 5000, scorer -> scorer.batchScorer().score(payment));
    scenario.simulator.runForMillis(5000);
    scenario.simulator.getNetwork().heal();
    scenario.simulator.getNetwork().setFilter((_, _, _, _) -> false);
    scenario.simulator.runForMillis(10_000);
    ScoreResult expected =
        scenario.cluster.callUntilAvailable(scorer -> scorer.batchScorer().score(payment));
    assertThat(expected.decision()).as("the policy applies").isNotNaN();
    if (!reply.isCompletedExceptionally()) {
      assertThat(reply).isCompletedWithValue(expected);
    }
  }

  /** A scorer of release 0.4.0 does not serve the notice. */
  @Test
  void aChangeNeedsNoNoticeUntilTheUpgradeIsFinalized() {
    Simulator simulator = new Simulator(1, TestClusters.createSpec(3));
    simulator
        .getMetadata()
        .putEntry(
            "control.protocol-version",
            new Envelope("LJPV", 1).encode(ProtocolVersions.RELEASE_0_4));
    SimulatedCluster cluster = new SimulatedCluster(simulator);

    cluster.callUntilAvailable(scorer -> scorer.admin().setPolicy(POLICY).thenApply(_ -> true));

    assertThat(simulator.getNetwork().getRequestCounts())
        .isNotEmpty()
        .doesNotContainKey(DeliveryPoll.NOTIFY_SCHEMA_CHANGE.name());
    assertThat(cluster.getNode("n1").state().get(ServingProtocol.SCHEDULE).schemaPosition())
        .isNull();
  }

  private static List<String> listFirstGroup(Scenario scenario) {
    return scenario
        .cluster
        .getNode("n1")
        .state()
        .get(StateKeys.REPLICA_GROUPS)
        .groups()
        .getFirst()
        .nodeIds();
  }

  private static PredictionRecord createPayment(Simulator simulator) {
    PredictionRecord payment =
        new PredictionRecord(simulator.getCluster().config().initialSchema());
    payment.setRequestId("old");
    payment.setMerchantId("m0");
    payment.eventTime = simulator.getEventTime();
    return payment;
  }

  private static CompletableFuture<?> setPolicy(Scenario scenario, String scorerId) {
    return scenario.cluster.call(
        scorerId, 20_000, scorer -> scorer.admin().setPolicy(POLICY).thenApply(_ -> true));
  }
}
