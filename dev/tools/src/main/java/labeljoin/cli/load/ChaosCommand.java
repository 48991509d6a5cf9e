package labeljoin.cli.load;

import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import labeljoin.cli.common.ConnectionOptions;
import labeljoin.cli.common.ProgressLine;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.load.BackgroundTasks;
import labeljoin.workload.load.IrregularTraffic;
import labeljoin.workload.traffic.FeedFault;
import labeljoin.workload.traffic.TrafficGenerator;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Audits a cluster that fails under load. */
@Command(
    name = "chaos",
    sortOptions = false,
    description = {
      "Injects seeded faults into real processes under load, and audits the clients' history against every promise.",
      "With --url it sends and audits only, while something else injects the faults."
    })
public final class ChaosCommand extends LoadCommand {
  private static final double CLOCK_SPEED = 57_600;
  private static final Duration FAULT_DELAY = Duration.ofSeconds(2);

  /** Enough labels that a lost or doubled one is likely to be hit. */
  private static final double FRAUD_RATE = 0.02;

  private static final double LABELLED_SHARE = 0.1;

  @Option(names = "--seconds", paramLabel = "N", description = "How long traffic is sent.")
  private int secondCount = 120;

  @Option(names = "--rate", paramLabel = "N", description = "Payments per second.")
  private int rate = getDefaultRate();

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Of traffic and faults. Default: a new one.")
  private @Nullable Long seed;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "KIND",
      description = "Any of kill, pause, wipe, rollback, corrupt and restart_all. Default: all.")
  private FaultInjector.Kind @Nullable [] faultKinds;

  @Option(
      names = "--protocols",
      split = ",",
      paramLabel = "NAME",
      description = "Any of http and grpc, for payments, labels and flushes. Default: both.")
  private Protocol @Nullable [] protocols;

  @Option(
      names = "--allow-stale-versions",
      description = "Accept replies from an earlier model, as a network partition may cause.")
  private boolean allowsStaleVersions;

  @Option(
      names = "--clock-tolerance-millis",
      paramLabel = "N",
      description = "The largest skew between this machine's clock and a node's.")
  private long clockToleranceMillis = 100;

  @Option(names = "--print-config", description = "Print the cluster configuration, and exit.")
  private boolean printsConfig;

  @Mixin private TemporaryCluster.Options local = new TemporaryCluster.Options();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  private final ProgressLine progress = new ProgressLine();

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireRange("--seconds", secondCount, 5, 86_400);
    requireRange("--rate", rate, 1, 1_000_000);
    String config =
        TrafficGenerator.createPipeline(40, 4)
            .withAggregates(TrafficGenerator.AGGREGATES)
            .withAuditableRetention(CLOCK_SPEED)
            .formatYaml(CLOCK_ORIGIN, CLOCK_SPEED);
    if (printsConfig) {
      printConfig(config);
      return 0;
    }
    long runSeed = chooseSeed(seed);
    progress.printMessage("Seed " + runSeed);
    if (connection.isGiven()) {
      try (HttpCluster cluster = new HttpCluster(connection.getEndpoints())) {
        requireGeneratedPipeline(cluster, "chaos");
        return runTraffic(cluster, runSeed, null);
      }
    }
    local.tuneForLowRate();
    try (TemporaryCluster nodes = new TemporaryCluster(local, config)) {
      List<FaultInjector.Kind> kinds =
          List.of(faultKinds == null ? FaultInjector.Kind.values() : faultKinds);
      return nodes.run(
          cluster ->
              runTraffic(
                  cluster,
                  runSeed,
                  new FaultInjector(nodes.get(), cluster, kinds, runSeed, progress::printMessage)));
    }
  }

  private int runTraffic(HttpCluster cluster, long runSeed, @Nullable FaultInjector injector)
      throws IOException, InterruptedException {
    ClusterClock clock = ClusterClock.synchronize(cluster);
    long startTime = RecordedRun.chooseStartTime(clock);
    long endTime = startTime + clock.toEventMillis(secondCount);
    TrafficGenerator generator =
        TrafficGenerator.builder(runSeed, RecordedRun.createSchedule(clock, startTime, rate, 0))
            .fitPipeline(cluster.getPipeline())
            .setFraudRate(FRAUD_RATE)
            .setLabelledShare(LABELLED_SHARE)
            .setClockSpeed(clock.speed())
            .build();
    List<FeedFault> feedFaults = chooseFeedFaults(startTime, endTime, runSeed);
    try (RecordedRun run =
        new RecordedRun(
            cluster,
            List.of(protocols == null ? Protocol.values() : protocols),
            clock,
            generator,
            rate,
            startTime,
            secondCount,
            feedFaults)) {
      try (BackgroundTasks tasks = new BackgroundTasks()) {
        new IrregularTraffic(generator, clock, run.getClient(), runSeed).start(tasks);
        Thread faults =
            tasks.start("faults", () -> injectFaults(injector, clock, startTime, endTime));
        run.forEachSecond(
            second -> {
              tasks.checkFailure();
              progress.update(run.describeProgress(second));
            });
        faults.join();
        tasks.checkFailure();
      }
      progress.printMessage("Auditing");
      AuditReport report = run.finishAndAudit(createAuditOptions(cluster));
      System.out.print(report);
      System.out.println("Scoring requests: " + run.getClient().describeRequestCounts());
      System.out.println("Latency of " + run.describeLatency());
      long cut = cluster.flush();
      RecordedRun.waitForStatus(
          cluster,
          "training up to cut " + cut,
          status -> status.trainedCut() >= cut || trainsRarely(status));
      return report.isPassed() ? 0 : 1;
    }
  }

  private static boolean trainsRarely(ClusterStatus status) {
    return status.pipeline().trainingIntervalMillis() / status.speed() > Pipeline.MINUTE;
  }

  private static void injectFaults(
      @Nullable FaultInjector injector, ClusterClock clock, long startTime, long endTime)
      throws IOException, InterruptedException {
    clock.sleepUntil(startTime);
    while (injector != null && clock.getTime() < endTime) {
      injector.injectNext();
      Thread.sleep(FAULT_DELAY);
    }
  }

  /**
   * Each kind affects partition 0, which holds the hot merchant, of one source for a tenth of the
   * run.
   */
  private static List<FeedFault> chooseFeedFaults(long startTime, long endTime, long runSeed) {
    SplittableRandom random = new SplittableRandom(runSeed);
    long length = (endTime - startTime) / 10;
    return Arrays.stream(FeedFault.Kind.values())
        .map(
            kind -> {
              long fromTime =
                  startTime + (2 + 2L * kind.ordinal()) * length + random.nextLong(length);
              return new FeedFault(kind, random.nextInt(3), 0, fromTime, fromTime + length);
            })
        .toList();
  }

  private AuditOptions createAuditOptions(HttpCluster cluster) {
    ClusterStatus initial = cluster.getInitialStatus();
    return new AuditOptions(
        initial.speed(),
        clockToleranceMillis,
        allowsStaleVersions,
        initial.hasData(),
        !initial.hasData());
  }
}
