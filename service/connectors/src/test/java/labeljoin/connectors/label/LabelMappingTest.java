package labeljoin.connectors.label;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import labeljoin.connectors.ConnectorException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LabelMappingTest {
  private static final Path EXAMPLES = Path.of("../../examples/disputes");
  private static final String MAPPING =
      "{request_id: /a/id, label_time: /t, time_format: epoch_millis, revision: /v, rules: [{when: {/kind: '1'}, label: legit}]}";
  private static final String EVENT =
      "{\"a\": {\"id\": 42}, \"t\": 1767225600500, \"v\": 3, \"kind\": 1}";

  @TempDir private Path directory;

  @Test
  void convertsStripeDisputes() throws IOException {
    assertThat(convertExample("stripe"))
        .containsExactly(
            "ch_1 2026-01-01T00:01:00Z fraud",
            "ch_2 2026-01-01T00:02:00Z fraud",
            "ch_2 2026-01-01T00:20:00Z withdrawn");
  }

  @Test
  void convertsEveryItemOfAdyenWebhooks() throws IOException {
    assertThat(convertExample("adyen"))
        .containsExactly(
            "PSP1 2026-01-01T00:01:00Z fraud",
            "PSP2 2026-01-01T00:02:00Z fraud",
            "PSP2 2026-01-01T00:20:00Z withdrawn");
  }

  @ParameterizedTest
  @CsvSource({
    "PREARBITRATION_LOST, fraud",
    "SCHEME_ARBITRATION_LOST, fraud",
    "SCHEME_ARBITRATION_WON, withdrawn",
    "ISSUER_RESPONSE_TIMEFRAME_EXPIRED, withdrawn"
  })
  void convertsTheFinalEventsOfAnAdyenDispute(String eventCode, String expectedLabel)
      throws IOException {
    LabelMapping adyen = LabelMapping.readFile(EXAMPLES.resolve("adyen.yaml"));
    String event =
        Files.readAllLines(EXAMPLES.resolve("adyen.ndjson"))
            .getFirst()
            .replaceAll("(NOTIFICATION_OF_)?CHARGEBACK", eventCode);

    assertThat(adyen.convertEvent(JsonObjects.parse(event)))
        .extracting(label -> label.get("label").asText())
        .containsExactly(expectedLabel, expectedLabel);
    assertRejected(adyen, event.replace("chargebackReasonCode", "other"), "rejected by rules");
  }

  @Test
  void theExamplesRejectWhatTheyCannotClassify() throws IOException {
    LabelMapping stripe = LabelMapping.readFile(EXAMPLES.resolve("stripe.yaml"));
    LabelMapping adyen = LabelMapping.readFile(EXAMPLES.resolve("adyen.yaml"));
    String stripeEvent = Files.readAllLines(EXAMPLES.resolve("stripe.ndjson")).getFirst();
    String adyenEvent = Files.readAllLines(EXAMPLES.resolve("adyen.ndjson")).getFirst();

    assertRejected(stripe, adyenEvent, "matches no rule");
    assertRejected(adyen, stripeEvent, "has no array at /notificationItems");
    assertRejected(
        adyen, adyenEvent.replace("chargebackReasonCode", "other"), "rejected by rules[2]");
    assertRejected(adyen, adyenEvent.replace("+01:00", ""), "time_format rfc3339");
    assertRejected(
        stripe, stripeEvent.replace("1767225660", "1767225660000"), "time_format epoch_seconds");
  }

  @Test
  void convertsARequestIdAndARevision() throws IOException {
    LabelMapping mapping = parseMapping(MAPPING);

    assertThat(mapping.convertEvent(JsonObjects.parse(EVENT)))
        .containsExactly(
            JsonObjects.parse(
                "{\"request_id\": \"42\", \"label_time\": \"2026-01-01T00:00:00.500Z\", \"label\": \"legit\", \"revision\": 3}"));
    assertRejected(mapping, EVENT.replace("42", "4.2"), "has no string or integer at /a/id");
    assertRejected(mapping, EVENT.replace("1767225600500", "1767225600"), "the time at /t");
    assertRejected(mapping, EVENT.replace("\"t\"", "\"u\""), "the time at /t");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "/a/id|a.id|request_id must be a JSON pointer",
        "revision|revison|revison is unknown",
        "revision|alias|together with request_id",
        "'1'|10.10|rules[0].when./kind must be a string",
        "legit|good|rules[0].label must be one of",
        "{/kind: '1'}|[kind]|rules[0].when must be a mapping"
      })
  void namesTheFieldOfAnInvalidMapping(String valid, String invalid, String message) {
    assertThatThrownBy(() -> parseMapping(MAPPING.replace(valid, invalid)))
        .isInstanceOf(ConnectorException.class)
        .hasMessageContaining(message);
  }

  private LabelMapping parseMapping(String yaml) throws IOException {
    return LabelMapping.readFile(Files.writeString(directory.resolve("mapping.yaml"), yaml));
  }

  private static void assertRejected(LabelMapping mapping, String event, String reason) {
    assertThatThrownBy(() -> mapping.convertEvent(JsonObjects.parse(event)))
        .isInstanceOf(ConnectorException.class)
        .hasMessageContaining(reason);
  }

  private static List<String> convertExample(String name) throws IOException {
    LabelMapping mapping = LabelMapping.readFile(EXAMPLES.resolve(name + ".yaml"));
    return Files.readAllLines(EXAMPLES.resolve(name + ".ndjson")).stream()
        .flatMap(line -> mapping.convertEvent(JsonObjects.parse(line)).stream())
        .map(
            label ->
                String.join(
                    " ",
                    label.get("alias").asText(),
                    Instant.parse(label.get("label_time").asText()).toString(),
                    label.get("label").asText()))
        .toList();
  }

  @ParameterizedTest
  @CsvSource({"stripe, ch_2, ch_1, du_1, du_2", "adyen, PSP2, PSP1, DSP1, DSP2"})
  void aWonDisputeWithdrawsNoOtherOfTheSamePayment(
      String example, String alias, String otherAlias, String openId, String wonId)
      throws IOException {
    List<String> events =
        readEvents(example).stream().map(event -> event.replace(alias, otherAlias)).toList();

    assertThat(findValuesByLabelId(example, events))
        .isEqualTo(Map.of(openId, "fraud", wonId, "withdrawn"));
  }

  @Test
  void aWinWithdrawsItsOwnLostDisputeAlone() throws IOException {
    String won = readEvents("stripe").get(3);
    String lost = won.replace("won", "lost").replace("1767226800", "1767226000");

    assertThat(findValuesByLabelId("stripe", List.of(won, lost, lost.replace("du_2", "du_9"))))
        .isEqualTo(Map.of("du_2", "withdrawn", "du_9", "fraud"));
  }

  @ParameterizedTest
  @CsvSource({
    "won, warning_closed, withdrawn",
    "fraudulent, general, withdrawn",
    "1767226800, 1767225720, withdrawn",
    "won, lost, fraud"
  })
  void theLastEventOfAStripeDisputeDecides(String text, String replacement, String expectedLabel)
      throws IOException {
    List<String> events = readEvents("stripe");

    assertThat(
            findValuesByLabelId(
                "stripe", List.of(events.get(3).replace(text, replacement), events.get(1))))
        .isEqualTo(Map.of("du_2", expectedLabel));
  }

  @Test
  void convertsALabelIdAnEventTimeAndADate() throws IOException {
    LabelMapping mapping =
        parseMapping(
            "{request_id: /a, label_id: /d, event_time: /e, label_time: /t, rules: [{label: fraud}]}");
    String event =
        "{\"a\": \"p\", \"d\": 7, \"e\": \"2026-01-01T10:00:00Z\", \"t\": \"2026-01-02\"}";

    assertThat(mapping.convertEvent(JsonObjects.parse(event)))
        .containsExactly(
            JsonObjects.parse(
                """
                {"request_id": "p", "label_id": "7", "event_time": "2026-01-01T10:00:00Z",
                 "label_time": "2026-01-02T00:00:00Z", "date_only": true, "label": "fraud"}
                """));
    assertRejected(mapping, event.replace("7", "null"), "has no string or integer at /d");
    assertRejected(mapping, event.replace("T10:00:00Z", ""), "the time at /e");
    assertRejected(mapping, event.replace("01-02", "02-30"), "the time at /t");
  }

  private static List<String> readEvents(String example) throws IOException {
    return Files.readAllLines(EXAMPLES.resolve(example + ".ndjson"));
  }

  /** Returns the values that the join would give the labels of one payment. */
  private static Map<String, String> findValuesByLabelId(String example, List<String> events)
      throws IOException {
    LabelMapping mapping = LabelMapping.readFile(EXAMPLES.resolve(example + ".yaml"));
    return events.stream()
        .flatMap(event -> mapping.convertEvent(JsonObjects.parse(event)).stream())
        .sorted(
            Comparator.<JsonNode>comparingInt(label -> label.path("revision").asInt())
                .thenComparing(label -> label.get("label_time").asText())
                .thenComparing(label -> label.get("label").asText().equals("fraud")))
        .collect(
            Collectors.toMap(
                label -> label.get("label_id").asText(),
                label -> label.get("label").asText(),
                (_, later) -> later));
  }
}
