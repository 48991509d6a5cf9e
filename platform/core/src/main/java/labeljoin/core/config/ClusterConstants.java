package labeljoin.core.config;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import labeljoin.core.format.Sha256;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.Schema;

/**
 * The fingerprint of what {@code init} fixed: a digest of each value, by the name of its field. It
 * is stored with a node's data and sent to its peers, so the text that is hashed must never change.
 * A field that one side lacks is not compared, so that a later release can add some.
 */
public record ClusterConstants(Map<String, String> digestsByField) {
  private static final int DIGEST_LENGTH = 16;

  public static ClusterConstants compute(ClusterSpec cluster) {
    PipelineConfig config = cluster.config();
    Map<String, Object> values = new TreeMap<>();
    values.put("id_hash_key", cluster.idHashKey());
    values.put("clock_anchor_wall_millis", cluster.clockAnchorWallMillis());
    // Addresses decide nothing about the data, and a wrong one fails visibly.
    values.put(
        "initial_nodes",
        joinItems(
            cluster.initialNodes(),
            node ->
                List.of(
                    node.id(),
                    node.zone(),
                    node.roles().stream().map(Role::getPublicName).sorted().toList())));
    values.put("clock.origin", String.valueOf(config.clockOrigin()));
    values.put("clock.speed", Double.doubleToLongBits(config.clockSpeed()));
    values.put(
        "features",
        joinItems(
            config.initialSchema().features(),
            feature -> List.of(feature.name(), feature.type().getPublicName())));
    List<Schema.Feature> features = config.initialSchema().features();
    if (features.stream().anyMatch(feature -> feature.logOnly() || feature.aggregate() != null)) {
      values.put("features.log_only", joinItems(features, feature -> List.of(feature.logOnly())));
      values.put("aggregates", joinItems(features, ClusterConstants::listAggregateValues));
    }
    values.put(
        "label_sources",
        joinItems(
            config.labelSources(),
            source -> List.of(source.name(), source.partitionCount(), source.minDelayMillis())));
    values.put("windows", joinItems(config.windows(), window -> List.of(window.name())));
    values.put("retention", config.retentionMillis());
    values.put("dedupe_window", config.dedupeWindowMillis());
    values.put("training.interval", config.trainingIntervalMillis());
    values.put(
        "training.completeness_threshold", Double.doubleToLongBits(config.completenessThreshold()));
    // A release may change the default.
    values.put(
        "training.delay_prior",
        config.delayPrior().equals(DelayPrior.CARD_PAYMENTS)
            ? "default"
            : joinItems(
                config.delayPrior().points(),
                point -> List.of(point.delayMillis(), Double.doubleToLongBits(point.share()))));
    Map<String, String> digests = new TreeMap<>();
    values.forEach(
        (field, value) ->
            digests.put(
                field,
                Sha256.computeHash(value.toString().getBytes(StandardCharsets.UTF_8))
                    .substring(0, DIGEST_LENGTH)));
    return new ClusterConstants(digests);
  }

  /** Returns the names of the fields whose values differ. */
  public List<String> listDifferences(ClusterConstants other) {
    return digestsByField.entrySet().stream()
        .filter(
            entry ->
                !other
                    .digestsByField
                    .getOrDefault(entry.getKey(), entry.getValue())
                    .equals(entry.getValue()))
        .map(Map.Entry::getKey)
        .sorted()
        .toList();
  }

  private static List<?> listAggregateValues(Schema.Feature feature) {
    Aggregate aggregate = feature.aggregate();
    return aggregate == null
        ? List.of()
        : List.of(
            aggregate.keyIndex(),
            aggregate.function().getPublicName(),
            aggregate.inputIndex(),
            aggregate.windowMillis());
  }

  private static <T> String joinItems(List<T> items, Function<T, List<?>> getValues) {
    return items.stream()
        .map(item -> getValues.apply(item).toString())
        .collect(Collectors.joining("\n"));
  }
}
