package labeljoin.simulation.aggregates;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import labeljoin.aggregates.placement.Placement;
import labeljoin.core.cluster.AggregateStatus;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.core.join.JoinReader;
import labeljoin.core.record.PredictionRecord;
import labeljoin.core.record.Schema;
import labeljoin.simulation.SimulatedCluster;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ScoreRequest;

/** A simulated cluster with aggregates of every function. An hour lasts 10 s. */
final class AggregateCluster {
  static final long HOUR_MILLIS = 3_600_000;
  static final int SPEED = 360;
  static final long TIMEOUT_MILLIS = 60_000;

  static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 360}
      features: [{name: amount, type: float32}, {name: card, type: string, log_only: true}]
      aggregates:
        - {name: card_count, key: card, function: count, window: 4h}
        - {name: card_sum, key: card, function: sum, feature: amount, window: 1h}
        - {name: card_mean, key: card, function: mean, feature: amount, window: 4h}
        - {name: card_max, key: card, function: max, feature: amount, window: 4h}
        - {name: card_ratio, key: card, function: ratio_to_mean, feature: amount, window: 4h}
        - {name: card_merchants, key: card, function: distinct_count, feature: merchant_id, window: 4h}
        - {name: card_frauds, key: card, function: fraud_count, window: 4h}
        - {name: merchant_count, key: merchant_id, function: count, window: 4h}
        - {name: merchant_cards, key: merchant_id, function: distinct_count, feature: card, window: 1h}
      label_sources: [{name: customer}, {name: issuer}]
      windows: [1h]
      retention: 30d
      dedupe_window: 4h
      training: {interval: 1d}
      """;

  final Simulator simulator;
  final SimulatedCluster cluster;

  AggregateCluster(long seed, int nodeCount) {
    this(seed, nodeCount, CONFIG_YAML);
  }

  AggregateCluster(long seed, int nodeCount, String configYaml) {
    simulator =
        new Simulator(seed, TestClusters.createSpec(nodeCount, ConfigParser.parse(configYaml)));
    cluster = new SimulatedCluster(simulator);
    waitUntilReplicated();
  }

  void waitUntilReplicated() {
    simulator.runForMillis(2000);
    cluster.waitForStatus(
        "every copy is in sync",
        status -> status.health().underReplicatedCount() == 0,
        TIMEOUT_MILLIS);
  }

  /** Returns once the copies have applied all that was acknowledged. */
  void applyCuts() {
    cluster.flush();
    simulator.runForMillis(1500);
  }

  /** Gives one of {@code scorers} a fault. The caller heals those of the network. */
  void injectFault(List<SimulatedMachine> scorers) {
    SplittableRandom random = simulator.getRandom();
    SimulatedMachine machine = scorers.get(random.nextInt(scorers.size()));
    long durationMillis = random.nextLong(6000);
    String otherId = scorers.get(random.nextInt(scorers.size())).getId();
    switch (random.nextInt(6)) {
      case 0 -> {
        machine.kill();
        simulator.scheduleMillis(durationMillis, () -> cluster.start(machine.getId()));
      }
      case 1 -> {
        machine.kill();
        machine.getDisk().wipe("aggregates/");
        simulator.scheduleMillis(durationMillis, () -> cluster.start(machine.getId()));
      }
      case 2 -> {
        machine.setPaused(true);
        simulator.scheduleMillis(durationMillis, () -> machine.setPaused(false));
      }
      case 3 -> simulator.getNetwork().block(machine.getId(), otherId);
      case 4 -> simulator.getNetwork().blockCalls(machine.getId(), otherId);
      default -> simulator.getNetwork().setFaults(0.1, 0.1, 0.1, 20);
    }
  }

  SimulatedMachine addScorer(String nodeId, String zone) {
    int port = 9000 + 10 * simulator.getMachines().size();
    SimulatedMachine machine =
        simulator.addMachine(new NodeSpec(nodeId, zone, List.of(Role.SCORER), "127.0.0.1", port));
    cluster.start(nodeId);
    simulator.runForMillis(1000);
    return machine;
  }

  void drainScorer(String nodeId) {
    cluster.callUntilAvailable(scorer -> scorer.admin().drainNode(nodeId).thenApply(_ -> true));
  }

  void removeScorer(String nodeId) {
    drainScorer(nodeId);
    cluster.waitForStatus(
        "the drain has started",
        status -> status.health().requiredNodeIds().contains(nodeId),
        TIMEOUT_MILLIS);
    simulator.runForMillis(3000);
    cluster.waitForStatus(
        "the drain has ended",
        status -> !status.health().requiredNodeIds().contains(nodeId),
        TIMEOUT_MILLIS);
    cluster.callUntilAvailable(scorer -> scorer.admin().removeNode(nodeId).thenApply(_ -> true));
    cluster.removeMachine(nodeId);
  }

  void waitForPlacement(Predicate<Placement> condition) {
    simulator.waitUntil(
        "a scorer has the expected placement",
        () -> listPlacements().stream().anyMatch(condition),
        TIMEOUT_MILLIS);
  }

  private List<Placement> listPlacements() {
    return cluster.getScorerIds().stream()
        .map(nodeId -> cluster.getScorer(nodeId).services().state().get(Placement.STATE_KEY))
        .filter(Objects::nonNull)
        .toList();
  }

  Schema getSchema() {
    return cluster.getScorer(cluster.getScorerIds().getFirst()).services().state().getSchema();
  }

  AggregateStatus getAggregateStatus() {
    return cluster
        .getScorer(cluster.chooseScorer())
        .services()
        .state()
        .get(AggregateStatus.STATE_KEY);
  }

  static ScoreRequest createRequest(
      String requestId, long eventTime, String merchantId, String card, float amount, int attempt) {
    return new ScoreRequest(
        requestId, eventTime, merchantId, Map.of("amount", amount, "card", card), attempt);
  }

  /** Returns the aggregates that each joined record of the id has, by name. */
  List<Map<String, Double>> readAggregates(String requestId) {
    return cluster
        .callUntilAvailable(
            scorer -> scorer.reads().readHistory(requestId, JoinReader.MAX_HISTORY_BYTES))
        .records()
        .stream()
        .map(encoded -> listAggregates(new PredictionRecord(getSchema()).decode(encoded)))
        .toList();
  }

  private Map<String, Double> listAggregates(PredictionRecord record) {
    Map<String, Double> values = new HashMap<>();
    for (int index = 0; index < record.getFeatureCount(); index++) {
      Schema.Feature feature = getSchema().features().get(index);
      if (feature.aggregate() != null && record.isPresent(index)) {
        values.put(feature.name(), record.getNumber(index));
      }
    }
    return values;
  }
}
