package labeljoin.workload.bench;

import static labeljoin.workload.api.Pipeline.DAY;
import static labeljoin.workload.api.Pipeline.MINUTE;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import labeljoin.adminclient.ClusterException;
import labeljoin.client.LabeljoinClient;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.Check;
import labeljoin.workload.audit.GeneratedRun;
import labeljoin.workload.audit.NetworkAudit;
import labeljoin.workload.audit.NetworkRun;
import labeljoin.workload.audit.ReplyLog;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.GrpcRecordReader;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.ImportClient;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.client.RepeatingScoreClient;
import labeljoin.workload.client.ScoreClient;
import labeljoin.workload.client.Transport;
import labeljoin.workload.load.BackgroundTasks;
import labeljoin.workload.load.Measurement;
import labeljoin.workload.load.PastTraffic;
import labeljoin.workload.load.TrafficRun;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.CardNetwork;
import labeljoin.workload.traffic.NetworkModel;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * The benchmark of the network workload, on a clock of speed 1. It imports the model and the
 * history, waits until the aggregates count that, warms up, measures, and audits.
 */
public final class NetworkBenchmark {
  private static final double DUPLICATED_SHARE = 0.02;
  private static final double REPEATED_SHARE = 0.005;

  /** All of the history stays in the longest window of the aggregates for a day. */
  private static final long PAST_MILLIS = 28 * DAY;

  /** Past payments are old requests, which are over an hour behind the clock. */
  private static final long GAP_MILLIS = 65 * MINUTE;

  /** The time that the gateways have to connect. */
  private static final long CONNECT_MILLIS = 2000;

  private static final long POLL_MILLIS = 200;
  private static final int POLLS_PER_REPORT = 25;
  private static final int COPY_COUNT = 3;

  private final BenchmarkSteps steps;
  private final BenchmarkSettings settings;
  private final HttpCluster cluster;
  private final ClusterClock clock;
  private final BenchmarkResult result;
  private final CardNetwork network;
  private final List<Pipeline.Aggregate> aggregates;
  private final boolean mayHaveFailures;
  private final ArrivalSchedule pastSchedule;

  public NetworkBenchmark(BenchmarkSteps steps, CardNetwork network, boolean mayHaveFailures) {
    this.steps = steps;
    settings = steps.settings;
    cluster = steps.cluster;
    clock = steps.clock;
    result = steps.result;
    this.network = network;
    aggregates = cluster.getPipeline().aggregates();
    this.mayHaveFailures = mayHaveFailures;
    // All clients need the same schedule, so a shared run counts back from its start time.
    long endTime = settings.startTime() == null ? clock.getTime() : settings.startTime();
    pastSchedule =
        ArrivalSchedule.of(
            endTime - GAP_MILLIS - PAST_MILLIS,
            Math.max(1, network.getPastCount()) * (double) DAY / PAST_MILLIS);
  }

  /** {@code injectFault} runs in its own thread, from the first third of the measurement. */
  public BenchmarkResult run(BackgroundTasks.Task injectFault) throws InterruptedException {
    try (ImportClient bulk = new ImportClient(cluster);
        Transport transport = Transport.connect(Protocol.GRPC, cluster);
        BackgroundTasks monitorTask = new BackgroundTasks()) {
      steps.monitor.start(monitorTask);
      long effectiveTime = settings.share().index() == 0 ? importModel() : waitForModel();
      PastTraffic past = loadHistory(bulk.getClient());
      long liveTime = chooseLiveTime(effectiveTime);
      TrafficGenerator generator =
          createGenerator(
              pastSchedule.withGapBefore(
                  network.getPastCount(), liveTime, settings.rate() * (DAY / 1000.0)));
      ReplyLog replies = new ReplyLog(network.getPastCount(), settings.share());
      int modelVersion = cluster.getStatus().modelVersion();
      TrafficRun.Settings runSettings = steps.createRunSettings(generator, network.getPastCount());
      Measurement measurement;
      Optional<GeneratedRun> finished;
      try (ScoreClient client =
              new RepeatingScoreClient(
                  steps.createLiveClient(transport, DUPLICATED_SHARE), REPEATED_SHARE);
          TrafficRun run = TrafficRun.startAfter(past, runSettings, client, replies)) {
        try (BackgroundTasks tasks = new BackgroundTasks()) {
          steps.stalls.start(cluster, tasks);
          steps.report("warming up for %d s", settings.warmupSeconds());
          long startTime = liveTime + settings.warmupSeconds() * 1000L;
          BackgroundTasks.Task fault = steps.prepareFault(run, injectFault);
          measurement = steps.measure(run, startTime, client, transport, tasks, fault);
        }
        addSizes();
        finished = run.finish(false);
        if (finished.isPresent()) {
          steps.measureDisk(run, finished.get(), false);
        }
      }
      long paymentCount = generator.getSchedule().countPaymentsUntil(measurement.getEndTime() - 1);
      audit(
          new NetworkRun(generator, network, paymentCount, replies, modelVersion, mayHaveFailures),
          measurement,
          finished.map(run -> steps.audit(run, transport)).orElseGet(AuditReport::new),
          bulk.getClient());
    }
    return result;
  }

  /** Returns the time from which the model serves. */
  private long importModel() {
    steps.report("importing a model of %d trees", NetworkModel.TREE_COUNT);
    String model = NetworkModel.formatModel(settings.seed(), network, !aggregates.isEmpty());
    return cluster.importModel(model.getBytes(StandardCharsets.UTF_8));
  }

  /** Client 0 has by then seen whether the cluster was empty, which its audit depends on. */
  private long waitForModel() throws InterruptedException {
    long startTime = Objects.requireNonNull(settings.startTime());
    while (cluster.getStatus().modelVersion() == 0 && clock.getTime() < startTime) {
      Thread.sleep(POLL_MILLIS);
    }
    return clock.getTime();
  }

  private PastTraffic loadHistory(LabeljoinClient client) throws InterruptedException {
    long startNanos = System.nanoTime();
    PastTraffic past =
        new PastTraffic(
            steps.createRunSettings(createGenerator(pastSchedule), network.getPastCount()));
    past.load(
        count ->
            steps.report("history: %,d loaded, %,.0f/s", count, count / getSeconds(startNanos)));
    long cut = cluster.flush();
    for (int count = 1; !aggregates.isEmpty() && client.getAggregateCut().join() < cut; count++) {
      if (count % POLLS_PER_REPORT == 0) {
        steps.report("waiting until the aggregates have applied cut %d", cut);
      }
      Thread.sleep(POLL_MILLIS);
    }
    result.add("history_seconds", getSeconds(startNanos));
    return past;
  }

  private static double getSeconds(long startNanos) {
    return (System.nanoTime() - startNanos) / 1e9;
  }

  private long chooseLiveTime(long modelEffectiveTime) throws InterruptedException {
    long earliest = Math.max(clock.getTime() + CONNECT_MILLIS, modelEffectiveTime);
    long liveTime =
        settings.startTime() == null
            ? earliest
            : settings.startTime() - settings.warmupSeconds() * 1000L;
    if (liveTime < earliest) {
      throw new ClusterException(
          0, "the history was not loaded by --start-time less the warm-up; choose a later one");
    }
    clock.sleepUntil(liveTime - CONNECT_MILLIS);
    return liveTime;
  }

  private TrafficGenerator createGenerator(ArrivalSchedule schedule) {
    return TrafficGenerator.builder(settings.seed(), schedule)
        .fitPipeline(cluster.getPipeline())
        .setNetwork(network)
        .setLabelledShare(settings.labelledShare())
        .setClockSpeed(clock.speed())
        .build();
  }

  private void addSizes() {
    result.add("workload", "network");
    result.add("card_count", network.getCardCount());
    result.add("aggregate_count", aggregates.size());
    addSize("aggregate_memory_bytes_per_card_and_copy", "labeljoin_aggregate_memory_bytes");
    addSize("aggregate_disk_bytes_per_card_and_copy", "labeljoin_aggregate_disk_bytes");
  }

  private void addSize(String field, String metric) {
    Map<String, Double> bytesByNode = cluster.readMetric(metric);
    double bytes = bytesByNode.values().stream().reduce(Double::sum).orElse(Double.NaN);
    result.add(field, bytes / network.getCardCount() / COPY_COUNT);
  }

  private void audit(
      NetworkRun run, Measurement measurement, AuditReport report, LabeljoinClient client) {
    steps.report("auditing the live payments' records");
    NetworkAudit audit = new NetworkAudit(run, aggregates, report);
    audit.checkRecords(
        new GrpcRecordReader(client, aggregates.size()),
        cluster.flush(),
        steps.createAuditOptions());
    OnTimeShares shares =
        new OnTimeShares(
            run.generator().getSchedule(),
            run.replies(),
            audit::hasAllValues,
            measurement.getStartTime(),
            measurement.getSecondCount());
    result.addShare("on_time_share", shares.getWorstMinuteShare());
    result.addShare("missing_share", shares.getMissingShare());
    result.add("missing_count_by_second", shares.getMissingCountsBySecond());
    result.add("audited_aggregate_count", report.getCheckedCount(Check.AGGREGATES));
    result.setAudit(report);
  }
}
