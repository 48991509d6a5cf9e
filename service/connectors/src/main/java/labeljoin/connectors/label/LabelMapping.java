package labeljoin.connectors.label;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;
import labeljoin.connectors.ConnectorException;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.config.YamlField;
import labeljoin.core.request.RequestRules;
import org.jspecify.annotations.Nullable;

/**
 * Converts another system's JSON events to labels as {@code POST /v1/labels} takes them. Its fields
 * are JSON pointers. docs/connectors.md describes the file.
 */
public final class LabelMapping {
  private static final int MAX_LIST_SIZE = 10_000;
  private static final String ANY_VALUE = "*";
  private static final Pattern DATE = Pattern.compile("\\d{4}-\\d{2}-\\d{2}");

  /** The years 1973 to 9999. Seconds that are read as milliseconds, or the reverse, are outside. */
  private static final long MIN_EPOCH_MILLIS = 100_000_000_000L;

  private static final long MAX_EPOCH_MILLIS = 253_402_300_799_999L;

  private enum TimeFormat {
    RFC3339,
    EPOCH_SECONDS,
    EPOCH_MILLIS
  }

  private enum Action {
    FRAUD,
    LEGIT,
    DECLINED,
    WITHDRAWN,
    SKIP,
    REJECT
  }

  /**
   * Holds if the field has one of {@code values}; if there are none, if the field is absent or
   * null.
   */
  private record Condition(JsonPointer pointer, List<String> values) {
    boolean matches(JsonNode item) {
      JsonNode value = item.at(pointer);
      if (value.isMissingNode() || value.isNull()) {
        return values.isEmpty();
      }
      return values.contains(ANY_VALUE)
          || (value.isValueNode() && values.contains(value.asText().strip()));
    }
  }

  private record Rule(
      String path, List<Condition> conditions, Action action, @Nullable Integer revision) {}

  private final @Nullable JsonPointer itemsPointer;
  private final boolean aliased;
  private final JsonPointer keyPointer;
  private final JsonPointer timePointer;
  private final TimeFormat timeFormat;
  private final @Nullable JsonPointer labelIdPointer;
  private final @Nullable JsonPointer eventTimePointer;
  private final @Nullable JsonPointer revisionPointer;
  private final List<Rule> rules;

  private LabelMapping(YamlField root) {
    root.checkKeys(
        "items",
        "request_id",
        "alias",
        "label_id",
        "event_time",
        "label_time",
        "time_format",
        "revision",
        "rules");
    aliased = root.get("alias").isPresent();
    RequestRules.checkLabelKey(root.get("request_id").isPresent(), aliased);
    itemsPointer = parseOptionalPointer(root.get("items"));
    keyPointer = parsePointer(root.get(getKeyName()));
    timePointer = parsePointer(root.get("label_time"));
    labelIdPointer = parseOptionalPointer(root.get("label_id"));
    eventTimePointer = parseOptionalPointer(root.get("event_time"));
    YamlField format = root.get("time_format");
    timeFormat = format.isPresent() ? format.getEnum(TimeFormat.class) : TimeFormat.RFC3339;
    revisionPointer = parseOptionalPointer(root.get("revision"));
    rules =
        root.get("rules").getList(1, MAX_LIST_SIZE).stream().map(LabelMapping::parseRule).toList();
  }

  /**
   * Throws {@link ConnectorException}, which names the file and the field, if the mapping is
   * invalid.
   */
  public static LabelMapping readFile(Path file) throws IOException {
    try {
      String yaml = Files.readString(file);
      YamlField.checkSingleDocument(yaml);
      return new LabelMapping(YamlField.parse(yaml));
    } catch (ServiceException invalid) {
      throw new ConnectorException(file + ": " + invalid.getMessage(), invalid);
    }
  }

  public boolean isAliased() {
    return aliased;
  }

  /** Returns the field of a converted label that has its key. */
  public String getKeyName() {
    return aliased ? "alias" : "request_id";
  }

  /**
   * Returns the labels of {@code event}, possibly none. Throws {@link ConnectorException} with the
   * reason.
   */
  public List<JsonNode> convertEvent(JsonNode event) {
    Iterable<JsonNode> items = List.of(event);
    if (itemsPointer != null) {
      if (!event.at(itemsPointer).isArray()) {
        throw new ConnectorException("has no array at " + itemsPointer);
      }
      items = event.at(itemsPointer);
    }
    List<JsonNode> labels = new ArrayList<>();
    for (JsonNode item : items) {
      Rule rule = findRule(item);
      if (rule.action != Action.SKIP) {
        labels.add(createLabel(item, rule));
      }
    }
    return labels;
  }

  private Rule findRule(JsonNode item) {
    for (Rule rule : rules) {
      if (rule.conditions.stream().allMatch(condition -> condition.matches(item))) {
        if (rule.action == Action.REJECT) {
          throw new ConnectorException("is rejected by " + rule.path + " of the mapping");
        }
        return rule;
      }
    }
    throw new ConnectorException("matches no rule of the mapping");
  }

  private JsonNode createLabel(JsonNode item, Rule rule) {
    ObjectNode label = JsonNodeFactory.instance.objectNode();
    label.put(getKeyName(), readId(item, keyPointer));
    if (labelIdPointer != null) {
      label.put("label_id", readId(item, labelIdPointer));
    }
    if (eventTimePointer != null) {
      label.put("event_time", readTime(item.at(eventTimePointer).asText(), eventTimePointer));
    }
    String time = item.at(timePointer).asText();
    if (DATE.matcher(time).matches()) {
      label.put("date_only", true);
      time += "T00:00:00Z";
    }
    label.put("label_time", readTime(time, timePointer));
    label.put("label", rule.action.name().toLowerCase(Locale.ROOT));
    if (rule.revision != null) {
      label.put("revision", rule.revision);
    } else if (revisionPointer != null && !item.at(revisionPointer).isMissingNode()) {
      label.set("revision", item.at(revisionPointer));
    }
    return label;
  }

  private static String readId(JsonNode item, JsonPointer pointer) {
    JsonNode id = item.at(pointer);
    if (!id.isTextual() && !id.isIntegralNumber()) {
      throw new ConnectorException("has no string or integer at " + pointer);
    }
    return id.asText();
  }

  private String readTime(String text, JsonPointer pointer) {
    String field = "the time at " + pointer;
    try {
      if (timeFormat == TimeFormat.RFC3339) {
        return Times.formatTime(Times.parseTime(field, text));
      }
      long unitMillis = timeFormat == TimeFormat.EPOCH_SECONDS ? 1000 : 1;
      return Times.formatTime(
          unitMillis
              * RequestRules.parseInteger(
                  field, text, MIN_EPOCH_MILLIS / unitMillis, MAX_EPOCH_MILLIS / unitMillis));
    } catch (ServiceException invalid) {
      throw new ConnectorException(
          "does not fit time_format "
              + timeFormat.name().toLowerCase(Locale.ROOT)
              + ": "
              + invalid.getMessage(),
          invalid);
    }
  }

  private static Rule parseRule(YamlField rule) {
    YamlField when = rule.checkKeys("when", "label", "revision").get("when");
    if (when.isPresent() && !when.node().isObject()) {
      throw when.createError("must be a mapping from JSON pointers to values");
    }
    List<Condition> conditions = new ArrayList<>();
    for (Map.Entry<String, JsonNode> property : when.node().properties()) {
      YamlField expected = when.get(property.getKey());
      List<YamlField> values =
          expected.node().isArray()
              ? expected.getList(1, MAX_LIST_SIZE)
              : expected.isPresent() ? List.of(expected) : List.of();
      conditions.add(
          new Condition(
              compilePointer(expected, property.getKey()),
              values.stream().map(LabelMapping::parseValue).toList()));
    }
    YamlField revision = rule.get("revision");
    return new Rule(
        rule.path(),
        conditions,
        rule.get("label").getEnum(Action.class),
        revision.isPresent() ? revision.getInteger(0, Integer.MAX_VALUE) : null);
  }

  /** YAML would read {@code 10.10} as 10.1 and {@code 010} as 8, which then never match. */
  private static String parseValue(YamlField value) {
    if (!value.node().isTextual()) {
      throw value.createError("must be a string; quote a number or a boolean");
    }
    return value.getText();
  }

  private static @Nullable JsonPointer parseOptionalPointer(YamlField field) {
    return field.isPresent() ? parsePointer(field) : null;
  }

  private static JsonPointer parsePointer(YamlField field) {
    return compilePointer(field, field.getText());
  }

  private static JsonPointer compilePointer(YamlField field, String text) {
    if (!text.startsWith("/")) {
      throw field.createError("must be a JSON pointer, such as /data/object/id");
    }
    return JsonPointer.compile(text);
  }
}
