package labeljoin.server.runtime;

import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.registry.Collector;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleConsumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import labeljoin.core.runtime.Metrics;

/**
 * Registers {@link Metrics} with the Prometheus client, each with the prefix {@code labeljoin_}.
 */
public final class PrometheusMetrics implements Metrics {
  private static final String PREFIX = "labeljoin_";
  private static final double[] BUCKET_SECONDS = {
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 1, 2.5, 10, 60
  };

  /** The histograms whose slow samples are also kept with their times. */
  private static final Map<String, StallLog.Kind> STALL_KINDS =
      Map.of(
          PREFIX + "log_commit_seconds", StallLog.Kind.SYNC,
          PREFIX + "aggregate_call_seconds", StallLog.Kind.AGGREGATES,
          PREFIX + "score_duration_seconds", StallLog.Kind.APPEND);

  private final PrometheusRegistry registry;
  private final Map<String, Counter> counters = new ConcurrentHashMap<>();
  private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();
  private final Map<String, Map<List<String>, DoubleSupplier>> gauges = new ConcurrentHashMap<>();

  public PrometheusMetrics(PrometheusRegistry registry) {
    this.registry = registry;
  }

  /** Returns the finite upper bounds of the buckets of durations. */
  public static double[] getBucketSeconds() {
    return BUCKET_SECONDS.clone();
  }

  @Override
  public LongConsumer addCounter(String name, String help, String... labels) {
    Counter counter =
        counters.computeIfAbsent(
            addPrefix(name),
            key ->
                Counter.builder()
                    .name(key)
                    .help(help)
                    .labelNames(select(labels, 0))
                    .withoutExemplars()
                    .register(registry));
    return counter.labelValues(select(labels, 1))::inc;
  }

  @Override
  public void addGauge(String name, String help, DoubleSupplier value, String... labels) {
    gauges
        .computeIfAbsent(addPrefix(name), key -> registerGauge(key, help, select(labels, 0)))
        .put(List.of(select(labels, 1)), value);
  }

  @Override
  public DoubleConsumer addHistogram(String name, String help, String... labels) {
    Histogram histogram =
        histograms.computeIfAbsent(
            addPrefix(name),
            key ->
                Histogram.builder()
                    .name(key)
                    .help(help)
                    .labelNames(select(labels, 0))
                    .classicOnly()
                    .classicUpperBounds(BUCKET_SECONDS)
                    .withoutExemplars()
                    .register(registry));
    DoubleConsumer observe = histogram.labelValues(select(labels, 1))::observe;
    StallLog.Kind kind = STALL_KINDS.get(addPrefix(name));
    return kind == null
        ? observe
        : observe.andThen(
            seconds -> StallLog.PROCESS.recordStall(kind, "", (long) (seconds * 1e9)));
  }

  @Override
  public void addSampledHistogram(String name, String help, Supplier<HistogramSnapshot> snapshot) {
    Collector collector =
        () -> {
          HistogramSnapshot values = snapshot.get();
          ClassicHistogramBuckets.Builder buckets =
              ClassicHistogramBuckets.builder().bucket(Double.POSITIVE_INFINITY, 0);
          for (int index = 0; index < values.counts().length; index++) {
            buckets.bucket(values.upperBounds()[index], values.counts()[index]);
          }
          return io.prometheus.metrics.model.snapshots.HistogramSnapshot.builder()
              .name(addPrefix(name))
              .help(help)
              .dataPoint(
                  HistogramDataPointSnapshot.builder()
                      .classicHistogramBuckets(buckets.build())
                      .sum(values.sum())
                      .build())
              .build();
        };
    registry.register(collector);
  }

  private Map<List<String>, DoubleSupplier> registerGauge(
      String name, String help, String[] labelNames) {
    Map<List<String>, DoubleSupplier> series = new ConcurrentHashMap<>();
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(labelNames)
        .callback(
            callback ->
                series.forEach(
                    (labelValues, value) ->
                        callback.call(value.getAsDouble(), labelValues.toArray(String[]::new))))
        .register(registry);
    return series;
  }

  private static String addPrefix(String name) {
    return name.startsWith(PREFIX) ? name : PREFIX + name;
  }

  /** Returns the names ({@code parity} 0) or the values (1) of {@code labels}. */
  private static String[] select(String[] labels, int parity) {
    return IntStream.range(0, labels.length / 2)
        .mapToObj(index -> labels[2 * index + parity])
        .toArray(String[]::new);
  }
}
