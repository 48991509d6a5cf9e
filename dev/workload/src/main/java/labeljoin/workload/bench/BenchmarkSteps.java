package labeljoin.workload.bench;

import static labeljoin.workload.bench.BenchmarkSettings.PENDING_MILLIS;

import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Consumer;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.GeneratedRun;
import labeljoin.workload.audit.StreamingAuditor;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.ScoreClient;
import labeljoin.workload.client.SingleCallClient;
import labeljoin.workload.client.Transport;
import labeljoin.workload.load.BackgroundTasks;
import labeljoin.workload.load.ClusterMonitor;
import labeljoin.workload.load.LabelReplay;
import labeljoin.workload.load.Measurement;
import labeljoin.workload.load.TrafficRun;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.FeedFault;
import labeljoin.workload.traffic.TrafficGenerator;

/** The state and the steps that the benchmarks of both workloads have in common. */
public final class BenchmarkSteps {
  private static final int PAYMENTS_PER_THREAD = 120_000;

  /** Above the 60 s after which a partition without new entries writes a checkpoint. */
  private static final Duration CHECKPOINT_TIMEOUT = Duration.ofSeconds(75);

  final BenchmarkSettings settings;
  final HttpCluster cluster;
  final StallCollector stalls;
  final ClusterClock clock;
  final ClusterMonitor monitor;
  final BenchmarkResult result = new BenchmarkResult();
  private final CpuMeter nodeCpu;
  private final Consumer<String> progress;

  public BenchmarkSteps(
      BenchmarkSettings settings,
      HttpCluster cluster,
      CpuMeter nodeCpu,
      StallCollector stalls,
      Consumer<String> progress) {
    this.settings = settings;
    this.cluster = cluster;
    this.nodeCpu = nodeCpu;
    this.stalls = stalls;
    this.progress = progress;
    clock = ClusterClock.synchronize(cluster);
    monitor = new ClusterMonitor(cluster, null);
  }

  TrafficRun.Settings createRunSettings(TrafficGenerator generator, long firstSequence) {
    return new TrafficRun.Settings(
        generator,
        cluster,
        clock,
        settings.share(),
        firstSequence,
        (int) Math.ceil(getClientRate() / PAYMENTS_PER_THREAD),
        (int) Math.max(32_768, getClientRate() / 4),
        null,
        createFeedFaults());
  }

  private double getClientRate() {
    return (double) settings.rate() / settings.share().count();
  }

  /** Only gateways send duplicates. */
  ScoreClient createLiveClient(Transport transport, double duplicateShare) {
    double rate = getClientRate();
    if (settings.connectionCount() == 0) {
      return transport.createLiveClient(rate, settings.hedgeDelay(), settings.batchInterval());
    }
    return new SingleCallClient(
        cluster.getInitialStatus().alternateZones(cluster.getEndpoints()),
        SingleCallClient.Settings.forGateways(
            settings.protocol(),
            rate,
            Math.ceilDiv(settings.connectionCount(), settings.share().count()),
            settings.hedgeDelay(),
            duplicateShare),
        null);
  }

  private List<FeedFault> createFeedFaults() {
    if (settings.feedPauseSeconds() == 0 || settings.startTime() == null) {
      return List.of();
    }
    long fromTime = settings.startTime() + clock.toEventMillis(settings.secondCount() / 3.0);
    long toTime = fromTime + clock.toEventMillis(settings.feedPauseSeconds());
    return List.of(new FeedFault(FeedFault.Kind.PAUSED, 0, 0, fromTime, toTime));
  }

  /** Returns the task that disturbs the measurement. */
  BackgroundTasks.Task prepareFault(TrafficRun run, BackgroundTasks.Task processFault) {
    if (settings.fault() != Fault.REPLAY) {
      return processFault;
    }
    LabelReplay replay = new LabelReplay(run.getGenerator(), run.getPosition());
    return () -> {
      report("replaying the labels");
      report("replayed %,d labels", replay.send(cluster, settings.getFaultDuration()));
    };
  }

  /** Measures from {@code startTime}, and returns once every payment is acknowledged. */
  Measurement measure(
      TrafficRun run,
      long startTime,
      ScoreClient client,
      Transport transport,
      BackgroundTasks tasks,
      BackgroundTasks.Task injectFault)
      throws InterruptedException {
    ExampleConsumer consumer = new ExampleConsumer(cluster, transport::countExampleChanges);
    if (settings.readsExamples() && settings.share().index() == 0) {
      consumer.start(tasks, 2 + settings.rate() / PAYMENTS_PER_THREAD);
    }
    Measurement measurement = run.measure(startTime, settings.secondCount());
    run.sleepUntil(measurement.getStartTime());
    long startMicros =
        StallCollector.getWallMicros()
            - (System.nanoTime() - clock.toNanos(measurement.getStartTime())) / 1000;
    long scoredBefore = run.getAcknowledgedCount();
    CpuMeter clientCpu = CpuMeter.ofProcesses(() -> List.of(ProcessHandle.current()));
    clientCpu.start(tasks);
    if (settings.share().index() == 0) {
      nodeCpu.start(tasks);
    }
    ScoreClient.Statistics before = client.getStatistics();
    long consumedBefore = consumer.getExampleCount();
    Thread fault =
        tasks.start(
            "fault",
            () -> {
              Thread.sleep(settings.secondCount() * 1000L / 3);
              injectFault.run();
            });
    for (int second = 1; second <= settings.secondCount(); second++) {
      run.sleepUntil(measurement.getStartTime() + clock.toEventMillis(second));
      if (second > 1) {
        report("second %3d: p99 %6.2f ms", second - 1, measurement.getP99Millis(second - 2));
      }
    }
    long scoredCount = run.getAcknowledgedCount() - scoredBefore;
    double nodeSeconds = settings.share().index() == 0 ? nodeCpu.sample() : Double.NaN;
    double clientSeconds = clientCpu.sample();
    Map<String, Double> threadSeconds = nodeCpu.sampleThreads();
    long consumedCount = consumer.getExampleCount() - consumedBefore;
    result.addPipeline(monitor.getSamples(measurement.getStartTime(), measurement.getEndTime()));
    result.add(
        "pending_count", countPending(run.getGenerator().getSchedule(), measurement.getEndTime()));
    result.addHedging(settings.hedgeDelay(), before, client.getStatistics());
    run.waitForPayments();
    fault.join();
    tasks.checkFailure();
    result.addThroughput(settings, scoredCount, nodeSeconds, clientSeconds);
    result.addThreadCpu(threadSeconds, scoredCount);
    result.addLatency(measurement);
    result.addLateSeconds(
        LateSecond.attributeRequests(
            measurement.listLateRequests(), stalls.collectStalls(), startMicros));
    result.addSettings(settings, clock.speed());
    result.add("consumed_examples_per_second", (double) consumedCount / settings.secondCount());
    return measurement;
  }

  /** Returns the number of payments whose longest window is open at {@code time}. */
  private static long countPending(ArrivalSchedule schedule, long time) {
    return schedule.countPaymentsUntil(time) - schedule.countPaymentsUntil(time - PENDING_MILLIS);
  }

  AuditOptions createAuditOptions() {
    return AuditOptions.createStrict(clock.speed())
        .withOtherClients(cluster.getInitialStatus().hasData())
        .withStaleVersions(settings.allowsStaleVersions());
  }

  AuditReport audit(GeneratedRun run, Transport transport) {
    report("auditing %,d payments", run.paymentCount());
    return StreamingAuditor.audit(
        cluster.getPipeline(),
        run,
        cluster,
        transport,
        createAuditOptions(),
        settings.maxAuditedExampleCount());
  }

  /** The reported size is that of the checkpoints, so they must first cover the whole run. */
  void measureDisk(TrafficRun run, GeneratedRun finished, boolean waits)
      throws InterruptedException {
    boolean isCheckpointed =
        run.waitUntil(
            () -> cluster.getStatus().checkpointedCut() >= finished.completeCut(),
            waits ? CHECKPOINT_TIMEOUT : Duration.ZERO);
    ClusterStatus status = cluster.getStatus();
    result.add("live_count", status.liveCount());
    result.add(
        "disk_bytes_per_prediction",
        isCheckpointed ? (double) status.diskBytes() / status.liveCount() : Double.NaN);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  void report(String format, Object... arguments) {
    ClusterMonitor.Sample sample = monitor.getLatest();
    progress.accept(
        String.format(Locale.ROOT, format, arguments)
            + String.format(
                Locale.ROOT,
                " | join lag %.1f s | model %d, age %.1f s",
                sample.status().getJoinLagSeconds(),
                sample.status().modelVersion(),
                sample.modelAgeSeconds())
            + sample.status().waitReasons().stream().findFirst().map(" | "::concat).orElse(""));
  }
}
