package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.config.Times;
import labeljoin.core.format.Codec;
import labeljoin.core.format.Envelope;
import labeljoin.core.record.Alias;
import labeljoin.core.record.LabelValue;
import labeljoin.node.api.LabelService;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.ScoreRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Records and aliases that reach the join long after their labels or their scoring. A day lasts 10
 * s of wall time.
 */
class DelayedJoinTest {
  private static final long TIMEOUT_MILLIS = 60_000;
  private static final long HOUR = 3_600_000;
  private static final long DAY = 24 * HOUR;
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 8640}
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer}]
      windows: [1d]
      retention: RETENTION
      """;

  private Simulator simulator;
  private SimulatedCluster cluster;

  /** The longer outage also outlasts the listing of unmatched labels. */
  @ParameterizedTest
  @ValueSource(longs = {15_000, 70_000})
  void aBackfillGetsTheLabelsThatWereHeldWhenItWasScored(long outageMillis) {
    startCluster(4, ProtocolVersions.RELEASE_0_4_1);
    long eventTime = simulator.getEventTime() - 3 * DAY;
    sendFraud("later-label", eventTime + HOUR, false);
    sendFraud("earlier-label", eventTime - 6 * HOUR, false);
    sendFraud("unmatched", eventTime - 30 * HOUR, false);
    cluster.flush();
    setCoordinatorsPaused(true);
    List<String> requestIds = List.of("later-label", "earlier-label", "unmatched");
    requestIds.forEach(requestId -> scorePayment(requestId, eventTime, 0));
    simulator.runForMillis(outageMillis);
    setCoordinatorsPaused(false);

    assertThat(readExamples(example -> example.outcome().label()))
        .isEqualTo(Map.of("later-label", 1, "earlier-label", 1, "unmatched", 0));
  }

  @ParameterizedTest
  @ValueSource(longs = {45_000, 120_000})
  void aLateAliasLabelsAPaymentWhoseExpiryItsWatermarkPostpones(long delayMillis) {
    startCluster(4, ProtocolVersions.RELEASE_0_4_1);
    long eventTime = simulator.getEventTime();
    sendAliases(List.of(), eventTime - HOUR);
    scorePayment("pay", eventTime, 0);
    sendFraud("charge", eventTime, true);
    simulator.runForMillis(delayMillis);
    assertThat(readExamples(example -> example.outcome().label())).isEmpty();
    sendAliases(List.of(new Alias("charge", "pay")), simulator.getEventTime());

    assertThat(readExamples(example -> example.outcome().label())).isEqualTo(Map.of("pay", 1));
  }

  /** Each label precedes its payment, and has passed the retention when the last alias arrives. */
  @Test
  void anAliasResolvesOnlyALabelThatWasHeldWhenItsPaymentWasScored() {
    startCluster(10, ProtocolVersions.RELEASE_0_4_1);
    long labelTime = simulator.getEventTime() - 9 * DAY - 18 * HOUR;
    long eventTime = labelTime + 44 * HOUR;
    List.of("in-time", "alias-first", "alias-last")
        .forEach(name -> sendFraud(name, labelTime, true));
    scorePayment("in-time", eventTime, 0);
    simulator.runForMillis(11_000);
    sendAliases(List.of(new Alias("alias-first", "alias-first")), Times.NONE);
    cluster.flush();
    scorePayment("alias-first", eventTime, 0);
    scorePayment("alias-last", eventTime, 0);
    cluster.flush();
    sendAliases(
        List.of(new Alias("alias-last", "alias-last"), new Alias("in-time", "in-time")),
        Times.NONE);

    assertThat(readExamples(example -> example.outcome().label()))
        .isEqualTo(Map.of("in-time", 1, "alias-first", 0, "alias-last", 0));
  }

  @Test
  void anAttemptIsLateByTheTimeAtWhichAnOutageScoredItsFirstRecord() {
    startCluster(100, ProtocolVersions.RELEASE_0_4_1);
    setCoordinatorsPaused(true);
    long eventTime = simulator.getEventTime();
    scorePayment("late", eventTime, 0);
    scorePayment("late-in-outage", eventTime, 0);
    simulator.runForMillis(610_000);
    scorePayment("late-in-outage", eventTime, 1);
    scorePayment("prompt", eventTime, 0);
    setCoordinatorsPaused(false);
    cluster.flush();
    scorePayment("late", eventTime, 1);
    scorePayment("prompt", eventTime, 1);

    assertThat(readExamples(example -> example.record().request().attempt()))
        .isEqualTo(Map.of("late", 0, "late-in-outage", 0, "prompt", 1));
  }

  @Test
  void anAttemptOnAnotherScorerIsLateInAnyOrderOfTheStreams() {
    startCluster(100, ProtocolVersions.RELEASE_0_4_1);
    setCoordinatorsPaused(true);
    long eventTime = simulator.getEventTime();
    Map<String, Integer> expected = new TreeMap<>();
    for (int attempt = 0; attempt < 3; attempt++) {
      simulator.runForMillis(attempt == 2 ? 630_000 : 0);
      for (int route = 0; route < 27; route++) {
        String scorerId = cluster.getScorerIds().get(route / Math.powExact(3, attempt) % 3);
        boolean hasRetry = route % 2 == 0;
        if (attempt != 1 || hasRetry) {
          scorePayment(scorerId, "pay-" + route, eventTime, attempt);
        }
        expected.put("pay-" + route, hasRetry ? 1 : 0);
      }
    }
    setCoordinatorsPaused(false);

    assertThat(readExamples(example -> example.record().request().attempt())).isEqualTo(expected);
  }

  @Test
  void aBackfillThatNoCutCoversOutlastsAShorterRetention() {
    assertBackfillOutlastsAShorterRetention(/* isCovered= */ false);
  }

  @Test
  @ExpectedToFail(
      value = "core4-4: a scorer that has missed a shorter retention accepts what has expired",
      withExceptions = AssertionError.class)
  void aScorerThatCannotCallTheControllerAcceptsNoExpiredBackfill() {
    assertBackfillOutlastsAShorterRetention(/* isCovered= */ true);
  }

  /**
   * No scorer but the first learns of the change. With {@code isCovered}, the others take calls.
   */
  private void assertBackfillOutlastsAShorterRetention(boolean isCovered) {
    startCluster(100, ProtocolVersions.RELEASE_0_4_1);
    simulator.runForMillis(20_000);
    long afterCut = cluster.flush().number();
    List<String> separatedIds = cluster.getScorerIds().subList(1, 3);
    for (SimulatedMachine other : simulator.getMachines()) {
      for (String nodeId :
          separatedIds.contains(other.getId()) ? List.<String>of() : separatedIds) {
        simulator.getNetwork().blockCalls(nodeId, other.getId());
        if (!isCovered) {
          simulator.getNetwork().blockCalls(other.getId(), nodeId);
        }
      }
    }
    cluster.setAvoidedMachines(separatedIds.stream().map(simulator::getMachine).toList());
    simulator.runForMillis(2000);
    cluster.callUntilAvailable(
        scorer -> scorer.admin().setRetention(10 * DAY).thenApply(_ -> true));
    simulator.runForMillis(5000);
    var request =
        new ScoreRequest("backfill", simulator.getEventTime() - 50 * DAY, "m", Map.of(), 0);
    simulator.await(
        cluster.score(separatedIds.getFirst(), request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
    simulator.getNetwork().heal();

    SimulatedReader reader = new SimulatedReader(cluster);
    List<Example> changes = new ArrayList<>();
    reader.readExampleChanges(afterCut, reader.flush(), changes::add);
    assertThat(changes).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {ProtocolVersions.RELEASE_0_4, ProtocolVersions.RELEASE_0_4_1})
  void scoredTimesAreShuffledOnlyAfterTheUpgrade(int protocolVersion) {
    startCluster(4, protocolVersion);
    List<Boolean> flags = new ArrayList<>();
    simulator
        .getNetwork()
        .setFilter(
            (_, _, endpoint, request) -> {
              if (endpoint.name().equals("join.shuffle")) {
                flags.add(
                    new String(Codec.encode(request), StandardCharsets.ISO_8859_1)
                        .contains("includesScoredTimes"));
              }
              return false;
            });
    scorePayment("pay", simulator.getEventTime(), 0);
    cluster.flush();

    assertThat(flags).containsOnly(protocolVersion == ProtocolVersions.RELEASE_0_4_1);
  }

  private void startCluster(int retentionDays, int protocolVersion) {
    simulator =
        new Simulator(
            1,
            TestClusters.createSpec(
                9, ConfigParser.parse(CONFIG_YAML.replace("RETENTION", retentionDays + "d"))));
    simulator
        .getMetadata()
        .putEntry("control.protocol-version", new Envelope("LJPV", 1).encode(protocolVersion));
    cluster = new SimulatedCluster(simulator);
    cluster.flush();
    sendHeartbeat();
  }

  private void setCoordinatorsPaused(boolean isPaused) {
    for (NodeSpec node : simulator.getCluster().getInitialNodes(Role.COORDINATOR)) {
      simulator.getMachine(node.id()).setPaused(isPaused);
    }
  }

  /** One scorer logs all records, so that a cut has them in their order. */
  private void scorePayment(String requestId, long eventTime, int attempt) {
    scorePayment(cluster.getScorerIds().getFirst(), requestId, eventTime, attempt);
  }

  private void scorePayment(String scorerId, String requestId, long eventTime, int attempt) {
    var request = new ScoreRequest(requestId, eventTime, "m", Map.of(), attempt);
    simulator.await(cluster.score(scorerId, request, TIMEOUT_MILLIS), TIMEOUT_MILLIS);
  }

  private void sendFraud(String name, long labelTime, boolean isAlias) {
    sendLabels(
        List.of(
            new LabelService.Label(
                name, labelTime, LabelValue.FRAUD, 0, isAlias, null, null, false)),
        Times.NONE);
  }

  private void sendHeartbeat() {
    sendLabels(List.of(), simulator.getEventTime());
  }

  private void sendLabels(List<LabelService.Label> labels, long watermark) {
    cluster.callUntilAvailable(
        scorer -> scorer.labels().append(new LabelService.Batch("issuer", 0, labels, watermark)));
  }

  private void sendAliases(List<Alias> aliases, long watermark) {
    cluster.callUntilAvailable(
        scorer -> scorer.labels().appendAliases(new LabelService.AliasBatch(aliases, watermark)));
  }

  private Map<String, Integer> readExamples(ToIntFunction<Example> getValue) {
    sendHeartbeat();
    SimulatedReader reader = new SimulatedReader(cluster);
    Map<String, Integer> valuesById = new TreeMap<>();
    reader.readExampleChanges(
        0,
        reader.flush(),
        example ->
            valuesById.put(example.record().request().requestId(), getValue.applyAsInt(example)));
    return valuesById;
  }
}
