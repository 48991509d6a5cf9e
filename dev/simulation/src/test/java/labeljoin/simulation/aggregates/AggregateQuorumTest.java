package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.core.config.Role;
import labeljoin.testkit.PlantedBug;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedNetwork;
import labeljoin.testkit.Simulator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Sends each card's payments in sequence through random scorers, while the copies miss batches and
 * cannot repair them. Only the aggregates' messages are dropped, so the log acknowledges each
 * payment, and the card's next one often reaches a reader that lacks it.
 */
class AggregateQuorumTest {
  private static final int CARD_COUNT = 12;
  private static final int MAX_PAYMENTS_PER_CARD = 200;
  private static final int SHORT_HISTORY_LENGTH = 4;
  private static final int PHASE_COUNT = 40;

  private AggregateCluster fixture;
  private Simulator simulator;
  private SplittableRandom random;
  private List<SimulatedMachine> scorers;
  private final List<List<String>> requestIdsByCard = new ArrayList<>();
  private int sendingCardCount = CARD_COUNT;
  private boolean isSending = true;

  /** Each payment without values loosens the bound of its card's later ones. */
  private boolean usesShortHistories;

  /** An even seed also moves the slots. */
  @ParameterizedTest
  @ValueSource(longs = 2)
  void eachCountIncludesEveryEarlierPaymentThatHadValues(long seed) {
    startTraffic(seed);
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      if (phase == PHASE_COUNT / 2 && seed % 2 == 0) {
        fixture.addScorer("added", selectScorer().getSpec().zone());
      }
      dropMessages();
      injectNodeFault(selectScorer());
      simulator.runForMillis(random.nextLong(100, 1500));
    }
    finishAndCheck();
  }

  /**
   * A repair may then overtake the witness's call, or its own reply, so that the reader reports a
   * position that its answer did not have.
   */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void theCountsHoldWhileBatchesAndRepairsAreReordered(long seed) {
    usesShortHistories = true;
    startTraffic(seed);
    SimulatedNetwork network = simulator.getNetwork();
    for (int phase = 0; phase < PHASE_COUNT; phase++) {
      // The reader misses the batches of the others, and may have no standby for its own.
      int readerIndex = random.nextInt(scorers.size());
      String readerId = scorers.get(readerIndex).getId();
      String standbyId = scorers.get((readerIndex + 2) % scorers.size()).getId();
      String delayedName =
          random.nextBoolean() ? AggregateProtocol.COUNT.name() : "aggregates.sync";
      network.setDelayedEndpoints(endpoint -> endpoint.name().equals(delayedName));
      network.setFaults(0, 0, /* delayProbability= */ 0.3, /* maxDelayMillis= */ 190);
      network.setFilter(
          (senderId, receiverId, endpoint, _) ->
              endpoint.equals(AggregateProtocol.COUNT)
                  && receiverId.equals(senderId.equals(readerId) ? standbyId : readerId));
      simulator.runForMillis(1000);
    }
    network.setFaults(0, 0, 0, 0);
    finishAndCheck();
  }

  @ParameterizedTest
  @EnumSource(names = {"IGNORE_COVERED_POSITION", "EARLY_COVERED_POSITION"})
  void theReorderingDetectsAPlantedBug(PlantedBug bug) {
    assertThat(
            bug.call(
                () -> LongStream.rangeClosed(1, 8).anyMatch(AggregateQuorumTest::hasWrongCount)))
        .isTrue();
  }

  private static boolean hasWrongCount(long seed) {
    try {
      new AggregateQuorumTest().theCountsHoldWhileBatchesAndRepairsAreReordered(seed);
      return false;
    } catch (AssertionError e) {
      if (!e.getMessage().contains("card_count of")) {
        throw e;
      }
      return true;
    }
  }

  private void startTraffic(long seed) {
    fixture = new AggregateCluster(seed, 9, AggregateCluster.CONFIG_YAML.replace("4h}", "4d}"));
    simulator = fixture.simulator;
    random = simulator.getRandom().split();
    scorers =
        simulator.getMachines().stream()
            .filter(machine -> machine.getSpec().hasRole(Role.SCORER))
            .toList();
    for (int card = 0; card < CARD_COUNT; card++) {
      startCard();
    }
  }

  private void startCard() {
    requestIdsByCard.add(new ArrayList<>());
    sendNextPayment(requestIdsByCard.size() - 1);
  }

  private void finishAndCheck() {
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    isSending = false;
    simulator.waitUntil("all are acknowledged", () -> sendingCardCount == 0, TIMEOUT_MILLIS);
    fixture.waitUntilReplicated();
    fixture.applyCuts();

    int checkedCount = requestIdsByCard.stream().mapToInt(this::checkCounts).sum();
    assertThat(checkedCount)
        .isGreaterThan(requestIdsByCard.stream().mapToInt(List::size).sum() / 4);
  }

  private SimulatedMachine selectScorer() {
    return scorers.get(random.nextInt(scorers.size()));
  }

  /**
   * One copy misses the batches of other scorers, so it remains the reader of its own. One link of
   * the repairs, or that copy's scans, may fail as well.
   */
  private void dropMessages() {
    String missingId = selectScorer().getId();
    double batchLossProbability = random.nextBoolean() ? 1 : random.nextDouble();
    String fetcherId = random.nextBoolean() ? missingId : selectScorer().getId();
    String peerId = selectScorer().getId();
    boolean dropsAllRepairs = random.nextInt(4) == 0;
    boolean dropsScans = random.nextInt(4) == 0;
    simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, endpoint, _) -> {
              if (endpoint.equals(AggregateProtocol.COUNT)) {
                boolean isMissed = receiverId.equals(missingId) && !senderId.equals(missingId);
                return random.nextDouble() < (isMissed ? batchLossProbability : 0.002);
              } else if (endpoint.name().equals("aggregates.sync")) {
                return senderId.equals(fetcherId) && (dropsAllRepairs || receiverId.equals(peerId));
              }
              return dropsScans
                  && senderId.equals(missingId)
                  && endpoint.name().equals("join.scan");
            });
  }

  private void injectNodeFault(SimulatedMachine machine) {
    if (!scorers.stream().allMatch(SimulatedMachine::isResponsive)) {
      return;
    }
    long durationMillis = random.nextLong(1500);
    switch (random.nextInt(24)) {
      case 0 -> {
        machine.kill();
        if (random.nextBoolean()) {
          machine.getDisk().wipe("aggregates/");
        }
        simulator.scheduleMillis(durationMillis, () -> fixture.cluster.start(machine.getId()));
      }
      case 1, 2, 3 -> {
        machine.setPaused(true);
        simulator.scheduleMillis(durationMillis, () -> machine.setPaused(false));
      }
      case 4, 5 -> {
        machine.setPaused(true);
        simulator.scheduleMillis(durationMillis, () -> machine.resumeFromSuspend(durationMillis));
      }
      case 6, 7 -> machine.setWallOffsetMillis(random.nextLong(-500, 500));
      default -> {}
    }
  }

  private void sendNextPayment(int card) {
    List<String> requestIds = requestIdsByCard.get(card);
    if (isSending && usesShortHistories && requestIds.size() == SHORT_HISTORY_LENGTH) {
      startCard();
      return;
    } else if (!isSending || requestIds.size() == MAX_PAYMENTS_PER_CARD) {
      sendingCardCount--;
      return;
    }
    requestIds.add("c" + card + "-" + requestIds.size());
    callScorer(card, simulator.getEventTime());
  }

  /** Most intervals are shorter than the period of the repairs, and some are several periods. */
  private void callScorer(int card, long eventTime) {
    String requestId = requestIdsByCard.get(card).getLast();
    fixture
        .cluster
        .score(
            selectScorer().getId(), createRequest(requestId, eventTime, "m", "c" + card, 1, 0), 500)
        .whenComplete(
            (_, failure) ->
                simulator.scheduleMillis(
                    random.nextInt(random.nextInt(3) == 0 ? 700 : 10),
                    failure == null
                        ? () -> sendNextPayment(card)
                        : () -> callScorer(card, eventTime)));
  }

  /** Returns the number of payments whose records all have a count. */
  private int checkCounts(List<String> requestIds) {
    int requiredCount = 0;
    for (int index = 0; index < requestIds.size(); index++) {
      List<Map<String, Double>> records = fixture.readAggregates(requestIds.get(index));
      assertThat(records).as(requestIds.get(index)).isNotEmpty();
      for (Map<String, Double> values : records) {
        if (values.containsKey("card_count")) {
          assertThat(values.get("card_count"))
              .as("card_count of %s", requestIds.get(index))
              .isBetween((double) requiredCount, (double) index);
        }
      }
      requiredCount += records.stream().allMatch(item -> item.containsKey("card_count")) ? 1 : 0;
    }
    return requiredCount;
  }
}
