package labeljoin.cli.load;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import labeljoin.adminclient.ClusterException;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.audit.AuditOptions;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.Auditor;
import labeljoin.workload.audit.History;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.client.RecordingClient;
import labeljoin.workload.load.BackgroundTasks;
import labeljoin.workload.load.ClusterMonitor;
import labeljoin.workload.load.Measurement;
import labeljoin.workload.load.TrafficRun;
import labeljoin.workload.traffic.ArrivalSchedule;
import labeljoin.workload.traffic.ClientShare;
import labeljoin.workload.traffic.FeedFault;
import labeljoin.workload.traffic.TrafficGenerator;

/** Generated traffic, with the full history that {@link Auditor} needs. */
final class RecordedRun implements AutoCloseable {
  private static final Duration HEDGE_DELAY = Duration.ofMillis(15);
  private static final Duration HEAL_TIMEOUT = Duration.ofMinutes(3);
  private static final int WARMUP_SECONDS = 4;
  private static final int MAX_OUTSTANDING_COUNT = 4096;

  private final HttpCluster cluster;
  private final ClusterClock clock;
  private final History history;
  private final RecordingClient client;
  private final ClusterMonitor monitor;
  private final BackgroundTasks tasks = new BackgroundTasks();
  private final TrafficRun traffic;
  private final Measurement measurement;

  /**
   * Sends the payments until {@code secondCount} seconds after {@code startTime}, and measures
   * those seconds.
   */
  RecordedRun(
      HttpCluster cluster,
      List<Protocol> protocols,
      ClusterClock clock,
      TrafficGenerator generator,
      int rate,
      long startTime,
      int secondCount,
      List<FeedFault> feedFaults) {
    this.cluster = cluster;
    this.clock = clock;
    history = new History(clock::getTime);
    client = new RecordingClient(cluster, protocols, rate, HEDGE_DELAY, history);
    monitor = new ClusterMonitor(cluster, history);
    monitor.start(tasks);
    traffic =
        TrafficRun.start(
            new TrafficRun.Settings(
                generator,
                cluster,
                clock,
                ClientShare.ALL,
                0,
                1,
                MAX_OUTSTANDING_COUNT,
                history,
                feedFaults),
            client,
            client::sendLabels);
    measurement = traffic.measure(startTime, secondCount);
  }

  /** Returns a start time that allows for the warm-up of {@link #createSchedule}. */
  static long chooseStartTime(ClusterClock clock) {
    return clock.getTime() + clock.toEventMillis(WARMUP_SECONDS + 1);
  }

  /**
   * Returns {@code rate} from {@code startTime} on, after lighter traffic that warms this JVM up
   * and lasts at least {@code historyMillis}.
   */
  static ArrivalSchedule createSchedule(
      ClusterClock clock, long startTime, int rate, long historyMillis) {
    double paymentsPerDay = rate * clock.toWallSeconds(Pipeline.DAY);
    return ArrivalSchedule.of(
            startTime - Math.max(historyMillis, clock.toEventMillis(WARMUP_SECONDS)),
            paymentsPerDay / 4)
        .withRateFrom(startTime, paymentsPerDay);
  }

  /** Returns how far the payments are behind the cluster clock, in wall time. */
  double getSendLagSeconds() {
    return clock.toWallSeconds(clock.getTime() - traffic.getPosition());
  }

  RecordingClient getClient() {
    return client;
  }

  Measurement getMeasurement() {
    return measurement;
  }

  /**
   * Calls {@code onSecond} at the end of each second of the run, with the seconds that have passed.
   */
  void forEachSecond(SecondListener onSecond) throws IOException, InterruptedException {
    for (int second = 1; second <= measurement.getSecondCount(); second++) {
      traffic.sleepUntil(measurement.getStartTime() + clock.toEventMillis(second));
      tasks.checkFailure();
      onSecond.accept(second);
    }
  }

  /** Receives the number of seconds that have passed. */
  interface SecondListener {
    void accept(int secondCount) throws IOException, InterruptedException;
  }

  /** Describes the run after {@code secondCount} seconds, in one line of at most 80 columns. */
  String describeProgress(int secondCount) {
    ClusterStatus status = monitor.getLatest().status();
    return String.format(
        Locale.ROOT,
        "day %4.1f | %,7d scored | p99 %5.1f ms | %d/%d windows | model %3d",
        (double) clock.toEventMillis(secondCount) / Pipeline.DAY,
        traffic.getAcknowledgedCount(),
        measurement.getP99Millis(Math.max(0, secondCount - 2)),
        IntStream.range(0, status.pipeline().windows().size())
            .filter(index -> status.getFrontier(index) >= measurement.getStartTime())
            .count(),
        status.pipeline().windows().size(),
        status.modelVersion());
  }

  /** Waits until the status satisfies {@code condition}; the error names {@code expectation}. */
  static void waitForStatus(
      HttpCluster cluster, String expectation, Predicate<ClusterStatus> condition)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + HEAL_TIMEOUT.toNanos();
    for (ClusterStatus status = cluster.getStatus();
        !condition.test(status);
        status = cluster.getStatus()) {
      if (System.nanoTime() > deadlineNanos) {
        throw new ClusterException(
            0,
            "expected %s within %d s; under_replicated_count is %d, and the cluster waits for %s"
                .formatted(
                    expectation,
                    HEAL_TIMEOUT.toSeconds(),
                    status.underReplicatedCount(),
                    status.waitReasons()));
      }
      Thread.sleep(200);
    }
  }

  static void waitUntilHealed(HttpCluster cluster) throws InterruptedException {
    waitForStatus(cluster, "full replication", ClusterStatus::isHealed);
  }

  AuditReport finishAndAudit(AuditOptions options) throws InterruptedException {
    traffic.finish();
    waitUntilHealed(cluster);
    close();
    return Auditor.audit(cluster.getPipeline(), history, cluster, options);
  }

  String describeLatency() {
    return String.format(
        Locale.ROOT,
        "%,d payments: p50 %.1f ms, p99 %.1f ms; %,d took over 25 ms, of which %,d timed out",
        measurement.getRequestCount(),
        measurement.getLatencyMillis(50),
        measurement.getLatencyMillis(99),
        measurement.getOverBoundCount(),
        measurement.getFailedCount());
  }

  @Override
  public void close() {
    tasks.close();
    traffic.close();
    client.close();
  }
}
