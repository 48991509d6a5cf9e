package labeljoin.connectors.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import labeljoin.api.v1.Label;
import labeljoin.api.v1.LabelValue;
import labeljoin.connectors.ConnectorException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelMessageTest {
  private static final String FIELDS =
      "\"request_id\": \"a\", \"label_time\": \"1970-01-01T00:00:01Z\", \"label\": \"fraud\"";
  private static final String LABEL = "{" + FIELDS + ", \"revision\": 1}";
  private static final String WATERMARK = "\"watermark\": \"1970-01-01T00:00:02Z\"";

  private static LabelMessage parseMessage(String value) {
    return LabelMessage.parse(
        new ConsumerRecord<>("t", 0, 0, null, value.getBytes(StandardCharsets.ISO_8859_1)), null);
  }

  @Test
  void aTombstoneHasNoLabelAndNoWatermark() {
    assertThat(LabelMessage.parse(new ConsumerRecord<>("t", 0, 0, new byte[1], null), null))
        .isEqualTo(new LabelMessage(List.of(), null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        LABEL,
        "{" + FIELDS + ", \"revision\": 1.0, \"watermark\": null, \"note\": []}",
        "{\"schema\": {\"type\": \"struct\"}, \"payload\": " + LABEL + "}",
        "\0\0\0\0\7" + LABEL
      })
  void readsEncodingsOfOneLabel(String value) {
    assertThat(parseMessage(value).labels())
        .containsExactly(
            Label.newBuilder()
                .setRequestId("a")
                .setLabelTimeMs(1000)
                .setValue(LabelValue.LABEL_VALUE_FRAUD)
                .setRevision(1)
                .build());
  }

  @Test
  void readsAWatermarkWithOrWithoutALabel() {
    assertThat(parseMessage("{\"request_id\": null, " + WATERMARK + "}").watermark())
        .isEqualTo(2000);
    LabelMessage both = parseMessage("{" + FIELDS + ", " + WATERMARK + "}");
    assertThat(both.watermark()).isEqualTo(2000);
    assertThat(both.labels()).hasSize(1);
  }

  @Test
  void readsTheOptionalFieldsOfALabel() {
    String message =
        "{\"label_id\": \"du_1\", \"event_time\": \"1970-01-01T00:00:01Z\", \"date_only\": true, "
            + LABEL.substring(1);

    assertThat(parseMessage(message).labels())
        .containsExactly(
            parseMessage(LABEL).labels().getFirst().toBuilder()
                .setLabelId("du_1")
                .setEventTimeMs(1000)
                .setDateOnly(true)
                .build());
    assertThatThrownBy(() -> parseMessage(message.replace("du_1", "")))
        .hasMessageContaining("label_id must have");
    assertThatThrownBy(() -> parseMessage(message.replace("true", "1")))
        .hasMessageContaining("date_only must be");
  }

  @Test
  void readsAnAliasInsteadOfARequestId() {
    assertThat(parseMessage(LABEL.replace("request_id", "alias")).labels())
        .extracting(Label::getAlias, Label::getRequestId)
        .containsExactly(tuple("a", ""));
    assertThatThrownBy(() -> parseMessage("{" + FIELDS + ", \"alias\": \"b\"}"))
        .hasMessageContaining("together with request_id");
  }

  @Test
  void namesTheCauseOfARefusal() {
    Map.of(
            "{" + FIELDS.replace("request_id", "requestId") + ", " + WATERMARK + "}",
            "did you mean request_id",
            "{" + FIELDS.replace("request_id", "charge") + ", " + WATERMARK + "}",
            "request_id is required",
            LABEL.replace("revision", "revison"),
            "did you mean revision",
            LABEL.replace(": 1}", ": 1.5}"),
            "revision must be an integer",
            LABEL.replace(": 1}", ": \"1\"}"),
            "revision must be an integer",
            LABEL.replace("\"a\"", "\"\""),
            "request_id must have 1 to 128 bytes",
            LABEL.replace("\"a\"", "\"\u00e9\""),
            "is not UTF-8",
            "\0\0\0\0\7\2a",
            "Avro",
            "",
            "has no value")
        .forEach(
            (value, cause) ->
                assertThatThrownBy(() -> parseMessage(value))
                    .isInstanceOf(ConnectorException.class)
                    .hasMessageContaining(cause));
  }

  @Test
  void refusesAWatermarkBesideAnUnknownField() {
    assertThatThrownBy(() -> parseMessage("{\"data\": " + LABEL + ", " + WATERMARK + "}"))
        .hasMessageContaining("request_id is required");
  }
}
