package labeljoin.simulation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.core.runtime.PlantedBug;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.node.NodeServices;
import labeljoin.testkit.Simulator;
import labeljoin.testkit.TestClusters;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.Auditor;
import org.jspecify.annotations.Nullable;

/**
 * One seeded run of a whole cluster: traffic and faults, then healing, a demand for progress, and
 * an audit. A failure is an {@link AssertionError} that names the invariant: one of the auditor's
 * checks, or
 *
 * <ul>
 *   <li>MONOTONIC_READS: the newest joined cut never goes back;
 *   <li>MONOTONIC_PROGRESS: nor do the joined and checkpointed cuts that a node is told;
 *   <li>PROGRESS: after healing every scorer scores, every copy is restored, and training passes
 *       the faults' last cut;
 *   <li>REPRODUCIBLE_MODEL: training the newest version again gives the same bytes.
 * </ul>
 */
public final class Simulation {
  private static final long FAULT_MILLIS = 20_000;
  private static final long RECOVERY_TIMEOUT_MILLIS = 60_000;
  private static final int[] NODE_COUNTS = {3, 3, 3, 3, 3, 4, 6, 9, 12};

  /** An hour lasts a second. */
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 3600}
      features: [{name: amount, type: float32}, {name: country, type: string}]
      label_sources: [{name: customer, partitions: 2}, {name: issuer, partitions: 1, min_delay: 2h}]
      windows: [1h, 3h, 8h]
      retention: 20d
      dedupe_window: 4h
      training: {interval: 90m, completeness_threshold: 0.9}
      """;

  private final long seed;
  private final Simulator simulator;
  private final List<Fault> faults;

  /** Whether the retention is so short that data expires during the run. */
  private final boolean expires;

  private final Consumer<String> trace;

  /** Chooses the cluster's size and the faults from {@code seed}. */
  public Simulation(long seed, Consumer<String> trace) {
    this(seed, chooseFaults(new SplittableRandom(~seed)), trace);
  }

  public Simulation(long seed, List<Fault> faults, Consumer<String> trace) {
    this.seed = seed;
    this.faults = faults;
    expires = seed % 5 == 4;
    simulator =
        new Simulator(
            seed,
            TestClusters.createSpec(
                NODE_COUNTS[Math.floorMod(seed, NODE_COUNTS.length)],
                ConfigParser.parse(expires ? CONFIG_YAML.replace("20d", "20h") : CONFIG_YAML)));
    this.trace = message -> trace.accept(simulator.getNowMillis() + " ms: " + message);
  }

  private static List<Fault> chooseFaults(SplittableRandom random) {
    double share = random.nextDouble(0.7);
    return Stream.of(Fault.values()).filter(fault -> random.nextDouble() < share).toList();
  }

  /** Runs with {@code bug} planted if it is not null, and returns the first line of its failure. */
  public Optional<String> findFailure(@Nullable PlantedBug bug) {
    if (bug != null) {
      simulator.plantBug(bug);
    }
    try {
      run();
      return Optional.empty();
    } catch (RuntimeException | AssertionError e) {
      return Optional.of("seed " + seed + ": " + e.toString().lines().findFirst().orElse(""));
    }
  }

  public Simulator getSimulator() {
    return simulator;
  }

  public void run() {
    trace.accept(simulator.getMachines().size() + " nodes, faults " + faults);
    SimulatedCluster cluster = new SimulatedCluster(simulator);
    SimulatedClients clients = new SimulatedClients(cluster);
    FaultInjector injector = new FaultInjector(cluster, faults, trace);
    simulator.runForMillis(FAULT_MILLIS);
    trace.accept("healing");
    injector.heal();
    simulator.waitUntil(
        "PROGRESS: the drained nodes are removed",
        injector::areRemovalsDone,
        RECOVERY_TIMEOUT_MILLIS);
    checkProgress(cluster, clients);
    clients.stop();
    trace.accept("auditing");
    audit(cluster, clients);
    if (!expires) {
      checkReproducibility(cluster);
    }
  }

  private void checkProgress(SimulatedCluster cluster, SimulatedClients clients) {
    cluster.waitForStatus(
        "PROGRESS: every copy is restored",
        status -> status.health().underReplicatedCount() == 0,
        RECOVERY_TIMEOUT_MILLIS);
    long cut = cluster.flush().number();
    clients.stopPayments();
    for (String nodeId : cluster.getScorerIds()) {
      simulator.waitUntil(
          "PROGRESS: scorer " + nodeId + " is ready",
          cluster.getScorer(nodeId).scoring()::isReady,
          RECOVERY_TIMEOUT_MILLIS);
      ScoreRequest request =
          new ScoreRequest("final-" + nodeId, simulator.getEventTime(), "m0", Map.of(), 0);
      var call = clients.getHistory().beginScore(request);
      call.acknowledge(
          simulator.await(
              cluster.score(nodeId, request, RECOVERY_TIMEOUT_MILLIS),
              RECOVERY_TIMEOUT_MILLIS + 1));
    }
    cluster.waitForStatus(
        "PROGRESS: training passes cut " + cut,
        status -> status.training().trainedCut() >= cut && status.modelVersion() > 0,
        RECOVERY_TIMEOUT_MILLIS);
  }

  private void audit(SimulatedCluster cluster, SimulatedClients clients) {
    long toleranceMillis =
        10 + (faults.contains(Fault.CLOCK_STEP) ? ClusterClock.MAX_SKEW_MILLIS : 0);
    AuditOptions options =
        new AuditOptions(
            simulator.getCluster().config().clockSpeed(),
            toleranceMillis,
            /* allowsStaleVersions= */ !faults.isEmpty(),
            /* allowsOtherClients= */ false,
            /* checksCompleteness= */ false);
    AuditReport report =
        Auditor.audit(
            cluster.getTypes().toPipeline(),
            clients.getHistory(),
            new SimulatedReader(cluster),
            options);
    trace.accept(report.toString());
    if (!report.isPassed()) {
      throw new AssertionError(report.getFailedChecks() + "\n" + report);
    }
  }

  private static void checkReproducibility(SimulatedCluster cluster) {
    int version = cluster.readStatus().modelVersion();
    ModelAdmin.Reproduction reproduction =
        cluster.callUntilAvailable(
            scorer -> {
              NodeServices services = scorer.services();
              return new ModelAdmin(
                      services.context(),
                      services.state(),
                      services.cuts(),
                      services.join(),
                      services.archive())
                  .reproduce(version);
            });
    if (!reproduction.expectedSha256().equals(reproduction.actualSha256())) {
      throw new AssertionError("REPRODUCIBLE_MODEL: " + reproduction);
    }
  }
}
