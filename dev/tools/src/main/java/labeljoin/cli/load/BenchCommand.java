package labeljoin.cli.load;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ObjLongConsumer;
import labeljoin.cli.common.ConnectionOptions;
import labeljoin.cli.common.UsageException;
import labeljoin.core.config.Times;
import labeljoin.server.runtime.HeapPrefaulter;
import labeljoin.server.runtime.HeapSizer;
import labeljoin.server.runtime.StallLog;
import labeljoin.server.runtime.StallProbe;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.bench.Benchmark;
import labeljoin.workload.bench.BenchmarkResult;
import labeljoin.workload.bench.BenchmarkSettings;
import labeljoin.workload.bench.BenchmarkSteps;
import labeljoin.workload.bench.CpuMeter;
import labeljoin.workload.bench.Fault;
import labeljoin.workload.bench.NetworkBenchmark;
import labeljoin.workload.bench.Stall;
import labeljoin.workload.bench.StallCollector;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.load.BackgroundTasks;
import labeljoin.workload.traffic.ClientShare;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs the benchmark. */
@Command(
    name = "bench",
    sortOptions = false,
    description = {
      "Runs the reference or the network workload, audits it, and prints its figures as one last line of JSON.",
      "It starts its own cluster, or drives the one at --url."
    })
public final class BenchCommand extends LoadCommand {
  private static final int MAX_UNOVERLAPPED_RATE = 100_000;
  private static final int REFERENCE_CONNECTION_COUNT = 200;

  @Mixin private WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--protocol",
      paramLabel = "PROTOCOL",
      description = "How payments are sent: http, grpc (streams) or grpc-unary.")
  private Protocol protocol = Protocol.GRPC;

  @Option(
      names = "--connections",
      paramLabel = "N",
      description =
          "Send as N independent gateways do, one payment a message. Default: one client, which over grpc builds batches; 200 for grpc-unary and for the network workload.")
  private @Nullable Integer connectionCount;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description =
          "Authorizations per second. Default: 40,000, or 80,000 for the network workload.")
  private @Nullable Integer rateOption;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The length of the measurement. Default: 30, or 120 for the network workload.")
  private @Nullable Integer secondCountOption;

  @Option(
      names = "--pending",
      paramLabel = "N",
      description =
          "Predictions within the 60-day window. On its own cluster it is raised to 60 times the rate, which the fastest clock requires.")
  private long pendingCount = 20_000_000;

  @Option(
      names = "--fault",
      paramLabel = "FAULT",
      description =
          "After a third of the measurement, for 10 s or a further third: kill or pause a node, or replay all labels. restart restarts every node in turn. burst lets tenfold bursts reach the ends of the windows.")
  private Fault fault = Fault.NONE;

  @Option(names = "--fault-node", paramLabel = "ID", description = "The node that --fault affects.")
  private String faultNodeId = "n2";

  @Option(names = "--features", paramLabel = "N", description = "Features per payment, from 40.")
  private int featureCount = 40;

  @Option(
      names = "--labelled-share",
      paramLabel = "SHARE",
      description = "The share of payments with a label.")
  private double labelledShare = 0.03;

  @Option(names = "--consumer", description = "Also read every example of every window.")
  private boolean readsExamples;

  @Option(
      names = "--hedge-millis",
      paramLabel = "N",
      description = "The client's hedge delay. Default: 12 for gateways, else 8.")
  private @Nullable Double hedgeMillis;

  @Option(
      names = "--batch-millis",
      paramLabel = "N",
      description =
          "The gRPC client's batch interval. Default: 4 for one client at up to 100,000/s, else 1.")
  private @Nullable Double batchMillis;

  @Option(
      names = "--warmup-seconds",
      paramLabel = "N",
      description =
          "The end of the history that is sent on time. Default: 15 to 60, rising with the rate.")
  private @Nullable Integer warmupSeconds;

  @Option(
      names = "--audit-examples",
      paramLabel = "N",
      description =
          "The most examples that the audit reads; 0 for all. Default: all, or 10 million for the network workload.")
  private @Nullable Long auditedExampleCountOption;

  @Option(
      names = "--allow-stale-versions",
      description = "Accept replies from an earlier model, as a network partition may cause.")
  private boolean allowsStaleVersions;

  @Option(names = "--seed", paramLabel = "N", description = "Default: a new one for each run.")
  private @Nullable Long seed;

  @Option(names = "--print-config", description = "Print the cluster configuration, and exit.")
  private boolean printsConfig;

  @Option(
      names = "--partitions",
      paramLabel = "N",
      description = "Partitions of the first two label sources; the third has half as many.")
  private int partitionCount = 4;

  @Option(
      names = "--speed",
      paramLabel = "N",
      description = "The cluster clock's speed. Default: the one that keeps --pending steady.")
  private @Nullable Double clockSpeed;

  @Mixin private TemporaryCluster.Options local = new TemporaryCluster.Options();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(
      names = "--client-count",
      paramLabel = "N",
      description =
          "The number of clients that share --rate. All need the same options, --seed and --start-time.")
  private int clientCount = 1;

  @Option(
      names = "--client-index",
      paramLabel = "N",
      description = "This client's index, from 0. Client 0 reads the nodes' CPU time and audits.")
  private int clientIndex;

  @Option(
      names = "--start-time",
      paramLabel = "TIME",
      description = "The cluster time at which measurement starts. Default: once it is steady.")
  private @Nullable String startTime;

  @Option(
      names = "--pause-feed-seconds",
      paramLabel = "N",
      description =
          "Pause partition 0 of the first label source for N seconds, after a third of the measurement. Needs --start-time.")
  private int feedPauseSeconds;

  @Option(
      names = "--latency-file",
      paramLabel = "FILE",
      description =
          "Write each second's latency histogram as CSV, to merge those of several clients.")
  private @Nullable Path latencyFile;

  @Spec private CommandSpec command = CommandSpec.create();

  private final StallCollector stalls = new StallCollector(BenchCommand::listOwnStalls);

  @Override
  public Integer call() throws IOException, InterruptedException {
    BenchmarkSettings settings = createSettings();
    workload.validate(command, settings);
    HeapPrefaulter.start();
    HeapSizer.start();
    if (connection.isGiven() && !printsConfig) {
      try (HttpCluster cluster = new HttpCluster(connection.getEndpoints())) {
        return runBenchmark(settings, cluster, CpuMeter.ofMetrics(cluster), () -> {});
      }
    }
    double speed =
        workload.isNetwork() ? 1 : clockSpeed == null ? settings.getSteadyClockSpeed() : clockSpeed;
    String config =
        workload
            .createPipeline(featureCount, partitionCount)
            .withAuditableRetention(speed)
            .formatYaml(CLOCK_ORIGIN, speed);
    if (printsConfig) {
      printConfig(config);
      return 0;
    }
    System.err.println("starting " + local.nodeCount + " nodes at clock speed " + (long) speed);
    try (TemporaryCluster nodes = new TemporaryCluster(local, config)) {
      if (nodes.get().getNodes().stream().noneMatch(node -> node.id().equals(faultNodeId))) {
        throw new UsageException("--fault-node " + faultNodeId + " is not a node of the cluster");
      }
      CpuMeter cpu = CpuMeter.ofProcesses(nodes::listProcesses);
      if (!fault.affectsProcesses()) {
        return nodes.run(cluster -> runBenchmark(settings, cluster, cpu, () -> {}));
      }
      try (FaultProcess injector =
          new FaultProcess(nodes.get(), fault, faultNodeId, settings.getFaultDuration())) {
        ObjLongConsumer<String> recordStep =
            (nodeId, pid) -> {
              nodes.setPid(nodeId, pid);
              stalls.addFault(nodeId);
            };
        return nodes.run(
            cluster ->
                runBenchmark(settings, cluster, cpu, () -> injector.injectFault(recordStep)));
      }
    }
  }

  private BenchmarkSettings createSettings() {
    int rate = Objects.requireNonNullElse(rateOption, workload.isNetwork() ? 80_000 : 40_000);
    int secondCount =
        Objects.requireNonNullElse(secondCountOption, workload.isNetwork() ? 120 : 30);
    long maxAuditedExampleCount =
        Objects.requireNonNullElse(
            auditedExampleCountOption, workload.isNetwork() ? 10_000_000L : 0L);
    requireRange("--rate", rate, 1, 100_000_000);
    requireRange("--seconds", secondCount, 1, 86_400);
    requireRange("--pending", (double) pendingCount, 0, Long.MAX_VALUE);
    requireRange("--features", featureCount, 40, 2000);
    requireRange("--labelled-share", labelledShare, 0, 1);
    requireRange("--partitions", partitionCount, 1, 1024);
    requireRange("--client-count", clientCount, 1, 1024);
    requireRange("--client-index", clientIndex, 0, clientCount - 1);
    requireRange("--pause-feed-seconds", feedPauseSeconds, 0, secondCount / 2);
    if (feedPauseSeconds > 0 && startTime == null) {
      throw new UsageException("--pause-feed-seconds needs --start-time");
    }
    if (fault.affectsProcesses() && connection.isGiven()) {
      throw new UsageException(
          "--fault " + getFaultName() + " needs the benchmark's own cluster; omit --url");
    }
    if (clientCount > 1 && (seed == null || startTime == null || !connection.isGiven())) {
      throw new UsageException("--client-count needs --url, --seed and --start-time");
    }
    boolean choosesSpeed = !connection.isGiven() && clockSpeed == null;
    if (connectionCount != null) {
      requireRange("--connections", connectionCount, 1, 20_000);
    }
    return new BenchmarkSettings(
        protocol,
        Objects.requireNonNullElse(
            connectionCount, usesGateways() ? REFERENCE_CONNECTION_COUNT : 0),
        rate,
        secondCount,
        Math.max(pendingCount, choosesSpeed ? BenchmarkSettings.getMinPendingCount(rate) : 0),
        warmupSeconds == null ? Math.clamp(rate / 5000, 15, 60) : Math.max(1, warmupSeconds),
        labelledShare,
        chooseSeed(seed),
        chooseHedgeDelay(),
        chooseBatchInterval(rate),
        new ClientShare(clientIndex, clientCount),
        startTime == null ? null : Times.parseTime("--start-time", startTime),
        fault,
        readsExamples,
        maxAuditedExampleCount <= 0 ? Long.MAX_VALUE : maxAuditedExampleCount,
        allowsStaleVersions,
        feedPauseSeconds);
  }

  private boolean usesGateways() {
    return connectionCount != null || protocol == Protocol.GRPC_UNARY || workload.isNetwork();
  }

  /**
   * A gateway's call waits for the log's tick, so 8 ms is near its p99; see
   * journal/decisions/hedge-delay.md.
   */
  private Duration chooseHedgeDelay() {
    double defaultMillis = usesGateways() ? 12 : 8;
    double millis = hedgeMillis == null ? defaultMillis : hedgeMillis;
    requireRange("--hedge-millis", millis, 1, 60_000);
    return Duration.ofNanos((long) (millis * 1e6));
  }

  /**
   * The batches of a single client do not overlap, so its interval replaces the log's linger
   * instead of adding to it; see journal/decisions/client-batch-interval.md.
   */
  private Duration chooseBatchInterval(int rate) {
    double defaultMillis = clientCount == 1 && rate <= MAX_UNOVERLAPPED_RATE ? 4 : 1;
    double millis = batchMillis == null ? defaultMillis : batchMillis;
    requireRange("--batch-millis", millis, 0, 1000);
    return Duration.ofNanos((long) (millis * 1e6));
  }

  private int runBenchmark(
      BenchmarkSettings settings,
      HttpCluster cluster,
      CpuMeter cpu,
      BackgroundTasks.Task injectFault)
      throws InterruptedException {
    workload.requirePipeline(cluster);
    int feedCount =
        cluster.getPipeline().sources().stream().mapToInt(Pipeline.Source::partitionCount).sum();
    if (clientCount > feedCount) {
      throw new UsageException(
          "--client-count exceeds the cluster's "
              + feedCount
              + " label partitions; see --partitions");
    }
    BenchmarkSteps steps = new BenchmarkSteps(settings, cluster, cpu, stalls, System.err::println);
    boolean mayHaveFailures = connection.isGiven() || fault.affectsProcesses();
    BenchmarkResult result =
        workload.isNetwork()
            ? new NetworkBenchmark(steps, workload.createNetwork(settings), mayHaveFailures)
                .run(injectFault)
            : new Benchmark(steps).run(injectFault);
    result.add("fault", getFaultName());
    result.getAudit().ifPresent(System.out::print);
    System.out.println(result.formatJson());
    if (latencyFile != null) {
      try {
        Files.writeString(latencyFile, result.formatHistograms());
      } catch (IOException e) {
        throw new UncheckedIOException("cannot write --latency-file " + latencyFile, e);
      }
    }
    return result.getAudit().map(AuditReport::isPassed).orElse(true) ? 0 : 1;
  }

  private String getFaultName() {
    return fault.name().toLowerCase(Locale.ROOT);
  }

  private static List<Stall> listOwnStalls(long afterMicros) {
    StallProbe.extendLease();
    return StallLog.PROCESS.listStalls(afterMicros).stream()
        .map(
            stall ->
                new Stall(
                    Stall.CLIENT,
                    stall.kind().getPublicName(),
                    stall.thread(),
                    stall.startMicros(),
                    stall.endMicros()))
        .toList();
  }
}
