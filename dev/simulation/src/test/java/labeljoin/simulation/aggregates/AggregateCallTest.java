package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.core.config.Role;
import labeljoin.node.NodeServices;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedNetwork;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which copies a scorer calls, and how the shards of one copy catch up with each other. */
class AggregateCallTest {
  private final AggregateCluster fixture =
      new AggregateCluster(1, 9, AggregateCluster.CONFIG_YAML.replace("4h}", "4d}"));
  private final Simulator simulator = fixture.simulator;
  private final List<SimulatedMachine> scorers =
      simulator.getMachines().stream()
          .filter(machine -> machine.getSpec().hasRole(Role.SCORER))
          .toList();
  private final List<String> requestIds = new ArrayList<>();

  @Test
  void aPausedCopyCostsOneHedgeAndAnswersAgainAfterItsReturn() {
    Map<String, Integer> readCounts = new TreeMap<>();
    simulator
        .getNetwork()
        .setFilter(
            (_, receiverId, _, request) -> {
              if (request instanceof AggregateProtocol.Batch batch
                  && batch.mode() != AggregateProtocol.Mode.STORE) {
                readCounts.merge(receiverId, 1, Integer::sum);
              }
              return false;
            });
    SimulatedMachine caller = scorers.get(0);
    SimulatedMachine reader = scorers.get(1);
    SimulatedMachine standby = scorers.get(2);
    long normalMillis = sendPayments(caller, 50);
    assertThat(readCounts.get(reader.getId())).isGreaterThan(45);
    assertThat(readCounts.getOrDefault(standby.getId(), 0)).isLessThan(5);

    reader.setPaused(true);
    assertThat(sendPayments(caller, 1)).isLessThan(normalMillis + 10);
    readCounts.clear();
    sendPayments(caller, 50);
    assertThat(readCounts.getOrDefault(reader.getId(), 0)).isLessThan(5);

    reader.setPaused(false);
    sendPayments(caller, 100);
    readCounts.clear();
    sendPayments(caller, 50);
    assertThat(readCounts.get(reader.getId())).isGreaterThan(45);
    checkCounts();
  }

  /** Without the standby, every quorum includes the reader, so that read would only add load. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theWitnessReadsForALateReaderOnlyIfTheStandbyCanAnswer(boolean hasStandbyReturned) {
    SimulatedMachine standby = scorers.get(0);
    String readerId = scorers.get(1).getId();
    String witnessId = scorers.get(2).getId();
    // The caller's own copy cannot stay in sync, so it refuses each batch and becomes the standby.
    SimulatedNetwork.Filter dropsRepairs =
        (senderId, _, endpoint, _) ->
            senderId.equals(standby.getId()) && endpoint.name().equals("aggregates.sync");
    simulator.getNetwork().setFilter(dropsRepairs);
    sendPayments(standby, 100);

    List<String> readingIds = new ArrayList<>();
    simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, endpoint, request) -> {
              if (request instanceof AggregateProtocol.Batch batch) {
                if (batch.mode() == AggregateProtocol.Mode.READ) {
                  readingIds.add(receiverId);
                }
                return receiverId.equals(readerId);
              }
              return !hasStandbyReturned
                  && dropsRepairs.shouldDrop(senderId, receiverId, endpoint, request);
            });
    simulator.runForMillis(2000);
    sendPayment(standby);

    assertThat(readingIds).contains(readerId);
    assertThat(readingIds.contains(witnessId)).isEqualTo(hasStandbyReturned);
    fixture.applyCuts();
    assertThat(fixture.readAggregates(requestIds.getLast()).getFirst().get("card_count"))
        .isEqualTo(hasStandbyReturned ? Double.valueOf(10) : null);
  }

  /** The reader fetches those batches from its peers only after the card's next payment. */
  @Test
  void theWitnessSuppliesTheRowsThatTheReaderHasMissed() {
    String missedId = scorers.get(0).getId();
    simulator
        .getNetwork()
        .setFilter(
            (_, receiverId, endpoint, _) ->
                receiverId.equals(missedId) && endpoint.equals(AggregateProtocol.COUNT));
    for (int count = 0; count < 200; count++) {
      sendPayment(scorers.get(simulator.getRandom().nextInt(scorers.size())));
      simulator.runForMillis(simulator.getRandom().nextInt(30));
    }

    checkCounts();
  }

  /** A copy that is overloaded refuses batches and fetches none, although no node has failed. */
  @Test
  void aLargeKeyLacksAtMost100MillisAtAReaderThatHasMissedBatches() {
    SimulatedMachine reader = scorers.get(0);
    SimulatedMachine other = scorers.get(1);
    IntStream.range(0, 260).forEach(index -> sendMerchantPayment(other, "past" + index));
    fixture.applyCuts();
    simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, endpoint, _) ->
                endpoint.equals(AggregateProtocol.COUNT)
                    ? receiverId.equals(reader.getId()) && !senderId.equals(reader.getId())
                    : senderId.equals(reader.getId()) && endpoint.name().equals("aggregates.sync"));
    sendMerchantPayment(other, "missed");
    simulator.runForMillis(101);
    sendMerchantPayment(reader, "later");
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    fixture.applyCuts();

    assertThat(fixture.readAggregates("later").getFirst()).containsEntry("merchant_count", 261.0);
  }

  @Test
  void whileANodeIsDownAShortStallOfTheRepairsMakesNoValueMissing() {
    scorers.get(2).kill();
    simulator.runForMillis(5000);
    simulator
        .getNetwork()
        .setFilter((_, _, endpoint, _) -> endpoint.name().equals("aggregates.sync"));
    simulator.runForMillis(400);
    sendMerchantPayment(scorers.getFirst(), "stalled");
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    fixture.applyCuts();

    assertThat(fixture.readAggregates("stalled").getFirst()).containsKey("merchant_count");
  }

  private void sendMerchantPayment(SimulatedMachine scorer, String id) {
    score(scorer, createRequest(id, simulator.getEventTime(), "large", id, 1, 0));
  }

  @Test
  void anOutageSendsOnlyProbesAndEndsWithTheFirstThatIsAnswered() {
    SimulatedMachine caller = scorers.getFirst();
    Set<Long> batchIds = new HashSet<>();
    simulator
        .getNetwork()
        .setFilter(
            (_, _, _, request) -> {
              if (request instanceof AggregateProtocol.Batch batch) {
                batchIds.add(batch.id());
              }
              return request instanceof AggregateProtocol.Batch;
            });
    sendMerchantPayment(caller, "timeout");
    batchIds.clear();
    for (int index = 0; index < 100; index++) {
      ScoreRequest request = createRequest("r" + index, simulator.getEventTime(), "m", "c", 1, 0);
      fixture.cluster.score(caller.getId(), request, TIMEOUT_MILLIS);
      simulator.runForMillis(5);
    }
    assertThat(batchIds).hasSizeBetween(5, 25);

    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    simulator.runForMillis(50);
    sendMerchantPayment(caller, "probe");
    fixture.applyCuts();
    assertThat(fixture.readAggregates("probe").getFirst()).containsKey("merchant_count");
  }

  /** Only the join has an old request, and only the other two copies can read the join. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aReaderThatLacksAnAppliedCutDoesNotAnswerByItself(boolean readsAppliedCut) {
    String readerId = scorers.getFirst().getId();
    simulator
        .getNetwork()
        .setFilter(
            (senderId, _, endpoint, _) ->
                senderId.equals(readerId) && endpoint.name().equals("join.scan"));
    long oldTime = simulator.getEventTime() - 2 * AggregateCluster.HOUR_MILLIS;
    score(scorers.get(1), createRequest("old", oldTime, "m", "c", 1, 0));
    NodeServices services = fixture.cluster.getScorer(scorers.get(1).getId()).services();
    long cut = simulator.await(services.cuts().flush(TIMEOUT_MILLIS), TIMEOUT_MILLIS).number();
    if (readsAppliedCut) {
      scorers.getFirst().setPaused(true);
      while (simulator.await(services.aggregates().readAppliedCut(), TIMEOUT_MILLIS) < cut) {
        simulator.runForMillis(1);
      }
      scorers.getFirst().setPaused(false);
    } else {
      simulator.runForMillis(1500);
    }
    score(scorers.getFirst(), createRequest("new", simulator.getEventTime(), "m", "c", 1, 0));
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    fixture.applyCuts();

    assertThat(fixture.readAggregates("new").getFirst()).containsEntry("card_count", 1.0);
  }

  /** Every copy has the fault, since the merge with a complete one would hide it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aShardThatIsBehindCatchesUpWithTheOther(boolean isEmpty) {
    sendPayments(scorers.getFirst(), 40);
    simulator.runForMillis(35_000);
    List<Map<String, byte[]>> oldSnapshots =
        scorers.stream().map(scorer -> scorer.getDisk().takeSnapshot()).toList();
    sendPayments(scorers.getFirst(), 40);
    simulator.runForMillis(35_000);
    scorers.forEach(SimulatedMachine::kill);
    for (SimulatedMachine scorer : scorers) {
      Map<String, byte[]> files = new TreeMap<>(scorer.getDisk().takeSnapshot());
      assertThat(files.keySet().removeIf(AggregateCallTest::isOfSecondShard)).isTrue();
      Map<String, byte[]> oldFiles = oldSnapshots.get(scorers.indexOf(scorer));
      oldFiles.keySet().removeIf(path -> isEmpty || !isOfSecondShard(path));
      files.putAll(oldFiles);
      scorer.getDisk().restoreSnapshot(files);
      fixture.cluster.start(scorer.getId());
    }
    fixture.waitUntilReplicated();
    sendPayments(scorers.getFirst(), 40);

    checkCounts();
  }

  private static boolean isOfSecondShard(String path) {
    return path.startsWith("aggregates/") && path.contains("-1-of-2/");
  }

  /** Sends them one after another, for ten cards in turn, and returns the longest latency. */
  private long sendPayments(SimulatedMachine scorer, int count) {
    long maxLatencyMillis = 0;
    for (int index = 0; index < count; index++) {
      long startMillis = simulator.getNowMillis();
      sendPayment(scorer);
      maxLatencyMillis = Math.max(maxLatencyMillis, simulator.getNowMillis() - startMillis);
      simulator.runForMillis(20);
    }
    return maxLatencyMillis;
  }

  private void sendPayment(SimulatedMachine scorer) {
    String card = "c" + requestIds.size() % 10;
    requestIds.add("r" + requestIds.size());
    score(scorer, createRequest(requestIds.getLast(), simulator.getEventTime(), card, card, 1, 0));
  }

  private void score(SimulatedMachine scorer, ScoreRequest request) {
    simulator.await(fixture.cluster.score(scorer.getId(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }

  private void checkCounts() {
    fixture.applyCuts();
    assertThat(
            requestIds.stream().map(id -> fixture.readAggregates(id).getFirst().get("card_count")))
        .containsExactlyElementsOf(
            IntStream.range(0, requestIds.size())
                .mapToObj(index -> (double) Math.floorDiv(index, 10))
                .toList());
  }
}
