package labeljoin.connectors.kafka;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import labeljoin.api.v1.Label;
import labeljoin.connectors.ConnectorException;
import labeljoin.connectors.label.JsonObjects;
import labeljoin.connectors.label.LabelMapping;
import labeljoin.connectors.label.LabelValues;
import labeljoin.core.ServiceException;
import labeljoin.core.config.TimeParser;
import labeljoin.core.config.Times;
import labeljoin.core.request.FieldNames;
import labeljoin.core.request.RequestRules;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * What the JSON value of a Kafka record holds: a label as {@code POST /v1/labels} takes it, a
 * {@code watermark}, or both. The value may have Kafka Connect's envelope or a schema registry's
 * prefix. With a {@link LabelMapping}, it is an event that has any number of labels, or a {@code
 * watermark} alone.
 */
record LabelMessage(List<Label> labels, @Nullable Long watermark) {
  private static final FieldNames FIELDS =
      new FieldNames(
          2,
          "label_time",
          "label",
          "request_id",
          "revision",
          "watermark",
          "alias",
          "label_id",
          "event_time",
          "date_only");
  private static final int WATERMARK_MASK = 1 << 4;

  /** A zero byte and a schema id. */
  private static final int REGISTRY_PREFIX_BYTES = 5;

  /** Throws {@link ConnectorException} with the reason if the value is malformed. */
  static LabelMessage parse(ConsumerRecord<byte[], byte[]> record, @Nullable LabelMapping mapping) {
    // A tombstone is no label.
    if (record.value() == null) {
      return new LabelMessage(List.of(), null);
    }
    JsonNode value = parsePayload(record);
    try {
      if (mapping != null && !(value.size() == 1 && value.has("watermark"))) {
        return new LabelMessage(
            mapping.convertEvent(value).stream().map(LabelMessage::parseLabel).toList(), null);
      }
      int seenMask = 0;
      for (Map.Entry<String, JsonNode> field : value.properties()) {
        int mask = FIELDS.markSeen(seenMask, field.getKey());
        // A message with a schema has null in the fields that it does not use.
        seenMask = field.getValue().isNull() ? seenMask : mask;
      }
      // Any other field may hold a label, which the watermark would pass.
      if (seenMask == WATERMARK_MASK
          && value.valueStream().filter(field -> !field.isNull()).count() == 1) {
        return new LabelMessage(List.of(), parseTime(value, "watermark"));
      }
      RequestRules.checkLabelKey(value.hasNonNull("request_id"), value.hasNonNull("alias"));
      FIELDS.checkRequired(seenMask);
      return new LabelMessage(
          List.of(parseLabel(value)),
          (seenMask & WATERMARK_MASK) == 0 ? null : parseTime(value, "watermark"));
    } catch (ServiceException e) {
      throw new ConnectorException(e.getMessage(), e);
    }
  }

  private static JsonNode parsePayload(ConsumerRecord<byte[], byte[]> record) {
    JsonNode value = JsonObjects.parse(decodeText(record.value()));
    if (value.size() == 2 && value.has("schema") && value.has("payload")) {
      JsonNode payload = value.get("payload");
      return payload.isTextual() ? JsonObjects.parse(payload.textValue()) : payload;
    }
    return value;
  }

  private static String decodeText(byte[] value) {
    if (value.length == 0) {
      throw new ConnectorException("has no value");
    }
    int start = value[0] == 0 && value.length > REGISTRY_PREFIX_BYTES ? REGISTRY_PREFIX_BYTES : 0;
    if (start > 0 && value[start] != '{') {
      throw new ConnectorException(
          "has a schema registry's prefix and a binary encoding, such as Avro or Protobuf; only JSON is supported");
    }
    try {
      String text =
          StandardCharsets.UTF_8
              .newDecoder()
              .decode(ByteBuffer.wrap(value, start, value.length - start))
              .toString();
      return text.startsWith("\ufeff") ? text.substring(1) : text;
    } catch (CharacterCodingException e) {
      throw new ConnectorException("is not UTF-8 text; only JSON is supported", e);
    }
  }

  private static Label parseLabel(JsonNode value) {
    boolean aliased = value.hasNonNull("alias");
    String keyName = aliased ? "alias" : "request_id";
    String key = getText(value, keyName);
    RequestRules.checkId(keyName, key);
    Label.Builder label =
        aliased ? Label.newBuilder().setAlias(key) : Label.newBuilder().setRequestId(key);
    if (value.hasNonNull("label_id")) {
      RequestRules.checkId("label_id", getText(value, "label_id"));
      label.setLabelId(getText(value, "label_id"));
    }
    if (value.hasNonNull("event_time")) {
      label.setEventTimeMs(parseTime(value, "event_time"));
    }
    if (value.hasNonNull("date_only") && !value.get("date_only").isBoolean()) {
      throw ServiceException.invalid("date_only must be true or false");
    }
    return label
        .setDateOnly(value.path("date_only").booleanValue())
        .setLabelTimeMs(parseTime(value, "label_time"))
        .setValue(LabelValues.parseValue(getText(value, "label")))
        .setRevision(
            value.hasNonNull("revision")
                ? LabelValues.parseRevision(value.get("revision").toString())
                : 0)
        .build();
  }

  private static long parseTime(JsonNode value, String field) {
    if (!value.path(field).isTextual()) {
      throw TimeParser.refuseTime(field);
    }
    return Times.parseTime(field, value.path(field).textValue());
  }

  private static String getText(JsonNode value, String field) {
    if (!value.path(field).isTextual()) {
      throw ServiceException.invalid(field + " must be a string");
    }
    return value.path(field).textValue();
  }
}
