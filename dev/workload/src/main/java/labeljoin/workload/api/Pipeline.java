package labeljoin.workload.api;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A cluster's configuration, without its clock. Durations are milliseconds of event time.
 *
 * @param sources in ascending precedence
 * @param windows in ascending length
 */
public record Pipeline(
    List<Feature> features,
    List<Source> sources,
    List<Window> windows,
    long retentionMillis,
    long dedupeWindowMillis,
    long trainingIntervalMillis,
    double completenessThreshold,
    List<Aggregate> aggregates) {
  public static final long MINUTE = 60_000;
  public static final long HOUR = 60 * MINUTE;
  public static final long DAY = 24 * HOUR;

  /** Creates a pipeline without aggregates. */
  public Pipeline(
      List<Feature> features,
      List<Source> sources,
      List<Window> windows,
      long retentionMillis,
      long dedupeWindowMillis,
      long trainingIntervalMillis,
      double completenessThreshold) {
    this(
        features,
        sources,
        windows,
        retentionMillis,
        dedupeWindowMillis,
        trainingIntervalMillis,
        completenessThreshold,
        List.of());
  }

  /** The declaration of an aggregate. {@code feature} is null for count and fraud_count. */
  public record Aggregate(
      String name, String key, String function, @Nullable String feature, long windowMillis) {}

  /** A feature; {@code type} is float32, float64, int64, bool or string. */
  public record Feature(String name, String type, boolean isLogOnly) {
    public Feature(String name, String type) {
      this(name, type, false);
    }
  }

  /** A label source. */
  public record Source(String name, int partitionCount, long minDelayMillis) {}

  /** An attribution window, which has examples for the event times after {@code startTime}. */
  public record Window(String name, long lengthMillis, long startTime) {
    public Window(String name, long lengthMillis) {
      this(name, lengthMillis, CutInfo.NO_TIME);
    }

    public static Window ofLength(long lengthMillis) {
      return new Window(formatDuration(lengthMillis), lengthMillis);
    }
  }

  /** Returns whether {@code other} has the same features, sources and windows. */
  public boolean hasSameSchema(Pipeline other) {
    return features.equals(other.features)
        && sources.equals(other.sources)
        && windows.equals(other.windows);
  }

  public Window getLongestWindow() {
    return windows.getLast();
  }

  /**
   * Raises the retention, if necessary, to one hour of wall time at {@code clockSpeed}, so that
   * nothing expires while a run is audited.
   */
  public Pipeline withAuditableRetention(double clockSpeed) {
    long dayCount = (long) Math.ceil(clockSpeed * HOUR / DAY);
    return new Pipeline(
        features,
        sources,
        windows,
        Math.max(retentionMillis, dayCount * DAY),
        dedupeWindowMillis,
        trainingIntervalMillis,
        completenessThreshold,
        aggregates);
  }

  public Pipeline withAggregates(List<Aggregate> newAggregates) {
    return new Pipeline(
        features,
        sources,
        windows,
        retentionMillis,
        dedupeWindowMillis,
        trainingIntervalMillis,
        completenessThreshold,
        newAggregates);
  }

  /** Returns the precedence of the source {@code name}; a higher index wins. */
  public int getSourceIndex(String name) {
    for (int index = 0; index < sources.size(); index++) {
      if (sources.get(index).name().equals(name)) {
        return index;
      }
    }
    throw new IllegalArgumentException("unknown source " + name);
  }

  /** Returns the configuration file of a cluster whose clock starts at {@code clockOrigin}. */
  public String formatYaml(long clockOrigin, double clockSpeed) {
    StringBuilder yaml = new StringBuilder();
    yaml.append("clock: {origin: " + Instant.ofEpochMilli(clockOrigin));
    yaml.append(", speed: " + clockSpeed + "}\nfeatures:\n");
    for (Feature feature : features) {
      yaml.append("  - {name: " + quote(feature.name()) + ", type: " + feature.type());
      yaml.append(feature.isLogOnly() ? ", log_only: true}\n" : "}\n");
    }
    yaml.append(aggregates.isEmpty() ? "" : "aggregates:\n");
    for (Aggregate aggregate : aggregates) {
      yaml.append("  - {name: " + quote(aggregate.name()) + ", key: " + quote(aggregate.key()));
      yaml.append(", function: " + aggregate.function());
      if (aggregate.feature() != null) {
        yaml.append(", feature: " + quote(aggregate.feature()));
      }
      yaml.append(", window: " + formatDuration(aggregate.windowMillis()) + "}\n");
    }
    yaml.append("label_sources:\n");
    for (Source source : sources) {
      yaml.append("  - {name: " + quote(source.name()));
      yaml.append(", partitions: " + source.partitionCount());
      if (source.minDelayMillis() > 0) {
        yaml.append(", min_delay: " + formatDuration(source.minDelayMillis()));
      }
      yaml.append("}\n");
    }
    yaml.append("windows: " + windows.stream().map(Window::name).toList() + "\n");
    yaml.append("retention: " + formatDuration(retentionMillis) + "\n");
    yaml.append("dedupe_window: " + formatDuration(dedupeWindowMillis) + "\n");
    yaml.append("training: {interval: " + formatDuration(trainingIntervalMillis));
    yaml.append(", completeness_threshold: " + completenessThreshold + "}\n");
    return yaml.toString();
  }

  private static String quote(String text) {
    return "'" + text.replace("'", "''") + "'";
  }

  /** Formats {@code millis} in the largest unit that divides it. */
  public static String formatDuration(long millis) {
    long[] unitMillis = {DAY, HOUR, MINUTE, 1000};
    for (int unit = 0; unit < unitMillis.length; unit++) {
      if (millis % unitMillis[unit] == 0) {
        return millis / unitMillis[unit] + "dhms".substring(unit, unit + 1);
      }
    }
    return millis + "ms";
  }
}
