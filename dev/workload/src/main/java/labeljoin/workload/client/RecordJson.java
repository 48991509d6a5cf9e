package labeljoin.workload.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import labeljoin.adminclient.ClusterException;
import labeljoin.workload.api.Example;
import labeljoin.workload.api.Label;
import labeljoin.workload.api.Outcome;
import labeljoin.workload.api.Pipeline;
import labeljoin.workload.api.Prediction;
import labeljoin.workload.api.ScoreReply;
import labeljoin.workload.api.ScoreRequest;
import labeljoin.workload.api.ServedRecord;
import labeljoin.workload.api.SourcedLabel;
import org.jspecify.annotations.Nullable;

/**
 * Decodes records, examples and label events. It reads tokens rather than a tree, so that a float32
 * is rounded once from its text. Each method starts at a value's first token and ends at its last.
 */
final class RecordJson {
  static final JsonFactory FACTORY =
      JsonFactory.builder().enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER).build();

  /** Decodes one value. */
  interface Decoder<T> {
    T decode(JsonParser json) throws IOException;
  }

  private final Map<String, String> featureTypes = new HashMap<>();

  /** A derived feature that is not an aggregate is a float32. */
  private final Map<String, String> aggregateTypes = new HashMap<>();

  RecordJson(Pipeline pipeline) {
    pipeline.features().forEach(feature -> featureTypes.put(feature.name(), feature.type()));
    for (Pipeline.Aggregate aggregate : pipeline.aggregates()) {
      aggregateTypes.put(
          aggregate.name(),
          aggregate.function().endsWith("count")
              ? "int64"
              : "float64".equals(featureTypes.get(aggregate.feature())) ? "float64" : "float32");
    }
  }

  static <T> T decodeBody(byte[] body, Decoder<T> decoder) {
    try (JsonParser json = FACTORY.createParser(body)) {
      json.nextToken();
      return decoder.decode(json);
    } catch (IOException e) {
      throw new ClusterException("a reply is not valid: " + e.getMessage(), e);
    }
  }

  /** Decodes {@code score}, and {@code model_version} if there is one. */
  static ScoreReply decodeReply(JsonParser json) throws IOException {
    float score = Float.NaN;
    int modelVersion = -1;
    for (String field; (field = nextField(json)) != null; ) {
      switch (field) {
        case "score" -> score = json.getFloatValue();
        case "model_version" -> modelVersion = json.getIntValue();
        default -> json.skipChildren();
      }
    }
    return new ScoreReply(score, modelVersion);
  }

  Prediction decodePrediction(JsonParser json) throws IOException {
    List<ServedRecord> records = List.of();
    List<SourcedLabel> labels = List.of();
    List<Example> examples = List.of();
    for (String field; (field = nextField(json)) != null; ) {
      switch (field) {
        case "records" -> records = decodeList(json, item -> decodeExample(item).record());
        case "labels" -> labels = decodeList(json, item -> decodeLabel(item));
        case "examples" -> examples = decodeList(json, this::decodeExample);
        default -> json.skipChildren();
      }
    }
    return new Prediction(records, labels, examples);
  }

  /** An absent field gets a value that fails the audit. A record decodes as a partial example. */
  Example decodeExample(JsonParser json) throws IOException {
    Map<String, Object> features = Map.of();
    Map<String, Number> derivedFeatures = new HashMap<>();
    Map<String, String> scalars = new HashMap<>();
    for (String field; (field = nextField(json)) != null; ) {
      switch (field) {
        case "features" -> features = decodeFeatures(json);
        case "derived_features" -> {
          for (String name; (name = nextField(json)) != null; ) {
            derivedFeatures.put(name, decodeDerivedValue(json, name));
          }
        }
        default -> scalars.put(field, json.skipChildren().getText());
      }
    }
    ScoreRequest request =
        new ScoreRequest(
            scalars.getOrDefault("request_id", ""),
            StatusJson.parseTime(scalars.get("event_time")),
            scalars.getOrDefault("merchant_id", ""),
            features,
            getInteger(scalars, "attempt"));
    float score = Float.parseFloat(scalars.getOrDefault("score", "NaN"));
    ScoreReply reply = new ScoreReply(score, getInteger(scalars, "model_version"));
    return new Example(
        new ServedRecord(request, reply, derivedFeatures),
        scalars.getOrDefault("window", ""),
        new Outcome(
            getInteger(scalars, "label"),
            scalars.get("label_source"),
            getInteger(scalars, "weight")),
        getInteger(scalars, "revision"),
        Long.parseLong(scalars.getOrDefault("cut", "-1")));
  }

  static SourcedLabel decodeLabel(JsonParser json) throws IOException {
    Map<String, String> scalars = new HashMap<>();
    for (String field; (field = nextField(json)) != null; ) {
      scalars.put(field, json.skipChildren().getText());
    }
    return new SourcedLabel(
        scalars.getOrDefault("source", ""),
        new Label(
            scalars.getOrDefault("request_id", ""),
            StatusJson.parseTime(scalars.get("label_time")),
            Label.Value.valueOf(scalars.getOrDefault("label", "").toUpperCase(Locale.ROOT)),
            getInteger(scalars, "revision"),
            scalars.get("label_id"),
            scalars.containsKey("event_time")
                ? StatusJson.parseTime(scalars.get("event_time"))
                : null,
            Boolean.parseBoolean(scalars.get("date_only"))));
  }

  private Number decodeDerivedValue(JsonParser json, String name) throws IOException {
    return switch (aggregateTypes.getOrDefault(name, "float32")) {
      case "int64" -> json.getLongValue();
      case "float64" -> json.getDoubleValue();
      default -> json.getFloatValue();
    };
  }

  private Map<String, Object> decodeFeatures(JsonParser json) throws IOException {
    Map<String, Object> features = HashMap.newHashMap(featureTypes.size());
    for (String name; (name = nextField(json)) != null; ) {
      features.put(
          name,
          switch (featureTypes.getOrDefault(name, "string")) {
            case "float32" -> json.getFloatValue();
            case "float64" -> json.getDoubleValue();
            case "int64" -> json.getLongValue();
            case "bool" -> json.getBooleanValue();
            default -> json.getText();
          });
    }
    return features;
  }

  private static <T> List<T> decodeList(JsonParser json, Decoder<T> decoder) throws IOException {
    List<T> items = new ArrayList<>();
    while (json.nextToken() != JsonToken.END_ARRAY) {
      items.add(decoder.decode(json));
    }
    return items;
  }

  /** Moves to the value of the next member that is not null; returns null at the object's end. */
  private static @Nullable String nextField(JsonParser json) throws IOException {
    String field = json.nextFieldName();
    while (field != null && json.nextToken() == JsonToken.VALUE_NULL) {
      field = json.nextFieldName();
    }
    return field;
  }

  private static int getInteger(Map<String, String> scalars, String field) {
    return Integer.parseInt(scalars.getOrDefault(field, "-1"));
  }
}
