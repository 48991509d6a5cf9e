package labeljoin.simulation;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.Stream;
import labeljoin.core.ErrorCode;
import labeljoin.core.ServiceException;
import labeljoin.core.config.ConfigParser;
import labeljoin.core.runtime.ClusterClock;
import labeljoin.learning.trainer.ModelAdmin;
import labeljoin.learning.trainer.Reproduction;
import labeljoin.node.NodeServices;
import labeljoin.testkit.SimulatedBucket;
import labeljoin.testkit.SimulatedMachine;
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
 *   <li>PROGRESS_UNDER_FAULT: while a permanent fault lasts, the other scorers score, training
 *       passes a flush, and from then on a cut is joined at least every 15 s. Machines that have
 *       rebooted get {@code nodes confirm} first, here alone;
 *   <li>VALID_INPUT: no valid payment, label or watermark is refused for good;
 *   <li>ALIAS_CONFLICTS: exactly the aliases that were sent later with another id are reported;
 *   <li>CONFIGURATION: each change takes effect once, during its command;
 *   <li>ERASURE: once a job is done, no read and no aggregate has its ids, and others remain;
 *   <li>REPRODUCIBLE_MODEL: training the newest version again gives the same bytes.
 * </ul>
 */
public final class Simulation {
  private static final long FAULT_MILLIS = 20_000;
  private static final long RECOVERY_TIMEOUT_MILLIS = 60_000;

  /** The faults may leave no aggregate to audit, so payments go on for this long afterwards. */
  private static final long HEALED_TRAFFIC_MILLIS = 3000;

  private static final int[] NODE_COUNTS = {
    3, 3, 3, 3, 3, 4, 6, 9, 12, 3, 3, 3, 3, 3, 4, 6, 9, 24, 3, 3, 3, 3, 3, 4, 6, 9, 12, 3, 3, 3, 3,
    3, 4, 6, 9, 30, 3
  };

  /** Each this many seeds have one with a {@link PermanentFault}. */
  private static final int PERMANENT_FAULT_PERIOD = 3;

  /** Seeds from this one on have cold storage, in a bucket that fails. */
  public static final long FIRST_COLD_SEED = 1_000_000;

  /**
   * Seeds from this one on also have labels that name aliases, and every other one has cold
   * storage.
   */
  public static final long FIRST_ALIAS_SEED = 2_000_000;

  /** Seeds from this one on also have aggregates. */
  public static final long FIRST_AGGREGATE_SEED = 3_000_000;

  /** Seeds from this one on also add sources and windows, and change the retention. */
  public static final long FIRST_CONFIG_SEED = 4_000_000;

  /** Seeds from this one on also replace machines, unless they have a permanent fault. */
  public static final long FIRST_REPLACEMENT_SEED = 5_000_000;

  /** Seeds from this one on also erase cardholders, whose payments a second client sends. */
  public static final long FIRST_ERASURE_SEED = 6_000_000;

  /** Seeds from this one on have a {@link StalePartition} in place of the replaced machines. */
  public static final long FIRST_STALE_PARTITION_SEED = 7_000_000;

  private static final String AGGREGATES_YAML =
      """
      aggregates:
        - {name: merchant_count, key: merchant_id, function: count, window: 3h}
        - {name: merchant_ratio, key: merchant_id, function: ratio_to_mean, feature: amount, window: 1h}
        - {name: merchant_countries, key: merchant_id, function: distinct_count, feature: country, window: 1h}
        - {name: merchant_frauds, key: merchant_id, function: fraud_count, window: 8h}
        - {name: country_sum, key: country, function: sum, feature: amount, window: 2h}
        - {name: country_max, key: country, function: max, feature: amount, window: 8h}
      """;

  private static final String COLD_STORAGE_YAML =
      "cold_storage: {url: 's3://bucket', hot_period: 1h}";

  /** Longer than the metadata store can hold cuts that are not archived. */
  private static final long PERMANENT_FAULT_MILLIS = 45_000;

  private static final long MAX_CUT_GAP_MILLIS = 15_000;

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

  private final boolean hasPermanentFault;
  private final boolean hasBucket;
  private final Consumer<String> trace;

  /** Chooses the cluster's size and the faults from {@code seed}. */
  public Simulation(long seed, Consumer<String> trace) {
    this(
        seed, chooseFaults(new SplittableRandom(~seed)), seed % PERMANENT_FAULT_PERIOD == 2, trace);
  }

  /** Injects only {@code faults}, and no permanent one. */
  public Simulation(long seed, List<Fault> faults, Consumer<String> trace) {
    this(seed, faults, false, trace);
  }

  private Simulation(
      long seed, List<Fault> faults, boolean hasPermanentFault, Consumer<String> trace) {
    this.hasPermanentFault = hasPermanentFault;
    this.seed = seed;
    this.faults = faults;
    expires = seed % 5 == 4;
    hasBucket = seed >= FIRST_COLD_SEED && (seed < FIRST_ALIAS_SEED || seed % 2 == 1);
    String yaml =
        CONFIG_YAML
            + (seed >= FIRST_AGGREGATE_SEED ? AGGREGATES_YAML : "")
            + (hasBucket ? COLD_STORAGE_YAML : "");
    simulator =
        new Simulator(
            seed,
            TestClusters.createSpec(
                NODE_COUNTS[Math.floorMod(seed, NODE_COUNTS.length)],
                ConfigParser.parse(expires ? yaml.replace("20d", "20h") : yaml)));
    this.trace = message -> trace.accept(simulator.getNowMillis() + " ms: " + message);
  }

  private static List<Fault> chooseFaults(SplittableRandom random) {
    double share = random.nextDouble(0.7);
    return Stream.of(Fault.values()).filter(fault -> random.nextDouble() < share).toList();
  }

  /** Runs, and returns the first line of its failure. */
  public Optional<String> findFailure() {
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
    ConfigChanges configChanges =
        seed >= FIRST_CONFIG_SEED
            ? new ConfigChanges(cluster, simulator.getCluster().config().retentionMillis(), trace)
            : null;
    SimulatedClients clients = new SimulatedClients(cluster);
    if (configChanges != null) {
      configChanges.start(clients);
    }
    if (seed >= FIRST_ALIAS_SEED) {
      clients.enableAliases();
    }
    SimulatedErasures erasures = seed >= FIRST_ERASURE_SEED ? new SimulatedErasures(cluster) : null;
    FaultInjector injector = new FaultInjector(cluster, faults, trace);
    if (hasPermanentFault) {
      injector.schedulePermanentFault(simulator.getRandom().nextLong(FAULT_MILLIS));
    } else if (seed >= FIRST_STALE_PARTITION_SEED) {
      injector.startStalePartition();
    } else if (seed >= FIRST_REPLACEMENT_SEED) {
      injector.scheduleReplacements();
    }
    if (hasBucket) {
      scheduleBucketFaults();
    }
    simulator.runForMillis(FAULT_MILLIS);
    trace.accept("healing");
    injector.heal();
    simulator.getBucket().heal();
    PermanentFault permanentFault = injector.getPermanentFault();
    if (permanentFault != null) {
      checkProgressUnderFault(cluster, clients, permanentFault);
      trace.accept("ending the permanent fault");
      injector.endPermanentFault();
    }
    simulator.waitUntil(
        "PROGRESS: the removals and replacements are done",
        injector::areMembershipChangesDone,
        RECOVERY_TIMEOUT_MILLIS);
    if (configChanges != null) {
      simulator.waitUntil(
          "PROGRESS: the configuration is changed", configChanges::isDone, RECOVERY_TIMEOUT_MILLIS);
      configChanges.checkFinalConfig();
    }
    if (erasures != null) {
      simulator.waitUntil(
          "PROGRESS: the erasures are done", erasures::isDone, RECOVERY_TIMEOUT_MILLIS);
      clients.getHistory().recordErasure();
    }
    checkProgress(cluster, clients);
    clients.stop();
    trace.accept("auditing");
    if (erasures != null) {
      // This audit checks the second client's changes too, but it skips the aggregates.
      audit(cluster, clients, permanentFault, /* readsOtherClients= */ true);
    }
    audit(cluster, clients, permanentFault, /* readsOtherClients= */ false);
    clients.checkAliasConflicts();
    if (erasures != null) {
      erasures.checkFinalState(expires);
    }
    if (!expires) {
      checkReproducibility(cluster);
    }
  }

  private void scheduleBucketFaults() {
    SimulatedBucket bucket = simulator.getBucket();
    SplittableRandom random = simulator.getRandom();
    bucket.setFaultProbability(random.nextDouble(0.1));
    long outageStartMillis = random.nextLong(FAULT_MILLIS);
    simulator.scheduleMillis(outageStartMillis, () -> bucket.setAvailable(false));
    simulator.scheduleMillis(
        outageStartMillis + random.nextLong(FAULT_MILLIS / 2), () -> bucket.setAvailable(true));
  }

  private void checkProgressUnderFault(
      SimulatedCluster cluster, SimulatedClients clients, PermanentFault fault) {
    String invariant = "PROGRESS_UNDER_FAULT " + fault;
    long endMillis = simulator.getNowMillis() + PERMANENT_FAULT_MILLIS;
    cluster.setAvoidedMachines(fault.machines());
    if (fault.kind() != PermanentFault.Kind.CLOCK_ERROR) {
      confirmRebootedDisks(cluster, fault.machines().getFirst().getSpec().zone());
    }
    long cut;
    try {
      cut = cluster.flush().number();
    } catch (ServiceException e) {
      throw new AssertionError(
          invariant + ": no flush: " + e.getMessage() + "; " + cluster.readStatus().health(), e);
    }
    ProgressMonitor monitor = new ProgressMonitor(cluster);
    waitForTraining(cluster, invariant, cut);
    simulator.runForMillis(Math.max(0, endMillis - simulator.getNowMillis()));
    if (monitor.getLongestCutGapMillis() > MAX_CUT_GAP_MILLIS) {
      throw new AssertionError(
          invariant
              + ": no cut for "
              + monitor.getLongestCutGapMillis()
              + " ms; "
              + cluster.readStatus().health());
    }
    for (String nodeId : cluster.getScorerIds()) {
      if (cluster.getScorerIds().contains(nodeId)
          && fault.spares(simulator.getMachine(nodeId))
          && simulator.getMachine(nodeId).isRunning()) {
        checkScoring(cluster, clients, invariant, nodeId);
      }
    }
    cluster.setAvoidedMachines(List.of());
  }

  /**
   * Acts as the operator who knows that only the disks of {@code failedZone} may have gone back.
   */
  private void confirmRebootedDisks(SimulatedCluster cluster, String failedZone) {
    for (SimulatedMachine machine : List.copyOf(simulator.getMachines())) {
      if (machine.hasRebooted() && !machine.getSpec().zone().equals(failedZone)) {
        trace.accept("confirming the disks of " + machine.getId());
        try {
          cluster.confirmDisk(machine.getId());
        } catch (ServiceException refusal) {
          // An added node that has not joined yet is unknown, and nothing waits for its disks.
          if (refusal.getCode() != ErrorCode.NOT_FOUND) {
            throw refusal;
          }
        }
      }
    }
  }

  private void checkProgress(SimulatedCluster cluster, SimulatedClients clients) {
    cluster.waitForStatus(
        "PROGRESS: every copy is restored",
        status -> status.health().underReplicatedCount() == 0,
        RECOVERY_TIMEOUT_MILLIS);
    if (seed >= FIRST_AGGREGATE_SEED) {
      simulator.runForMillis(HEALED_TRAFFIC_MILLIS);
    }
    long cut = cluster.flush().number();
    clients.stopPayments();
    cluster.getScorerIds().forEach(nodeId -> checkScoring(cluster, clients, "PROGRESS", nodeId));
    waitForTraining(cluster, "PROGRESS", cut);
  }

  private void checkScoring(
      SimulatedCluster cluster, SimulatedClients clients, String invariant, String nodeId) {

    simulator.waitUntil(
        invariant + ": scorer " + nodeId + " is ready",
        cluster.getScorer(nodeId).scoring()::isReady,
        RECOVERY_TIMEOUT_MILLIS);
    ScoreRequest request =
        new ScoreRequest(
            "probe-" + nodeId + "-" + simulator.getNowMillis(),
            simulator.getEventTime(),
            "m0",
            Map.of(),
            0);
    var call = clients.getHistory().beginScore(request);
    call.acknowledge(
        simulator.await(
            cluster.score(nodeId, request, RECOVERY_TIMEOUT_MILLIS), RECOVERY_TIMEOUT_MILLIS + 1));
  }

  private static void waitForTraining(SimulatedCluster cluster, String invariant, long cut) {
    cluster.waitForStatus(
        invariant + ": training passes cut " + cut,
        status -> status.training().trainedCut() >= cut && status.modelVersion() > 0,
        RECOVERY_TIMEOUT_MILLIS);
  }

  private void audit(
      SimulatedCluster cluster,
      SimulatedClients clients,
      @Nullable PermanentFault permanentFault,
      boolean readsOtherClients) {
    boolean hasClockFault =
        (permanentFault != null && permanentFault.kind() == PermanentFault.Kind.CLOCK_ERROR)
            || faults.contains(Fault.CLOCK_STEP)
            || faults.contains(Fault.ZONE_CLOCK_ERROR);
    long toleranceMillis = 10 + (hasClockFault ? ClusterClock.MAX_SKEW_MILLIS : 0);
    AuditOptions options =
        new AuditOptions(
            simulator.getCluster().config().clockSpeed(),
            toleranceMillis,
            /* allowsStaleVersions= */ hasPermanentFault
                || seed >= FIRST_STALE_PARTITION_SEED
                || !faults.isEmpty(),
            /* allowsOtherClients= */ readsOtherClients,
            /* checksCompleteness= */ false);
    AuditReport report =
        Auditor.audit(
            cluster.getTypes().toPipeline(),
            clients.getHistory(),
            new SimulatedReader(
                cluster,
                requestId -> readsOtherClients || !SimulatedErasures.ownsRequestId(requestId)),
            options);
    trace.accept(report.toString());
    if (!report.isPassed()) {
      throw new AssertionError(report.getFailedChecks() + "\n" + report);
    }
  }

  private static void checkReproducibility(SimulatedCluster cluster) {
    int version = cluster.readStatus().modelVersion();
    Reproduction reproduction =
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
