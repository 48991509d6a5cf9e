package labeljoin.core.config;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import labeljoin.core.ServiceException;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.LabelSource;
import labeljoin.core.record.Schema;
import labeljoin.core.record.Window;

/**
 * Parses and validates the user's YAML configuration. An error is a {@link ServiceException} that
 * names the field.
 */
public final class ConfigParser {
  private static final int MAX_SPEED = 86_400;
  private static final String MAX_DURATION = "36500d";
  private static final List<String> DEFAULT_WINDOWS = List.of("1h", "1d", "7d", "30d", "60d");

  private ConfigParser() {}

  public static PipelineConfig parse(String yaml) {
    YamlField root =
        YamlField.parse(yaml)
            .checkKeys(
                "clock",
                "features",
                "aggregates",
                "label_sources",
                "windows",
                "retention",
                "dedupe_window",
                "cold_storage",
                "training");
    YamlField clock = root.get("clock").checkKeys("origin", "speed");
    YamlField training =
        root.get("training").checkKeys("interval", "completeness_threshold", "delay_prior");
    YamlField origin = clock.get("origin");
    List<Window> windows = parseWindows(root.get("windows"));
    long retention = parsePositiveDuration(root.get("retention"), "180d");
    if (retention < windows.getLast().lengthMillis()) {
      throw root.get("retention")
          .createError("must be at least the longest window, " + windows.getLast().name());
    }
    return new PipelineConfig(
        origin.isPresent() ? origin.getTime() : null,
        clock.get("speed").getPositiveNumber(MAX_SPEED, 1),
        parseSchema(root.get("features"), root.get("aggregates"), retention),
        parseSources(root.get("label_sources")),
        windows,
        retention,
        parseDuration(root.get("dedupe_window"), "24h"),
        parsePositiveDuration(training.get("interval"), "15m"),
        training.get("completeness_threshold").getPositiveNumber(1, 0.98),
        parseDelayPrior(training.get("delay_prior")),
        root.get("cold_storage").isPresent() ? parseColdStorage(root.get("cold_storage")) : null);
  }

  /** Parses the field {@code cold_storage}, or a request's body with the same fields. */
  public static ColdStorage parseColdStorage(YamlField field) {
    field.checkKeys("url", "endpoint", "region", "hot_period");
    YamlField endpoint = field.get("endpoint");
    YamlField region = field.get("region");
    return new ColdStorage(
        BucketLocation.parse(
            field.path().isEmpty() ? "" : field.path() + ".",
            field.get("url").getText(),
            endpoint.isPresent() ? endpoint.getText() : null,
            region.isPresent() ? region.getText() : null),
        parsePositiveDuration(field.get("hot_period"), "2d"));
  }

  private static DelayPrior parseDelayPrior(YamlField field) {
    if (!field.isPresent()) {
      return DelayPrior.CARD_PAYMENTS;
    }
    if (!field.node().isObject() || field.node().isEmpty()) {
      throw field.createError("must map delays to shares, such as {1d: 0.3, 30d: 1}");
    }
    List<DelayPrior.Point> points = new ArrayList<>();
    for (Map.Entry<String, JsonNode> property : field.node().properties()) {
      YamlField item = field.get(property.getKey());
      long delayMillis = Times.parseDuration(item.path(), property.getKey());
      double share = item.getPositiveNumber(1, 0);
      DelayPrior.Point previous =
          points.isEmpty() ? new DelayPrior.Point(0, Double.MIN_VALUE) : points.getLast();
      if (delayMillis <= previous.delayMillis() || share < previous.share()) {
        throw item.createError(
            "must have a delay and a share above 0; delays must ascend, and shares must not descend");
      }
      points.add(new DelayPrior.Point(delayMillis, share));
    }
    return new DelayPrior(List.copyOf(points));
  }

  private static Schema parseSchema(YamlField field, YamlField aggregates, long retentionMillis) {
    Set<String> names = new HashSet<>();
    List<Schema.Feature> features = new ArrayList<>();
    for (YamlField item : field.getList(0, Schema.MAX_FEATURE_COUNT)) {
      item.checkKeys("name", "type", "log_only");
      features.add(
          new Schema.Feature(
              item.get("name").getUniqueName(names),
              item.get("type").getEnum(FeatureType.class),
              false,
              item.get("log_only").getBoolean()));
    }
    if (aggregates.isPresent()) {
      for (YamlField item : aggregates.getList(0, Aggregate.MAX_AGGREGATE_COUNT)) {
        features.add(AggregateParser.parseAggregate(item, features, retentionMillis));
      }
    }
    return new Schema(List.copyOf(features));
  }

  private static List<LabelSource> parseSources(YamlField field) {
    Set<String> names = new HashSet<>();
    List<LabelSource> sources = new ArrayList<>();
    for (YamlField item : field.getList(1, PipelineConfig.MAX_SOURCE_COUNT)) {
      item.checkKeys("name", "partitions", "min_delay");
      sources.add(parseSource(item, names));
    }
    int feedCount = sources.stream().mapToInt(LabelSource::partitionCount).sum();
    if (feedCount > PipelineConfig.MAX_FEED_COUNT) {
      throw field.createError(
          "must have at most "
              + PipelineConfig.MAX_FEED_COUNT
              + " partitions in total, not "
              + feedCount);
    }
    return List.copyOf(sources);
  }

  /** Parses an item of {@code label_sources}, or a request's body with the same fields. */
  public static LabelSource parseSource(YamlField item, Set<String> usedNames) {
    YamlField partitions = item.get("partitions");
    return new LabelSource(
        item.get("name").getUniqueName(usedNames),
        partitions.isPresent()
            ? partitions.getInteger(1, PipelineConfig.MAX_PARTITIONS_PER_SOURCE)
            : 1,
        parseDuration(item.get("min_delay"), "0s"));
  }

  /** Parses a required duration, such as a window or the retention. */
  public static long parsePositiveDuration(YamlField field) {
    return parsePositiveDuration(field, field.getText());
  }

  private static List<Window> parseWindows(YamlField field) {
    if (!field.isPresent()) {
      return DEFAULT_WINDOWS.stream()
          .map(name -> new Window(name, Times.parseDuration(field.path(), name)))
          .toList();
    }
    TreeMap<Long, Window> windows = new TreeMap<>();
    for (YamlField item : field.getList(1, PipelineConfig.MAX_WINDOW_COUNT)) {
      Window window = new Window(item.getText(), parsePositiveDuration(item));
      Window duplicate = windows.put(window.lengthMillis(), window);
      if (duplicate != null) {
        throw item.createError("has the same length as window " + duplicate.name());
      }
    }
    return List.copyOf(windows.values());
  }

  private static long parsePositiveDuration(YamlField field, String defaultText) {
    long millis = parseDuration(field, defaultText);
    if (millis == 0) {
      throw field.createError("must be longer than 0");
    }
    return millis;
  }

  private static long parseDuration(YamlField field, String defaultText) {
    long millis =
        Times.parseDuration(field.path(), field.isPresent() ? field.getText() : defaultText);
    if (millis > Times.parseDuration(field.path(), MAX_DURATION)) {
      throw field.createError("must be at most " + MAX_DURATION);
    }
    return millis;
  }
}
