package labeljoin.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.MathContext;
import java.nio.charset.StandardCharsets;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import labeljoin.core.ServiceException;
import labeljoin.core.config.Times;
import labeljoin.core.format.ByteWriter;
import labeljoin.core.record.LabelValue;
import labeljoin.core.record.PredictionRecord;
import labeljoin.node.api.LabelService;
import labeljoin.scoring.FeatureIndex;
import labeljoin.server.http.json.LabelBatchParser;
import labeljoin.server.http.json.RecordParser;
import labeljoin.testkit.Fuzzer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A mutated body is refused, or gives the values that a JSON tree and the JDK read from it. */
@Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class JsonFuzzTest {
  private static final int INPUT_COUNT = 30_000;
  private static final String[] TOKENS = {
    "0",
    "9",
    "60",
    "-",
    "e",
    "e400",
    "e-400",
    "e9999999999",
    ".0",
    "9223372036854775808",
    "null",
    "true",
    "{}",
    "[]",
    "\"",
    ",",
    "\\ud800",
    "\\ud83d\\ude00",
    "\\u0000",
    "😀",
    "t",
    "z",
    "-23:59",
    "\"attempt\":1,",
    "\"other\":[{}],",
    "x".repeat(1020)
  };
  private static final ObjectMapper TREES = FakeScorer.JSON;
  private static final Pattern TIME =
      Pattern.compile("(.{17})(\\d\\d)(?:\\.(\\d+))?(?:Z|([+-])(\\d\\d):(\\d\\d))");

  private final RecordParser parser = new RecordParser();
  private final FeatureIndex features = new FeatureIndex(FakeScorer.SCHEMA);

  @Test
  void readsAScoreRequest() {
    String body =
        """
        {"request_id":"é1","event_time":"2024-02-29T23:59:59.9999+01:30","merchant_id":"m","attempt":214748364,\
        "features":{"amount":3.4028234e38,"ratio":-4.9e-324,"count":922337203685477580,"online":true,"country":"a\\nb"}}""";
    checkBodies(body, this::checkScoreRequest);
  }

  /** This body takes the parser's fast path. */
  @Test
  void readsAPlainScoreRequest() {
    String body =
        """
        {"request_id": "a1","event_time":"2024-02-29T23:59:59.999Z","merchant_id":"m","attempt":214748364,\
        "features":{"amount":-120.25,"ratio":0.12345678901234,"count":-92233720368547758,"online":false,"country":"ab"}}""";
    checkBodies(body, this::checkScoreRequest);
  }

  @Test
  void roundsShortDecimalsOnce() {
    SplittableRandom random = new SplittableRandom(1);
    for (int index = 0; index < INPUT_COUNT; index++) {
      // Decimals near the midpoint of two float32s are those that a double could round wrongly.
      float value = (float) Math.pow(10, random.nextDouble(-3, 12));
      BigDecimal midpoint = new BigDecimal(value + (double) Math.ulp(value) / 2);
      String number = midpoint.round(new MathContext(random.nextInt(6, 18))).toPlainString();
      String body =
          FakeScorer.createBody(
              "a", "2024-01-01T00:00:00Z", "\"amount\":" + number + ",\"ratio\":-" + number);
      checkScoreRequest(body.getBytes(StandardCharsets.UTF_8));
    }
  }

  @Test
  void readsALabelBatch() {
    String body =
        """
        {"source":"issuer","partition":1,"watermark":"0000-01-01T00:00:00Z","labels":[\
        {"request_id":"a","label_time":"9999-12-31T23:59:60.5-00:00","label":"fraud","revision":1.0e1},\
        {"request_id":"b","label_time":"1969-12-31T23:59:59.0019Z","label":"declined"}]}""";
    checkBodies(body, JsonFuzzTest::checkLabelBatch);
  }

  private static void checkBodies(String body, Consumer<byte[]> check) {
    byte[] valid = body.getBytes(StandardCharsets.UTF_8);
    check.accept(valid);
    assertThat(
            new Fuzzer(List.of(valid), TOKENS)
                .checkInputs(INPUT_COUNT, ServiceException.class, check))
        .isStrictlyBetween(0.5, 0.99);
  }

  private void checkScoreRequest(byte[] body) {
    PredictionRecord actual =
        parser.parseRequest(wrapBody(body), features, new PredictionRecord(FakeScorer.SCHEMA));
    JsonNode tree = readTree(body);
    PredictionRecord expected = new PredictionRecord(FakeScorer.SCHEMA);
    expected.setRequestId(tree.get("request_id").textValue());
    expected.setMerchantId(tree.get("merchant_id").textValue());
    expected.eventTime = parseTime(tree.get("event_time"));
    expected.attempt = parseCount(tree, "attempt");
    for (Map.Entry<String, JsonNode> feature : tree.path("features").properties()) {
      if (!feature.getValue().isNull()) {
        setFeature(expected, features.getIndex(feature.getKey()), feature.getValue());
      }
    }
    assertThat(actual.encode()).isEqualTo(expected.encode());
  }

  private static void setFeature(PredictionRecord record, int index, JsonNode value) {
    switch (record.getType(index)) {
      case FLOAT32 -> record.setFloat32(index, Float.parseFloat(getDigits(value)));
      case FLOAT64 -> record.setFloat64(index, Double.parseDouble(getDigits(value)));
      case INT64 -> record.setBits(index, new BigDecimal(getDigits(value)).longValueExact());
      case BOOL -> record.setBits(index, List.of("false", "true").indexOf(value.toString()));
      case STRING -> record.setString(index, value.textValue());
    }
  }

  private static void checkLabelBatch(byte[] body) {
    LabelService.Batch actual = LabelBatchParser.parseBatch(wrapBody(body));
    JsonNode tree = readTree(body);
    List<LabelService.Label> labels = new ArrayList<>();
    for (JsonNode label : tree.path("labels")) {
      labels.add(
          new LabelService.Label(
              label.get("request_id").textValue(),
              parseTime(label.get("label_time")),
              LabelValue.valueOf(label.get("label").textValue().toUpperCase(Locale.ROOT)),
              parseCount(label, "revision")));
    }
    long watermark = tree.hasNonNull("watermark") ? parseTime(tree.get("watermark")) : Times.NONE;
    assertThat(actual)
        .isEqualTo(
            new LabelService.Batch(
                tree.get("source").textValue(), parseCount(tree, "partition"), labels, watermark));
  }

  private static long parseTime(JsonNode value) {
    Matcher parts = TIME.matcher(value.textValue().toUpperCase(Locale.ROOT));
    assertThat(parts.matches()).isTrue();
    String fraction = (Objects.requireNonNullElse(parts.group(3), "") + "000").substring(0, 3);
    String seconds = parts.group(2).equals("60") ? "59.999" : parts.group(2) + "." + fraction;
    LocalDateTime time = LocalDateTime.parse(parts.group(1) + seconds);
    if (parts.group(4) != null) {
      time =
          time.minusHours(Long.parseLong(parts.group(4) + parts.group(5)))
              .minusMinutes(Long.parseLong(parts.group(4) + parts.group(6)));
    }
    return time.toInstant(ZoneOffset.UTC).toEpochMilli();
  }

  private static int parseCount(JsonNode object, String field) {
    return object.hasNonNull(field)
        ? new BigDecimal(getDigits(object.get(field))).intValueExact()
        : 0;
  }

  private static String getDigits(JsonNode number) {
    assertThat(number.isPojo()).as("is a number").isTrue();
    return number.asText();
  }

  /** Returns a tree that keeps the text of each number, which no conversion has rounded. */
  private static JsonNode readTree(byte[] body) {
    try (JsonParser tokens = TREES.createParser(new String(body, StandardCharsets.UTF_8))) {
      tokens.nextToken();
      JsonNode tree = readNode(tokens);
      assertThat(tokens.nextToken()).isNull();
      return tree;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static JsonNode readNode(JsonParser tokens) throws IOException {
    if (tokens.isExpectedStartObjectToken()) {
      var object = TREES.createObjectNode();
      for (String name = tokens.nextFieldName(); name != null; name = tokens.nextFieldName()) {
        tokens.nextToken();
        object.set(name, readNode(tokens));
      }
      return object;
    }
    if (tokens.isExpectedStartArrayToken()) {
      var array = TREES.createArrayNode();
      while (!tokens.nextToken().isStructEnd()) {
        array.add(readNode(tokens));
      }
      return array;
    }
    return switch (tokens.currentToken()) {
      case VALUE_STRING -> TREES.getNodeFactory().textNode(tokens.getText());
      case VALUE_NULL -> TREES.nullNode();
      case VALUE_TRUE, VALUE_FALSE -> TREES.getNodeFactory().booleanNode(tokens.getBooleanValue());
      default -> TREES.getNodeFactory().pojoNode(tokens.getText());
    };
  }

  private static ByteWriter wrapBody(byte[] body) {
    ByteWriter writer = new ByteWriter(body.length);
    writer.writeBytes(body);
    return writer;
  }
}
