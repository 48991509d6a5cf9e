package labeljoin.simulation.aggregates;

import static labeljoin.simulation.aggregates.AggregateCluster.HOUR_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.TIMEOUT_MILLIS;
import static labeljoin.simulation.aggregates.AggregateCluster.createRequest;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import labeljoin.aggregates.copy.AggregateProtocol;
import labeljoin.core.join.JoinReader;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.runtime.Endpoint;
import labeljoin.node.NodeServices;
import labeljoin.node.erasure.ErasureProtocol;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Once the cuts are applied, every copy answers as the join's records say, and as a rebuilt one.
 */
class AggregateConvergenceTest {
  private static final String CONFIG_YAML =
      """
      features: [{name: amount, type: float32}, {name: card, type: string, log_only: true}]
      aggregates:
        - {name: count, key: card, function: count, window: 1h}
        - {name: sum, key: card, function: sum, feature: amount, window: 1h}
        - {name: recent_count, key: card, function: count, window: 10m}
      label_sources: [{name: issuer}]
      windows: [1h]
      retention: 30d
      dedupe_window: 8h
      training: {interval: 1d}
      """;
  private static final List<String> CARDS = List.of("large", "c1", "c2", "c3");
  private static final long MINUTE_MILLIS = 60_000;

  /** What a prediction counts with. */
  private record Prediction(long eventTime, int attempt, String card, double amount) {}

  private AggregateCluster fixture;
  private Simulator simulator;
  private SplittableRandom random;
  private long probeTime;
  private int probeAttempt;
  private final List<String> requestIds = new ArrayList<>();
  private final Set<String> erasedIds = new HashSet<>();
  private final List<CompletableFuture<?>> calls = new ArrayList<>();

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("aggregates.seedCount", 3));
  }

  /** The large card grows beyond 256 rows, is erased below that, and grows beyond it again. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyCopyAnswersAsTheJoinDoes(long seed) {
    startCluster(seed);
    sendPayments(550);
    checkCopies(true);
    assertThat(computeExpectedValues(listPredictions(), "large").get("count")).isGreaterThan(256);
    eraseIds(requestIds.stream().filter(_ -> random.nextInt(3) == 0).toList());
    checkCopies(true);
    assertThat(computeExpectedValues(listPredictions(), "large").get("count")).isLessThan(256);
    sendPayments(250);
    checkCopies(true);

    for (SimulatedMachine machine : simulator.getMachines()) {
      machine.kill();
      machine.getDisk().wipe("aggregates/");
    }
    simulator.getMachines().forEach(machine -> fixture.cluster.start(machine.getId()));
    fixture.waitUntilReplicated();
    checkCopies(false);
  }

  @Test
  void aRetryOfAPredictionThatHasLeftEveryWindowDoesNotCount() {
    startCluster(0);
    requestIds.add("retried");
    sendRequest(createRequest("retried", probeTime - 5 * HOUR_MILLIS, "m", "c1", 1, 0));
    checkCopies(false);
    sendRequest(createRequest("retried", probeTime, "m", "c1", 1, 0));

    checkCopies(false);
  }

  @Test
  void attemptsThatAlternateBetweenTwoCardsCountUnderOne() {
    startCluster(0);
    for (int index = 0; index < 20; index++) {
      requestIds.add("r" + index);
      for (int attempt = 0; attempt < 6; attempt++) {
        long time = probeTime - 1000 + attempt;
        sendRequest(createRequest("r" + index, time, "m", "c" + (1 + attempt % 2), 1, attempt));
        simulator.runForMillis(random.nextInt(100));
      }
    }

    checkCopies(false);
  }

  /** The attempt fits both uses of the id, and belongs to the earlier one. */
  @Test
  void anAttemptDoesNotOverwriteALaterUseOfItsId() {
    startCluster(0);
    requestIds.add("reused");
    sendRequest(createRequest("reused", probeTime - 8 * HOUR_MILLIS - 500, "m", "c2", 1, 0));
    sendRequest(createRequest("reused", probeTime, "m", "c1", 2, 0));
    checkCopies(false);
    sendRequest(createRequest("reused", probeTime - 1000, "m", "c1", 4, 1));

    checkCopies(false);
  }

  private void startCluster(long seed) {
    fixture = new AggregateCluster(seed, 3, CONFIG_YAML);
    simulator = fixture.simulator;
    random = new SplittableRandom(seed);
    probeTime = simulator.getEventTime();
  }

  /** Meanwhile, one copy at a time misses batches or cuts. */
  private void sendPayments(int count) {
    for (int index = 0; index < count; index++) {
      if (index % 100 == 0) {
        dropMessages(random.nextBoolean());
      }
      String requestId = "r" + requestIds.size();
      requestIds.add(requestId);
      long time =
          random.nextInt(8) == 0
              ? probeTime - random.nextLong(HOUR_MILLIS, 7 * HOUR_MILLIS)
              : drawCurrentTime();
      ScoreRequest request = createRequest(requestId, time, "m", drawCard(), drawAmount(), 0);
      sendRequest(request);
      long delayMillis = 0;
      for (int attempt = 1;
          random.nextInt(attempt == 1 ? 3 : 5) < (attempt == 1 ? 1 : 4);
          attempt++) {
        ScoreRequest retry =
            createRequest(
                requestId,
                random.nextInt(3) == 0 ? time : drawCurrentTime(),
                "m",
                random.nextBoolean() ? (String) request.features().get("card") : drawCard(),
                drawAmount(),
                random.nextInt(4) == 0 ? random.nextInt(attempt) : attempt);
        delayMillis += random.nextInt(random.nextBoolean() ? 5 : 200);
        CompletableFuture<Boolean> sent = new CompletableFuture<>();
        calls.add(sent.thenCompose(_ -> scoreRequest(retry)));
        simulator.scheduleMillis(delayMillis, () -> sent.complete(true));
      }
      simulator.runForMillis(random.nextInt(10));
    }
  }

  private void dropMessages(boolean dropsCuts) {
    String nodeId = fixture.cluster.chooseScorer();
    simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, endpoint, _) ->
                dropsCuts
                    ? senderId.equals(nodeId) && endpoint.name().equals("join.scan")
                    : receiverId.equals(nodeId) && endpoint.equals(AggregateProtocol.COUNT));
  }

  private long drawCurrentTime() {
    return probeTime - random.nextLong(30 * MINUTE_MILLIS);
  }

  private String drawCard() {
    return random.nextInt(3) > 0 ? "large" : CARDS.get(random.nextInt(1, CARDS.size()));
  }

  private float drawAmount() {
    return random.nextInt(1000);
  }

  private void sendRequest(ScoreRequest request) {
    calls.add(scoreRequest(request));
  }

  private CompletableFuture<?> scoreRequest(ScoreRequest request) {
    return fixture.cluster.score(fixture.cluster.chooseScorer(), request, TIMEOUT_MILLIS);
  }

  private void eraseIds(List<String> ids) {
    erasedIds.addAll(ids);
    ErasureProtocol.Status status =
        callController(ErasureProtocol.START, new ErasureProtocol.Selection(null, ids));
    for (int count = 0; count < 600 && status.state() == ErasureProtocol.State.RUNNING; count++) {
      simulator.runForMillis(100);
      status =
          callController(ErasureProtocol.GET_STATUS, new ErasureProtocol.JobId(status.jobId()));
    }
    assertThat(status.state()).isEqualTo(ErasureProtocol.State.DONE);
  }

  private <Q, R> R callController(Endpoint<Q, R> endpoint, Q request) {
    return fixture.cluster.callUntilAvailable(
        scorer ->
            scorer
                .services()
                .state()
                .callController(endpoint, request, TIMEOUT_MILLIS, scorer.loop()));
  }

  /** With {@code checksLaggingCopy}, it first probes while a copy may still lack the last cuts. */
  private void checkCopies(boolean checksLaggingCopy) {
    calls.forEach(call -> simulator.await(call, TIMEOUT_MILLIS));
    calls.clear();
    if (checksLaggingCopy) {
      long cut = fixture.cluster.flush().number();
      for (int count = 0; readAppliedCut() < cut; count++) {
        assertThat(count).as("the polls for cut %d", cut).isLessThan(600);
        simulator.runForMillis(100);
      }
      probeCopies();
    }
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    fixture.waitUntilReplicated();
    fixture.applyCuts();
    probeCopies();
  }

  private long readAppliedCut() {
    NodeServices services = fixture.cluster.getScorer(fixture.cluster.chooseScorer()).services();
    return simulator.await(services.aggregates().readAppliedCut(), TIMEOUT_MILLIS);
  }

  /** Each scorer reads its own copy. The witness omits a key that has had no recent request. */
  private void probeCopies() {
    for (String nodeId : fixture.cluster.getScorerIds()) {
      for (String card : CARDS) {
        ScoreRequest probe =
            createRequest("probe-" + card, probeTime, "m", card, 0, probeAttempt++);
        simulator.await(fixture.cluster.score(nodeId, probe, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
      }
      simulator.runForMillis(300);
    }
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
    fixture.cluster.flush();
    List<Prediction> predictions = listPredictions();
    for (String card : CARDS) {
      assertThat(fixture.readAggregates("probe-" + card).reversed().subList(0, 3))
          .as("the values of %s", card)
          .containsOnly(computeExpectedValues(predictions, card));
    }
  }

  private Map<String, Double> computeExpectedValues(List<Prediction> predictions, String card) {
    List<Prediction> window =
        predictions.stream()
            .filter(item -> item.card.equals(card) && item.eventTime > probeTime - HOUR_MILLIS)
            .toList();
    long recentCount =
        window.stream().filter(item -> item.eventTime > probeTime - 10 * MINUTE_MILLIS).count();
    return Map.of(
        "count",
        (double) window.size(),
        "sum",
        window.stream().mapToDouble(Prediction::amount).sum(),
        "recent_count",
        (double) recentCount);
  }

  /** Applies rule 3 to each id's records, which the join returns in the order of the log. */
  private List<Prediction> listPredictions() {
    List<Prediction> predictions = new ArrayList<>();
    for (String requestId : requestIds) {
      if (!erasedIds.contains(requestId)) {
        List<Prediction> uses = new ArrayList<>();
        fixture
            .cluster
            .callUntilAvailable(
                scorer -> scorer.reads().readHistory(requestId, JoinReader.MAX_HISTORY_BYTES))
            .records()
            .forEach(
                encoded ->
                    addRecord(uses, new PredictionRecord(fixture.getSchema()).decode(encoded)));
        predictions.addAll(uses);
      }
    }
    return predictions;
  }

  private static void addRecord(List<Prediction> uses, PredictionRecord record) {
    int index = 0;
    while (index < uses.size()
        && Math.abs(uses.get(index).eventTime - record.eventTime) > 8 * HOUR_MILLIS) {
      index++;
    }
    long eventTime = index < uses.size() ? uses.get(index).eventTime : record.eventTime;
    var carried =
        new Prediction(eventTime, record.attempt, record.getString(1), record.getNumber(0));
    if (index == uses.size()) {
      uses.add(carried);
    } else if (record.attempt > uses.get(index).attempt) {
      uses.set(index, carried);
    }
  }
}
