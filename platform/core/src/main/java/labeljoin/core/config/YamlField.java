package labeljoin.core.config;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLAnchorReplayingFactory;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.core.ServiceException;
import labeljoin.core.record.Schema;

/** A value in a YAML document, with its path, so that every error names the field. */
public record YamlField(String path, JsonNode node) {

  /** Parses the first document of {@code yaml}. */
  public static YamlField parse(String yaml) {
    try {
      return new YamlField("", createMapper().readTree(yaml));
    } catch (JsonProcessingException e) {
      throw createSyntaxError(e);
    }
  }

  /** Refuses a second document that is not empty, since {@link #parse} would ignore it. */
  public static void checkSingleDocument(String yaml) {
    try (JsonParser parser = createMapper().createParser(yaml)) {
      parser.readValueAsTree();
      while (parser.nextToken() != null) {
        if (parser.currentToken().isStructStart()) {
          throw ServiceException.invalid(
              "a second YAML document starts on line "
                  + parser.currentTokenLocation().getLineNr()
                  + "; remove the --- before it");
        }
      }
    } catch (IOException e) {
      throw createSyntaxError(e);
    }
  }

  /** The default factory reads an alias as a string that holds its anchor's name. */
  private static YAMLMapper createMapper() {
    return YAMLMapper.builder(new YAMLAnchorReplayingFactory())
        .enable(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
        .build();
  }

  private static ServiceException createSyntaxError(IOException failure) {
    return ServiceException.invalid(
        "the text is not valid YAML: "
            + (failure instanceof JsonProcessingException syntax
                ? syntax.getOriginalMessage()
                : failure.getMessage()));
  }

  public boolean isPresent() {
    return !node.isMissingNode() && !node.isNull();
  }

  public YamlField get(String key) {
    return new YamlField(path.isEmpty() ? key : path + "." + key, node.path(key));
  }

  /** Checks that this is absent, or a mapping with no other keys than {@code keys}. */
  public YamlField checkKeys(String... keys) {
    if (isPresent() && !node.isObject()) {
      throw createError("must be a mapping with the fields " + String.join(", ", keys));
    }
    for (Map.Entry<String, JsonNode> property : node.properties()) {
      if (!List.of(keys).contains(property.getKey())) {
        throw get(property.getKey())
            .createError("is unknown; expected one of " + String.join(", ", keys));
      }
    }
    return this;
  }

  public List<YamlField> getList(int minSize, int maxSize) {
    if (!node.isArray() || node.size() < minSize || node.size() > maxSize) {
      throw createError("must be a list of " + minSize + " to " + maxSize + " items");
    }
    return IntStream.range(0, node.size())
        .mapToObj(index -> new YamlField(path + "[" + index + "]", node.get(index)))
        .toList();
  }

  public String getText() {
    if (!isPresent() || !node.isValueNode()) {
      throw createError(isPresent() ? "must be a single value" : "is required");
    }
    return node.asText();
  }

  /** Returns an RFC 3339 time, whose {@code T} may be a space, as YAML libraries write it. */
  public long getTime() {
    return Times.parseTime(path, getText().replace(' ', 'T'));
  }

  /** Returns a name that is not in {@code usedNames}, and adds it. */
  public String getUniqueName(Set<String> usedNames) {
    String name = getText();
    if (!node.isTextual() || !Schema.isValidName(name)) {
      throw createError(
          "must be a string of 1 to 128 characters; quote it if YAML reads it as a number or a boolean");
    }
    if (!usedNames.add(name)) {
      throw createError("repeats the name \"" + name + "\"");
    }
    return name;
  }

  /** Returns false if this is absent. */
  public boolean getBoolean() {
    if (isPresent() && !node.isBoolean()) {
      throw createError("must be true or false");
    }
    return node.booleanValue();
  }

  public int getInteger(int min, int max) {
    if (!node.isIntegralNumber()
        || !node.canConvertToInt()
        || node.intValue() < min
        || node.intValue() > max) {
      throw createError("must be an integer from " + min + " to " + max);
    }
    return node.intValue();
  }

  /** Returns a number above 0 and at most {@code max}. */
  public double getPositiveNumber(int max, double defaultValue) {
    if (isPresent() && !(node.isNumber() && node.doubleValue() > 0 && node.doubleValue() <= max)) {
      throw createError("must be a number above 0 and at most " + max);
    }
    return isPresent() ? node.doubleValue() : defaultValue;
  }

  public <E extends Enum<E>> E getEnum(Class<E> type) {
    List<String> names =
        Stream.of(type.getEnumConstants())
            .map(value -> value.name().toLowerCase(Locale.ROOT))
            .toList();
    int index = names.indexOf(getText());
    if (index < 0) {
      throw createError(
          "must be one of " + String.join(", ", names) + ", not \"" + getText() + "\"");
    }
    return type.getEnumConstants()[index];
  }

  public ServiceException createError(String problem) {
    return ServiceException.invalid((path.isEmpty() ? "the configuration" : path) + " " + problem);
  }
}
