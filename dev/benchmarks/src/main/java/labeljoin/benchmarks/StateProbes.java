package labeljoin.benchmarks;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.LabelBatch;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.client.ClusterClock;
import labeljoin.workload.client.HttpCluster;
import labeljoin.workload.traffic.TrafficGenerator;

/**
 * The measurements of {@link StateBenchmark}. CPU time is summed by the first letter of the node
 * id, so name the nodes after their roles.
 */
final class StateProbes {
  private static final long REPORT_INTERVAL_MILLIS = 5000;
  private static final long POLL_INTERVAL_MILLIS = 50;
  private static final double MIN_PAUSE_SECONDS = 1.2;
  private static final int WARMUP_COUNT = 50;
  private static final int LOOKUP_COUNT = 1000;
  private static final int SINGLE_LABEL_COUNT = 20;
  private static final int BATCH_COUNT = 30;
  private static final int BATCH_LABEL_COUNT = 10_000;

  private final HttpCluster cluster;
  private final ClusterClock clock;
  private final TrafficGenerator generator;
  private final long endTime;
  private final SplittableRandom random = new SplittableRandom();
  private final Map<String, Double> cpuSecondsByNode = new ConcurrentHashMap<>();

  StateProbes(HttpCluster cluster, ClusterClock clock, TrafficGenerator generator, long endTime) {
    this.cluster = cluster;
    this.clock = clock;
    this.generator = generator;
    this.endTime = endTime;
  }

  void watchCluster() throws InterruptedException {
    Thread.ofPlatform().daemon().start(this::reportPauses);
    sampleCpuSeconds();
    for (double previousSeconds = getElapsedSeconds(); ; ) {
      Thread.sleep(REPORT_INTERVAL_MILLIS);
      Map<Character, Double> cpuSeconds = sampleCpuSeconds();
      double seconds = getElapsedSeconds();
      ClusterStatus status = cluster.getStatus();
      System.out.printf(
          "%.0f s: %d predictions, %.1f B each, join lag %.1f s, model %d, cores%s%n",
          seconds,
          status.liveCount(),
          (double) status.diskBytes() / status.liveCount(),
          status.getJoinLagSeconds(),
          status.modelVersion(),
          formatQuotients(cpuSeconds, seconds - previousSeconds));
      previousSeconds = seconds;
    }
  }

  void measureLookups() {
    long paymentCount = countPayments(clock.getTime() - clock.toEventMillis(10));
    Runnable lookUp =
        () -> {
          String requestId = generator.getRequestId(random.nextLong(paymentCount));
          if (cluster.getPrediction(requestId).records().isEmpty()) {
            throw new IllegalStateException("no record of " + requestId);
          }
        };
    measureCalls(WARMUP_COUNT, lookUp);
    System.out.printf("look-up of %d: %s%n", paymentCount, measureCalls(LOOKUP_COUNT, lookUp));
  }

  /** The CPU time is net of what the cluster uses in an equal time just before. */
  void measureLabels(double ageDays, double spanDays) throws InterruptedException {
    long eventTime = clock.getTime() - (long) (ageDays * Pipeline.DAY);
    long firstSequence = countPayments(eventTime - (long) (spanDays * Pipeline.DAY / 2));
    long endSequence = countPayments(eventTime + (long) (spanDays * Pipeline.DAY / 2));
    sampleCpuSeconds();
    Thread.sleep(REPORT_INTERVAL_MILLIS);
    Map<Character, Double> idleSeconds = sampleCpuSeconds();
    double startSeconds = getElapsedSeconds();
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      sendLabels(BATCH_LABEL_COUNT, firstSequence, endSequence);
    }
    cluster.flush();
    double seconds = getElapsedSeconds() - startSeconds;
    Map<Character, Double> cpuSeconds = sampleCpuSeconds();
    double idleFactor = seconds * 1000 / REPORT_INTERVAL_MILLIS;
    cpuSeconds.replaceAll((role, used) -> used - idleFactor * idleSeconds.getOrDefault(role, 0.0));
    int labelCount = BATCH_COUNT * BATCH_LABEL_COUNT;
    Runnable joinOneLabel =
        () -> {
          sendLabels(1, firstSequence, endSequence);
          cluster.flush();
        };
    System.out.printf(
        "labels on %d payments of %.1f days: %.0f/s, us each%s; one label and a flush: %s%n",
        endSequence - firstSequence,
        ageDays,
        labelCount / seconds,
        formatQuotients(cpuSeconds, labelCount / 1e6),
        measureCalls(SINGLE_LABEL_COUNT, joinOneLabel));
  }

  private void sendLabels(int count, long firstSequence, long endSequence) {
    long labelTime = clock.getTime();
    List<Label> labels =
        Stream.generate(() -> generator.getRequestId(random.nextLong(firstSequence, endSequence)))
            .limit(count)
            .map(requestId -> new Label(requestId, labelTime, Label.Value.LEGIT, 0))
            .toList();
    cluster.sendLabels(new LabelBatch("chargeback", 0, labels, null), null);
  }

  private void reportPauses() {
    long joinedCut = 0;
    double joinedSeconds = getElapsedSeconds();
    while (true) {
      long cut = cluster.pollStatus().map(ClusterStatus::cut).map(info -> info.cut()).orElse(0L);
      double seconds = getElapsedSeconds();
      if (cut > joinedCut) {
        if (seconds - joinedSeconds > MIN_PAUSE_SECONDS) {
          System.out.printf("%.0f s: no cut joined for %.2f s%n", seconds, seconds - joinedSeconds);
        }
        joinedCut = cut;
        joinedSeconds = seconds;
      }
      LockSupport.parkNanos(POLL_INTERVAL_MILLIS * 1_000_000);
    }
  }

  /** Returns the CPU time since the last call. A counter that fell belongs to a new process. */
  private Map<Character, Double> sampleCpuSeconds() {
    Map<String, Double> previous = Map.copyOf(cpuSecondsByNode);
    cpuSecondsByNode.putAll(cluster.readMetric("process_cpu_seconds_total"));
    Map<Character, Double> sums = new TreeMap<>();
    cpuSecondsByNode.forEach(
        (nodeId, seconds) -> {
          double difference = seconds - previous.getOrDefault(nodeId, 0.0);
          sums.merge(nodeId.charAt(0), difference < 0 ? seconds : difference, Double::sum);
        });
    return sums;
  }

  private long countPayments(long time) {
    return generator.getSchedule().countPaymentsUntil(Math.min(time, endTime - 1));
  }

  private double getElapsedSeconds() {
    return clock.toWallSeconds(clock.getTime() - generator.getSchedule().getStartTime());
  }

  private static String measureCalls(int count, Runnable call) {
    double[] millis = new double[count];
    for (int index = 0; index < count; index++) {
      long startNanos = System.nanoTime();
      call.run();
      millis[index] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(millis);
    return "p50 %.1f ms, p99 %.1f ms".formatted(millis[count / 2], millis[count * 99 / 100]);
  }

  private static String formatQuotients(Map<Character, Double> values, double divisor) {
    StringBuilder text = new StringBuilder();
    values.forEach((role, value) -> text.append(" %s=%.2f".formatted(role, value / divisor)));
    return text.toString();
  }
}
