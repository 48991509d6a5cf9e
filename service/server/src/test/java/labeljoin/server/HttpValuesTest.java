package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The value rules and limits of the JSON bodies. */
class HttpValuesTest {
  private static FakeScorer scorer;

  @BeforeAll
  static void startScorer() {
    scorer = new FakeScorer();
  }

  @AfterAll
  static void stopScorer() {
    scorer.close();
  }

  @BeforeEach
  void clearLog() {
    scorer.log.records.clear();
    scorer.log.labelAppends.clear();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          amount  | 1.00000017881393421514957253748434595763683319091796875001 | 1.0000001
          amount  | 16777217                 | 1.6777216E7
          amount  | -0                       | -0.0
          amount  | 3.4028235e38             | 3.4028235E38
          amount  | 1e-60                    | 0.0
          amount  | 1.4e-45                  | 1.4E-45
          ratio   | 0.1                      | 0.1
          ratio   | 1.7976931348623157e308   | 1.7976931348623157E308
          count   | 9223372036854775807      | 9223372036854775807
          count   | -9223372036854775808     | -9223372036854775808
          count   | 9007199254740993.0       | 9007199254740993
          count   | 1e3                      | 1000
          count   | 0e999999999              | 0
          online  | false                    | false
          country | ""                       | ""
          country | "\\ud83d\\ude00\\u0000\\"é"  | "😀\\u0000\\"é"
          """)
  void storesAndPrintsValue(String feature, String sent, String printed) {
    assertThat(scorer.score("a", "\"" + feature + "\":" + sent).status()).isEqualTo(200);
    assertThat(scorer.get("/v1/predictions/a").body())
        .contains("\"features\":{\"" + feature + "\":" + printed + "}");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          amount  | 3.5e38
          amount  | "1"
          amount  | true
          amount  | NaN
          amount  | [1]
          ratio   | -1e309
          count   | 1.5
          count   | 9223372036854775808
          count   | 1e19
          count   | 1e999999999
          count   | 1e-999999999
          count   | 1e99999999999
          online  | 1
          country | 1
          country | "\\ud800"
          country | "\\udc00\\ud800"
          country | "a", "country": "a"
          unknown | null
          """)
  void refusesValueAndNamesItsFeature(String feature, String sent) {
    scorer.score("a", "\"" + feature + "\":" + sent).assertError(400, feature);
    assertThat(scorer.log.records).isEmpty();
  }

  @Test
  void printsFloat32SoThatNarrowingADoubleRestoresIt() {
    scorer.score("a", "\"amount\":7.038531e-26");
    double printed =
        scorer.get("/v1/predictions/a").getJson().at("/records/0/features/amount").asDouble();
    assertThat((float) printed).isEqualTo(7.038531e-26f);
    assertThat((float) Double.parseDouble("7.038531e-26")).isNotEqualTo(7.038531e-26f);
  }

  @Test
  void keepsNullAndAbsentFeaturesMissing() {
    scorer.score("earlier", "\"amount\":1,\"count\":2");
    scorer.score("a", "\"amount\":null");
    assertThat(scorer.get("/v1/predictions/a").getJson().at("/records/0/features")).isEmpty();
  }

  @Test
  void limitsLengthsInBytes() {
    assertThat(scorer.score("é".repeat(64), "\"country\":\"" + "é".repeat(512) + "\"").status())
        .isEqualTo(200);
    scorer.score("é".repeat(64) + "a", "").assertError(400, "request_id");
    scorer.score("a".repeat(200_000), "").assertError(400, "request_id");
    scorer.score("", "").assertError(400, "request_id");
    scorer.score("\\ud800", "").assertError(400, "request_id");
    scorer.score("a", "\"country\":\"" + "é".repeat(512) + "a\"").assertError(400, "country");
    assertThat(scorer.log.records).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "merchant_id":"m","attempt":-1          | attempt
          "merchant_id":"m","attempt":2147483648  | attempt
          "merchant_id":"m","attempt":"1"         | attempt
          "merchant_id":"m","atempt":1            | did you mean attempt
          "merchant_id":"m","features":[]         | features
          "merchant_id":"m","request_id":"b"      | request_id occurs twice
          "merchant_id":7                         | merchant_id
          "merchant_id":null                      | merchant_id
          "features":{}                           | merchant_id is required
          "merchant_id":"m"} {"a":1               | content after
          "merchant_id":"m","x":[[[[[[[[[[[[[[[[[[1]]]]]]]]]]]]]]]]]] | nesting depth
          """)
  void refusesMalformedRequest(String members, String messagePart) {
    scorer
        .post(
            "/v1/score",
            "{\"request_id\":\"a\",\"event_time\":\"" + Instant.now() + "\"," + members + "}")
        .assertError(400, messagePart);
    assertThat(scorer.log.records).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "[]", "null", "{", "{\"request_id\":\"a\""})
  void refusesBodyThatIsNoObject(String body) {
    scorer.post("/v1/score", body).assertError(400, "body");
  }

  @Test
  void acceptsByteOrderMarkAndUnrelatedFields() {
    String body =
        "\ufeff{\"trace\":{\"a\":[1]},\"attempt\":2147483647,\"merchant_id\":\"m\",\"request_id\":\"a\",\"event_time\":\"%s\"}"
            .formatted(Instant.now());
    assertThat(scorer.post("/v1/score", body).status()).isEqualTo(200);
    assertThat(scorer.getLastRecord().attempt).isEqualTo(Integer.MAX_VALUE);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u00c0\u0080", "\u00ed\u00a0\u0080", "\u00ff"})
  void refusesInvalidUtf8(String bytes) throws IOException {
    try (RawConnection connection = new RawConnection(scorer)) {
      connection
          .write(RawConnection.formatScore(bytes))
          .readResponse()
          .assertError(400, "request_id");
    }
  }

  @ParameterizedTest
  @CsvSource({
    "2020-02-29T01:02:03Z, 2020-02-29T01:02:03Z",
    "2020-02-29t01:02:03.5z, 2020-02-29T01:02:03.500Z",
    "2020-01-01T00:00:00.9999999999999+05:30, 2019-12-31T18:30:00.999Z",
    "2020-01-01T00:00:00-23:59, 2020-01-01T23:59:00Z",
    "1969-12-31T23:59:59.0019-00:00, 1969-12-31T23:59:59.001Z",
    "2016-12-31T23:59:60Z, 2016-12-31T23:59:59.999Z"
  })
  void parsesTime(String sent, String printed) {
    assertThat(sendLabels("customer", formatLabel("a", sent), "").status()).isEqualTo(200);
    assertThat(scorer.get("/v1/predictions/a").getJson().at("/labels/0/label_time").asText())
        .isEqualTo(printed);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2020-01-01",
        "2020-01-01T00:00:00",
        "2020-01-01T00:00Z",
        "2021-02-29T00:00:00Z",
        "2020-01-01T24:00:00Z",
        "2020-01-01T00:00:00.Z",
        "2020-01-01T00:00:00+0100",
        "2020-01-01T00:00:00.123",
        "2020-01-01T00:00:00Z ",
        "0000-01-01T00:00:00+01:00",
        "9999-01-01T00:00:00Z"
      })
  void refusesWholeBatchForOneBadTime(String time) {
    sendLabels(
            "customer", formatLabel("a", "2020-01-01T00:00:00Z") + "," + formatLabel("b", time), "")
        .assertError(400, "labels[1].label_time");
    assertThat(scorer.log.labelAppends).isEmpty();
  }

  @Test
  void appliesTheRangeOfEventTimes() {
    assertThat(scoreAt(Duration.ofSeconds(55)).status()).isEqualTo(200);
    assertThat(scoreAt(Duration.ofDays(-30).plusMinutes(1)).status()).isEqualTo(200);
    scoreAt(Duration.ofMinutes(2)).assertError(400, "event_time");
    scoreAt(Duration.ofDays(-30).minusSeconds(1)).assertError(400, "event_time");
  }

  @Test
  void clampsWatermarkToTheClock() {
    long startMillis = System.currentTimeMillis();
    FakeScorer.Response response =
        sendLabels("issuer", "", ",\"watermark\":\"" + Instant.now().plusSeconds(50) + "\"");
    assertThat(response.getJson().get("accepted_count").asInt()).isZero();
    assertThat(scorer.log.labelAppends.getLast().watermark())
        .isBetween(startMillis, System.currentTimeMillis());
    assertThat(scorer.log.labelAppends.getLast().feedIndex()).isEqualTo(2);
    sendLabels("issuer", "", ",\"watermark\":\"" + Instant.now().plusSeconds(120) + "\"")
        .assertError(400, "watermark");
  }

  @Test
  void refusesInvalidLabels() {
    String label = formatLabel("a", "2020-01-01T00:00:00Z");
    sendLabels("bank", label, "").assertError(400, "source");
    sendLabels("customer", label, ",\"partition\":2").assertError(400, "partition");
    sendLabels("customer", label.replace("fraud", "FRAUD"), "").assertError(400, "labels[0].label");
    sendLabels("customer", label.replace("}", ",\"revison\":1}"), "").assertError(400, "revision");
    sendLabels("customer", label.replace("\"a\"", "\"\\udc00\""), "")
        .assertError(400, "labels[0].request_id");
    sendLabels("customer", "{}", "").assertError(400, "labels[0].request_id is required");
    sendLabels("customer", "1", "").assertError(400, "labels");
    assertThat(scorer.log.labelAppends).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          ''                                | true
          ,"partition":null                 | true
          ,"partition":0                    | true
          ,"covers_other_partitions":false  | true
          ,"covers_other_partitions":true   | false
          """)
  void labelsBelongToPartitionZeroByDefault(String fields, boolean isAttributed) {
    sendLabels("customer", formatLabel("a", "2020-01-01T00:00:00Z"), fields);
    assertThat(scorer.log.labelAppends.getLast().events().getFirst().attributed())
        .isEqualTo(isAttributed);
  }

  @Test
  void limitsTheLabelCount() {
    String label = formatLabel("a", "2020-01-01T00:00:00Z");
    String labels = String.join(",", Collections.nCopies(50_000, label));
    sendLabels("customer", labels + "," + label, "").assertError(413, "labels");
    assertThat(sendLabels("customer", labels, "").getJson().get("accepted_count").asInt())
        .isEqualTo(50_000);
    assertThat(scorer.log.labelAppends)
        .singleElement()
        .satisfies(append -> assertThat(append.events()).hasSize(50_000));
  }

  @ParameterizedTest
  @CsvSource({
    "a/b, a%2Fb",
    "a/b, a/b",
    "a+b, a+b",
    "a b, a%20b",
    ".., %2E%2E",
    "50%, 50%25",
    "é?#, %C3%A9%3F%23"
  })
  void findsIdByItsEncodedPath(String requestId, String path) {
    assertThat(scorer.score(requestId, "").getJson().get("request_id").asText())
        .isEqualTo(requestId);
    assertThat(scorer.get("/v1/predictions/" + path).getJson().at("/records/0/request_id").asText())
        .isEqualTo(requestId);
  }

  private static FakeScorer.Response scoreAt(Duration offset) {
    return scorer.post(
        "/v1/score", FakeScorer.createBody("a", Instant.now().plus(offset).toString(), ""));
  }

  private static String formatLabel(String requestId, String time) {
    return "{\"request_id\":\"%s\",\"label_time\":\"%s\",\"label\":\"fraud\"}"
        .formatted(requestId, time);
  }

  private static FakeScorer.Response sendLabels(String source, String labels, String otherMembers) {
    return scorer.post(
        "/v1/labels",
        "{\"labels\":[%s],\"source\":\"%s\"%s}".formatted(labels, source, otherMembers));
  }
}
