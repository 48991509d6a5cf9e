package labeljoin.workload.bench;

import static labeljoin.workload.bench.BenchmarkSettings.PENDING_MILLIS;

import java.time.Duration;
import java.util.Optional;
import labeljoin.adminclient.ClusterException;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.audit.GeneratedRun;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.client.ScoreClient;
import labeljoin.workload.client.Transport;
import labeljoin.workload.load.BackgroundTasks;
import labeljoin.workload.load.ClusterMonitor;
import labeljoin.workload.load.TrafficRun;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * The reference benchmark. It has four phases: load history until the payments have caught up with
 * the cluster clock; send on time until the join has caught up and every window is closing;
 * measure; audit. The payments form one schedule throughout, so no window sees a gap.
 */
public final class Benchmark {
  private static final double CAUGHT_UP_SECONDS = 0.05;
  private static final double STEADY_JOIN_LAG_SECONDS = 3;
  private static final int MAX_SETTLE_SECONDS = 10;
  private static final int BURST_FACTOR = 10;
  private static final int PROGRESS_SECONDS = 5;
  private static final int STALLED_INTERVAL_COUNT = 6;
  private static final int STEADY_TIMEOUT_SECONDS = 180;

  private final BenchmarkSteps steps;
  private final BenchmarkSettings settings;
  private final HttpCluster cluster;
  private final ClusterClock clock;
  private final ClusterMonitor monitor;

  /** When the history ends, and the payments reach the benchmark's rate. */
  private final long liveTime;

  private final TrafficGenerator generator;

  public Benchmark(BenchmarkSteps steps) {
    this.steps = steps;
    settings = steps.settings;
    cluster = steps.cluster;
    clock = steps.clock;
    monitor = steps.monitor;
    liveTime =
        settings.startTime() == null
            ? clock.getTime() + clock.toEventMillis(settings.warmupSeconds())
            : settings.startTime() - clock.toEventMillis(getSettleSeconds());
    generator = createGenerator();
  }

  /** {@code injectFault} runs in its own thread, from the first third of the measurement. */
  public BenchmarkResult run(BackgroundTasks.Task injectFault) throws InterruptedException {
    TrafficRun.Settings runSettings = steps.createRunSettings(generator, 0);
    try (Transport transport = Transport.connect(settings.protocol(), cluster);
        Transport bulkTransport = Transport.connect(Protocol.GRPC, cluster);
        ScoreClient liveClient = steps.createLiveClient(transport, /* duplicateShare= */ 0);
        TrafficRun run = TrafficRun.startWithImport(runSettings, liveClient)) {
      try (BackgroundTasks tasks = new BackgroundTasks()) {
        monitor.start(tasks);
        loadHistory(run);
        steps.stalls.start(cluster, tasks);
        BackgroundTasks.Task fault = steps.prepareFault(run, injectFault);
        waitForSteadyState(run);
        steps.measure(run, chooseStartTime(), liveClient, transport, tasks, fault);
      }
      Optional<GeneratedRun> finished = run.finish();
      if (finished.isPresent()) {
        steps.result.setAudit(steps.audit(finished.get(), bulkTransport));
        // A shared run without history measures a rate, and its machines should not idle.
        steps.measureDisk(
            run, finished.get(), settings.pendingCount() > 0 || settings.share().count() == 1);
      }
    }
    return steps.result;
  }

  private int getSettleSeconds() {
    return Math.min(MAX_SETTLE_SECONDS, settings.warmupSeconds());
  }

  private TrafficGenerator createGenerator() {
    double livePerDay = settings.rate() * clock.toWallSeconds(Pipeline.DAY);
    double historyPerDay = (double) settings.pendingCount() * Pipeline.DAY / PENDING_MILLIS;
    ArrivalSchedule schedule =
        settings.pendingCount() == 0
            ? ArrivalSchedule.of(
                liveTime - clock.toEventMillis(settings.warmupSeconds()), livePerDay)
            : createHistorySchedule(historyPerDay).withRateFrom(liveTime, livePerDay);
    return TrafficGenerator.builder(settings.seed(), schedule)
        .fitPipeline(cluster.getPipeline())
        .setLabelledShare(settings.labelledShare())
        .setClockSpeed(clock.speed())
        .build();
  }

  /**
   * The measurement's start is not known yet. So bursts recur at its length, and one of them
   * reaches the end of the longest window during it.
   */
  private ArrivalSchedule createHistorySchedule(double paymentsPerDay) {
    ArrivalSchedule schedule = ArrivalSchedule.of(liveTime - PENDING_MILLIS, paymentsPerDay);
    if (settings.fault() == Fault.BURST) {
      long burstMillis = clock.toEventMillis(1);
      long periodMillis = clock.toEventMillis(settings.secondCount());
      for (long endTime = schedule.getStartTime() + periodMillis;
          endTime <= liveTime;
          endTime += periodMillis) {
        schedule = schedule.withSurge(endTime - burstMillis, endTime, BURST_FACTOR);
      }
    }
    return schedule;
  }

  private void loadHistory(TrafficRun run) throws InterruptedException {
    double previousLag = Double.MAX_VALUE;
    int stalledCount = 0;
    long previousCount = 0;
    while (!run.waitUntil(
        () -> !run.isImporting() && getLagSeconds(run) < CAUGHT_UP_SECONDS,
        Duration.ofSeconds(PROGRESS_SECONDS))) {
      long count = run.getAcknowledgedCount();
      long rate = (count - previousCount) / PROGRESS_SECONDS;
      previousCount = count;
      double lag = getLagSeconds(run);
      steps.report("history: %,d loaded, %,d/s, %.0f s behind the clock", count, rate, lag);
      stalledCount = lag < previousLag ? 0 : stalledCount + 1;
      previousLag = lag;
      if (stalledCount == STALLED_INTERVAL_COUNT) {
        throw new ClusterException(
            0,
            "the history loads at %d/s, which does not catch up with --rate %d; lower the rate, or raise --warmup-seconds"
                .formatted(rate, settings.rate()));
      }
    }
  }

  private double getLagSeconds(TrafficRun run) {
    return clock.toWallSeconds(clock.getTime() - run.getPosition());
  }

  private void waitForSteadyState(TrafficRun run) throws InterruptedException {
    long deadline =
        Math.max(liveTime, clock.getTime()) + clock.toEventMillis(STEADY_TIMEOUT_SECONDS);
    while (settings.startTime() == null
        && !run.waitUntil(this::isSteady, Duration.ofSeconds(PROGRESS_SECONDS))) {
      steps.report("warming up: %,d sent", run.getAcknowledgedCount());
      if (clock.getTime() > deadline) {
        steps.report("no steady state; measuring anyway");
        return;
      }
    }
  }

  private boolean isSteady() {
    ClusterStatus status = monitor.getLatest().status();
    long longestFrontier = status.getFrontier(cluster.getPipeline().windows().size() - 1);
    boolean hasHistory = settings.pendingCount() > 0;
    return status.now() >= liveTime
        && status.getJoinLagSeconds() < STEADY_JOIN_LAG_SECONDS
        && (!hasHistory
            || (longestFrontier >= generator.getSchedule().getStartTime()
                && status.modelVersion() > 0));
  }

  private long chooseStartTime() {
    long earliest = clock.getTime() + generator.getEarlyLeadMillis();
    if (settings.startTime() == null) {
      return Math.max(earliest, clock.getTime() + clock.toEventMillis(getSettleSeconds()));
    } else if (settings.startTime() < earliest) {
      throw new ClusterException(
          0, "the history was not loaded by --start-time; choose a later one");
    }
    return settings.startTime();
  }
}
