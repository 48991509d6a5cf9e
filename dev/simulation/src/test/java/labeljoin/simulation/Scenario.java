package labeljoin.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.config.NodeSpec;
import labeljoin.core.config.Role;
import labeljoin.learning.serving.ServingProtocol;
import labeljoin.testkit.SimulatedMachine;
import labeljoin.testkit.SimulatedProcess;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.Auditor;

/** A simulated cluster under random traffic, which has published a model. */
final class Scenario {
  static final long TIMEOUT_MILLIS = 120_000;
  private static final long MAX_LATENCY_MILLIS = 25;

  /** An hour lasts a second. */
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 3600}
      features: [{name: amount, type: float32}, {name: country, type: string}]
      label_sources: [{name: customer, partitions: 2}]
      windows: [1h, 3h]
      retention: 400d
      dedupe_window: 4h
      training: {interval: 2h, completeness_threshold: 0.9}
      """;

  /** The longest times without a new joined cut, and without a new model version. */
  record Gaps(long cutMillis, long modelMillis) {}

  final Simulator simulator;
  final SimulatedCluster cluster;
  final SimulatedClients clients;
  private int probeCount;

  Scenario(long seed, int nodeCount) {
    this(seed, nodeCount, "400d");
  }

  Scenario(long seed, int nodeCount, String retention) {
    this(seed, nodeCount, retention, "");
  }

  Scenario(long seed, int nodeCount, String retention, String extraYaml) {
    simulator =
        new Simulator(
            seed,
            TestClusters.createSpec(
                nodeCount, ConfigParser.parse(CONFIG_YAML.replace("400d", retention) + extraYaml)));
    cluster = new SimulatedCluster(simulator);
    clients = new SimulatedClients(cluster);
    waitForNewModel();
  }

  /** Returns the controller, the active trainer, or the first scorer or joiner. */
  SimulatedMachine findMachine(String duty) {
    return switch (duty) {
      case "controller" -> listMachines(this::isController).getFirst();
      case "trainer" -> simulator.getMachine(cluster.readStatus().training().trainerNodeId());
      default ->
          listMachines(node -> node.hasRole(Role.valueOf(duty.toUpperCase(Locale.ROOT))))
              .getFirst();
    };
  }

  List<SimulatedMachine> listMachines(Predicate<NodeSpec> filter) {
    return simulator.getMachines().stream()
        .filter(machine -> filter.test(machine.getSpec()))
        .toList();
  }

  /** Blocks both directions between {@code nodeIds} and all other nodes. */
  void partitionNodes(List<String> nodeIds) {
    for (SimulatedMachine other : listMachines(node -> !nodeIds.contains(node.id()))) {
      for (String nodeId : nodeIds) {
        simulator.getNetwork().block(nodeId, other.getId());
        simulator.getNetwork().block(other.getId(), nodeId);
      }
    }
  }

  /** Runs the cluster for {@code durationMillis}. */
  Gaps measureGaps(long durationMillis) {
    ProgressMonitor monitor = new ProgressMonitor(cluster);
    simulator.runForMillis(durationMillis);
    return new Gaps(monitor.getLongestCutGapMillis(), monitor.getLongestModelGapMillis());
  }

  /** Fails unless the reply arrives within {@link #MAX_LATENCY_MILLIS}. */
  ScoreReply probeScorer(String nodeId) {
    ScoreRequest request =
        new ScoreRequest("probe-" + probeCount++, simulator.getEventTime(), "m0", Map.of(), 0);
    var call = clients.getHistory().beginScore(request);
    ScoreReply reply =
        simulator.await(cluster.score(nodeId, request, MAX_LATENCY_MILLIS), TIMEOUT_MILLIS);
    call.acknowledge(reply);
    return reply;
  }

  void waitForNewModel() {
    long cut = cluster.flush().number();
    int version = cluster.readStatus().modelVersion();
    cluster.waitForStatus(
        "a model is trained past cut " + cut,
        status -> status.training().trainedCut() >= cut && status.modelVersion() > version,
        TIMEOUT_MILLIS);
  }

  /**
   * Returns when the controller announces a version, before any message with it is sent. It then
   * repeats the poll that told the scorers of the commit.
   */
  void waitForAnnouncement() {
    Set<List<Object>> sentPolls = new HashSet<>();
    AtomicBoolean isAnnounced = new AtomicBoolean();
    SimulatedMachine controller = findMachine("controller");
    simulator
        .getNetwork()
        .setFilter(
            (senderId, receiverId, _, request) -> {
              if (senderId.equals(controller.getId())
                  && request instanceof ServingProtocol.Poll poll
                  && poll.committed()
                  && !sentPolls.add(List.of(receiverId, poll))) {
                isAnnounced.set(true);
              }
              return false;
            });
    simulator.waitUntil("a version is announced", isAnnounced::get, TIMEOUT_MILLIS);
    simulator.getNetwork().setFilter((_, _, _, _) -> false);
  }

  void waitUntilReplicated() {
    cluster.waitForStatus(
        "every copy is restored",
        status -> status.health().underReplicatedCount() == 0,
        TIMEOUT_MILLIS);
  }

  void assertAuditPasses() {
    assertAuditPasses(10, false);
  }

  /** Waits for a new model, stops the clients, and audits their history. */
  void assertAuditPasses(long clockToleranceMillis, boolean allowsStaleVersions) {
    waitForNewModel();
    clients.stop();
    AuditReport report =
        Auditor.audit(
            cluster.getTypes().toPipeline(),
            clients.getHistory(),
            new SimulatedReader(cluster),
            new AuditOptions(
                simulator.getCluster().config().clockSpeed(),
                clockToleranceMillis,
                allowsStaleVersions,
                /* allowsOtherClients= */ false,
                /* checksCompleteness= */ false));
    assertThat(report.isPassed()).as("%s", report).isTrue();
  }

  boolean isController(NodeSpec node) {
    SimulatedProcess process = simulator.getMachine(node.id()).getProcess();
    return node.hasRole(Role.COORDINATOR)
        && process != null
        && process.getMetrics().getValue("controller_epoch") > 0;
  }
}
