package labeljoin.core.config;

import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.core.record.Aggregate;
import labeljoin.core.record.DerivedFeatures;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;

/** Parses and validates the declaration of an aggregate. */
public final class AggregateParser {
  private static final String MERCHANT_ID = "merchant_id";

  private AggregateParser() {}

  /** Returns the schema entry of {@code item}, which follows {@code features}. */
  static Schema.Feature parseAggregate(
      YamlField item, List<Schema.Feature> features, long retentionMillis) {
    return parseAggregate(item, features, features, retentionMillis);
  }

  /** Parses an addition to {@code schema}, which may have the name of one of its aggregates. */
  public static Schema.Feature parseAddition(YamlField item, Schema schema, long retentionMillis) {
    return parseAggregate(item, schema.features(), schema.listCallerFeatures(), retentionMillis);
  }

  private static Schema.Feature parseAggregate(
      YamlField item,
      List<Schema.Feature> features,
      List<Schema.Feature> nameOwners,
      long retentionMillis) {
    item.checkKeys("name", "key", "function", "feature", "window");
    Set<String> usedNames =
        Stream.concat(nameOwners.stream().map(Schema.Feature::name), DerivedFeatures.NAMES.stream())
            .collect(Collectors.toSet());
    String name = item.get("name").getUniqueName(usedNames);
    int keyIndex = parseKey(item.get("key"), features);
    Aggregate.Function function = item.get("function").getEnum(Aggregate.Function.class);
    int inputIndex = parseInput(item.get("feature"), function, features);
    YamlField window = item.get("window");
    long windowMillis = Times.parseDuration(window.path(), window.getText());
    if (windowMillis == 0 || windowMillis > retentionMillis) {
      throw window.createError("must be longer than 0, and at most retention");
    }
    FeatureType type =
        !function.isArithmetic()
            ? FeatureType.INT64
            : features.get(inputIndex).type() == FeatureType.FLOAT64
                ? FeatureType.FLOAT64
                : FeatureType.FLOAT32;
    return Schema.Feature.createAggregate(
        name, type, new Aggregate(keyIndex, function, inputIndex, window.getText(), windowMillis));
  }

  private static int parseKey(YamlField field, List<Schema.Feature> features) {
    int index = findFeature(field, features);
    if (index >= 0
        && features.get(index).type() != FeatureType.STRING
        && features.get(index).type() != FeatureType.INT64) {
      throw field.createError(
          "must be merchant_id, or a string or int64 feature; "
              + describeType(features.get(index)));
    }
    Stream<Integer> earlierKeys =
        features.stream()
            .filter(feature -> !feature.retired())
            .map(Schema.Feature::aggregate)
            .filter(Objects::nonNull)
            .map(Aggregate::keyIndex);
    if (Stream.concat(earlierKeys, Stream.of(index)).distinct().count() > Aggregate.MAX_KEY_COUNT) {
      throw field.createError("exceeds the limit of " + Aggregate.MAX_KEY_COUNT + " keys");
    }
    return index;
  }

  private static int parseInput(
      YamlField field, Aggregate.Function function, List<Schema.Feature> features) {
    if (!function.hasInput()) {
      if (field.isPresent()) {
        throw field.createError("is not allowed with the function " + function.getPublicName());
      }
      return Aggregate.NO_INPUT;
    }
    int index = findFeature(field, features);
    if (function.isArithmetic()
        && (index < 0 || features.get(index).type() == FeatureType.STRING)) {
      throw field.createError(
          "must be a number or a bool for the function %s; %s is a string"
              .formatted(function.getPublicName(), field.getText()));
    }
    return index;
  }

  /** A caller's feature with the name {@code merchant_id} would be ambiguous. */
  private static int findFeature(YamlField field, List<Schema.Feature> features) {
    String name = field.getText();
    int index = features.stream().map(Schema.Feature::name).toList().indexOf(name);
    if (name.equals(MERCHANT_ID)) {
      if (index >= 0) {
        throw field.createError("is ambiguous, since a feature has the name merchant_id");
      }
      return Aggregate.MERCHANT_ID;
    } else if (index < 0 || features.get(index).aggregate() != null) {
      throw field.createError("must be merchant_id or a name in features, not \"" + name + "\"");
    }
    return index;
  }

  private static String describeType(Schema.Feature feature) {
    return feature.name() + " is a " + feature.type().getPublicName();
  }
}
