package labeljoin.workload.bench;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import labeljoin.workload.api.ClusterStatus;
import labeljoin.workload.audit.AuditReport;
import labeljoin.workload.audit.Check;
import labeljoin.workload.client.Protocol;
import labeljoin.workload.client.ScoreClient;
import labeljoin.workload.load.ClusterMonitor;
import labeljoin.workload.load.Measurement;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a run, as one JSON object. A figure that was not measured is null, and an infinite
 * latency is {@link #INFINITE_MILLIS}, since JSON has no infinity.
 */
public final class BenchmarkResult {
  private static final double INFINITE_MILLIS = 1e9;
  private static final int MAX_REPORTED_THREAD_COUNT = 20;
  private static final int MAX_REPORTED_CAUSE_COUNT = 3;

  /** The figures that lead the object. A failed audit voids all but the last. */
  private static final List<String> HEADLINE_FIELDS =
      List.of(
          "rate",
          "cpu_micros_per_authorization",
          "worst_second_p99_ms",
          "over_25_ms_count",
          "disk_bytes_per_prediction",
          "pending_count",
          "audit_passed");

  private final ObjectNode json = JsonNodeFactory.instance.objectNode();
  private @Nullable AuditReport audit;
  private @Nullable Measurement measurement;

  BenchmarkResult() {
    HEADLINE_FIELDS.forEach(json::putNull);
  }

  /** Returns the audit, which only client 0 runs. */
  public Optional<AuditReport> getAudit() {
    return Optional.ofNullable(audit);
  }

  /** Returns {@link Measurement#formatHistograms} of a finished run. */
  public String formatHistograms() {
    return Objects.requireNonNull(measurement).formatHistograms();
  }

  public void add(String field, String value) {
    json.put(field, value);
  }

  public String formatJson() {
    if (audit != null && !audit.isPassed()) {
      ObjectNode voided = JsonNodeFactory.instance.objectNode();
      HEADLINE_FIELDS.forEach(voided::putNull);
      ArrayNode checks = voided.put("audit_passed", false).putArray("failed_checks");
      audit.getFailedChecks().forEach(check -> checks.add(check.name().toLowerCase(Locale.ROOT)));
      audit.listViolations().forEach(voided.putArray("violations")::add);
      return voided.set("seed", json.get("seed")).toString();
    }
    return json.toString();
  }

  void add(String field, long value) {
    json.put(field, value);
  }

  void add(String field, double value) {
    json.put(field, round(value));
  }

  void add(String field, double[] values) {
    ArrayNode array = json.putArray(field);
    Arrays.stream(values).forEach(value -> array.add(round(value)));
  }

  /** Adds a share with all its digits, since rounding could lift it to its target. */
  void addShare(String field, double share) {
    json.put(field, share);
  }

  void setAudit(AuditReport audit) {
    this.audit = audit;
    json.put("audit_passed", audit.isPassed());
    add("audited_example_count", audit.getCheckedCount(Check.ONE_EXAMPLE_PER_WINDOW));
  }

  /**
   * {@code scoredCount} is the replies that arrived while the CPU time was measured, which under
   * overload are fewer than the requests that were due. The nodes also served the other clients.
   */
  void addThroughput(
      BenchmarkSettings settings,
      long scoredCount,
      double nodeCpuSeconds,
      double clientCpuSeconds) {
    add("rate", (double) scoredCount / settings.secondCount());
    add(
        "cpu_micros_per_authorization",
        1e6 * nodeCpuSeconds / scoredCount / settings.share().count());
    add("client_cpu_micros_per_authorization", 1e6 * clientCpuSeconds / scoredCount);
  }

  /** Adds the nodes' CPU time per authorization by thread name, in descending order. */
  void addThreadCpu(Map<String, Double> secondsByThread, long scoredCount) {
    ObjectNode micros = json.putObject("cpu_micros_by_thread");
    secondsByThread.entrySet().stream()
        .sorted(Map.Entry.<String, Double>comparingByValue().reversed())
        .limit(MAX_REPORTED_THREAD_COUNT)
        .forEach(
            entry ->
                micros.put(entry.getKey(), Math.rint(1e8 * entry.getValue() / scoredCount) / 100));
  }

  void addLatency(Measurement measurement) {
    this.measurement = measurement;
    double[] p99Millis = measurement.getP99MillisBySecond();
    add("worst_second_p99_ms", Arrays.stream(p99Millis).max().orElseThrow());
    add("over_25_ms_count", measurement.getOverBoundCount());
    add("failed_count", measurement.getFailedCount());
    add("p50_ms", measurement.getLatencyMillis(50));
    add("p99_ms", measurement.getLatencyMillis(99));
    add("p999_ms", measurement.getLatencyMillis(99.9));
    add("max_ms", measurement.getLatencyMillis(100));
    add("p99_ms_by_second", p99Millis);
    add(
        "predicted_over_true_fraud_rate",
        measurement
            .getFraudRates(Measurement.Group.ALL, 0, measurement.getSecondCount())
            .getRatio());
  }

  void addLateSeconds(List<LateSecond> seconds) {
    ArrayNode entries = json.putArray("late_seconds");
    for (LateSecond second : seconds) {
      ArrayNode causes =
          entries
              .addObject()
              .put("second", second.second())
              .put("over_25_ms_count", second.getRequestCount())
              .put("stage", second.causes().getFirst().cause().stage())
              .putArray("causes");
      second.causes().stream()
          .limit(MAX_REPORTED_CAUSE_COUNT)
          .forEach(
              count ->
                  causes
                      .addObject()
                      .put("stage", count.cause().stage())
                      .put("detail", count.cause().detail())
                      .put("count", count.requestCount()));
    }
  }

  void addSettings(BenchmarkSettings settings, double clockSpeed) {
    add("offered_rate", settings.rate());
    add("protocol", settings.protocol().toString());
    add("connections", settings.connectionCount());
    add(
        "batch_interval_ms",
        settings.protocol() == Protocol.GRPC && settings.connectionCount() == 0
            ? settings.batchInterval().toNanos() / 1e6
            : 0);
    add("seconds", settings.secondCount());
    add("clock_speed", clockSpeed);
    add("seed", settings.seed());
  }

  void addHedging(Duration delay, ScoreClient.Statistics before, ScoreClient.Statistics after) {
    double requestCount = (double) (after.requestCount() - before.requestCount());
    add("hedge_delay_ms", delay.toNanos() / 1e6);
    add("hedged_share", (after.hedgedCount() - before.hedgedCount()) / requestCount);
    add("retried_share", (after.retriedCount() - before.retriedCount()) / requestCount);
  }

  /** Adds the join's lag and the model's age in the first and last third, to show any growth. */
  void addPipeline(List<ClusterMonitor.Sample> samples) {
    addTrend("join_lag_seconds", samples, sample -> sample.status().getJoinLagSeconds());
    addTrend("model_age_seconds", samples, ClusterMonitor.Sample::modelAgeSeconds);
    if (!samples.isEmpty()) {
      ClusterStatus first = samples.getFirst().status();
      ClusterStatus last = samples.getLast().status();
      add("published_model_count", last.modelVersion() - first.modelVersion());
      add(
          "closing_window_count",
          IntStream.range(0, last.pipeline().windows().size())
              .filter(index -> last.getFrontier(index) > first.getFrontier(index))
              .count());
    }
  }

  private void addTrend(
      String field,
      List<ClusterMonitor.Sample> samples,
      ToDoubleFunction<ClusterMonitor.Sample> getter) {
    double[] values = samples.stream().mapToDouble(getter).toArray();
    int third = Math.ceilDiv(values.length, 3);
    json.putObject(field)
        .put("first_third", round(Arrays.stream(values, 0, third).average().orElse(Double.NaN)))
        .put(
            "last_third",
            round(Arrays.stream(values).skip(values.length - third).average().orElse(Double.NaN)))
        .put("max", round(Arrays.stream(values).max().orElse(Double.NaN)));
  }

  /** Rounds to four significant digits, or to a whole number if that keeps more. */
  private static @Nullable Double round(double value) {
    if (Double.isNaN(value)) {
      return null;
    } else if (Math.abs(value) >= 1000) {
      return Math.rint(Double.isInfinite(value) ? INFINITE_MILLIS : value);
    }
    return new BigDecimal(value).round(new MathContext(4)).doubleValue();
  }
}
