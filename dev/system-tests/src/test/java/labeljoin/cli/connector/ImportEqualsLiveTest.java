package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.Main;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.common.UsageException;
import labeljoin.cli.tools.ToolsMain;
import labeljoin.client.LabeljoinClient;
import labeljoin.testkit.CommandOutput;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An imported or replayed row has the record, labels and example of the same payment served live.
 */
@Timeout(300)
class ImportEqualsLiveTest {
  private static final Instant ORIGIN = Instant.parse("2026-03-01T00:20:00Z");
  private static final String CONFIG =
      """
      clock: {origin: 2026-03-01T00:20:00Z, speed: 1}
      features:
        - {name: number, type: int64}
        - {name: card, type: string}
        - {name: device, type: string}
      label_sources: [{name: issuer}]
      windows: [5m, 1d]
      dedupe_window: 1m
      """;
  private static final String AGGREGATES =
      """
      aggregates:
        - {name: card_count, key: card, function: count, window: 10m}
        - {name: card_sum, key: card, function: sum, feature: number, window: 10m}
        - {name: card_devices, key: card, function: distinct_count, feature: device, window: 10m}
        - {name: card_frauds_10m, key: card, function: fraud_count, window: 10m}
        - {name: card_frauds_1d, key: card, function: fraud_count, window: 1d}
      """;
  private static final List<String> AGGREGATE_NAMES =
      List.of("card_count", "card_sum", "card_devices", "card_frauds_10m", "card_frauds_1d");
  private static final String HEADER = "request_id,event_time,merchant_id,label,label_time";
  private static final int PAYMENT_COUNT = 200;

  /** An id is reused after two minutes. */
  private static final int ID_COUNT = 12;

  /** {@code labelTime} is that of a fraud, or null. */
  private record Payment(
      int number,
      Instant time,
      String card,
      @Nullable String device,
      @Nullable Instant labelTime,
      boolean dateOnly) {}

  /** Each has its own ids, and its own days before the live payments. */
  private enum Input {
    LIVE,
    CSV,
    PARQUET,
    PARTITIONED_PARQUET,
    MIDNIGHT_TIMESTAMPS,
    NDJSON_LABELS,
    REPLAY;

    Instant shiftTime(Instant time) {
      return time.minus(Duration.ofDays(5L * ordinal()));
    }

    String getId(Payment payment) {
      return this + "-" + (this == REPLAY ? payment.number : payment.number % ID_COUNT);
    }

    /** CSV has no null of its own, so its empty strings are compared under another name. */
    @Nullable String getDevice(Payment payment) {
      return this == CSV && "".equals(payment.device) ? "empty" : payment.device;
    }
  }

  @TempDir Path directory;

  @Test
  void inEveryFormatAndInAReplay() throws Exception {
    List<Payment> payments = createPayments(new Random(1));
    try (TestCluster cluster = TestCluster.start(CONFIG + AGGREGATES, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      servePayments(cluster, api, payments);
      for (Input input : Input.values()) {
        loadPayments(cluster, input, payments);
      }
      api.sendWatermark("issuer", ORIGIN);
      api.flush();

      List<JsonNode> examples = api.getLines("/v1/examples?window=5m");
      Map<Integer, Map<String, Object>> expected = describeInput(api, examples, Input.LIVE);
      assertThat(expected).hasSize(PAYMENT_COUNT);
      for (Payment payment : payments) {
        assertThat(expected.get(payment.number))
            .as("%s", payment)
            .containsEntry("card_frauds_1d", Long.toString(countKnownFrauds(payments, payment)));
      }
      for (Input input : Input.values()) {
        Map<Integer, Map<String, Object>> actual = describeInput(api, examples, input);
        assertThat(actual.keySet()).as("%s", input).isEqualTo(expected.keySet());
        actual.forEach(
            (number, description) ->
                assertThat(expected.get(number))
                    .as("payment %d of %s", number, input)
                    .containsAllEntriesOf(description));
      }
    }
  }

  @Test
  void aLabelNamesThePredictionThatItsRowBelongsTo() throws Exception {
    Instant time = ORIGIN.minus(Duration.ofDays(3));
    try (TestCluster cluster = TestCluster.start(CONFIG, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      api.score("served", time.plusMillis(250), Map.of());
      api.score("reused", time.plusSeconds(90), Map.of());
      String fraud = ",m,fraud," + time.plusSeconds(120) + ",1";
      List<String> lines = new ArrayList<>(List.of(HEADER + ",number"));
      lines.addAll(List.of("served," + time + fraud, "reused," + time + fraud));
      // A retry precedes its first attempt by more than a batch.
      lines.add("retried," + time.plusSeconds(60) + fraud);
      IntStream.range(0, 3000).forEach(index -> lines.add("p" + index + "," + time + ",m,,,1"));
      lines.add("retried," + time + ",m,,,1");
      Path file = Files.write(directory.resolve("payments.csv"), lines);

      for (int run = 0; run < 2; run++) {
        runCommand(cluster, "payments", "import", file.toString(), "--watermark=" + ORIGIN);
        api.flush();
        assertThat(api.getLines("/v1/examples?window=5m"))
            .hasSize(3004)
            .filteredOn(example -> example.get("label").asInt() == 1)
            .map(
                example ->
                    Map.entry(example.get("request_id").asText(), getTime(example, "event_time")))
            .containsExactlyInAnyOrder(
                Map.entry("served", time.plusMillis(250)),
                Map.entry("reused", time),
                Map.entry("retried", time));
      }

      Files.writeString(
          file,
          "%s,number\nmidnight,%s,m,fraud,%s,1"
              .formatted(HEADER, time, time.truncatedTo(ChronoUnit.DAYS)));
      assertThatThrownBy(() -> runCommand(cluster, "payments", "import", file.toString()))
          .hasMessageContainingAll("line 2", "seems to be a date");
      api.flush();
      assertThat(api.send("/v1/predictions/midnight", null).statusCode()).isEqualTo(404);
    }
  }

  @Test
  void anErasedRowCountsForNoOtherRow() throws Exception {
    Instant time = ORIGIN.minus(Duration.ofDays(3));
    String header = HEADER + ",number,card";
    String erasedRow = "erased,%s,m,fraud,%s,900,c".formatted(time, time.plusSeconds(1));
    String keptRow = "kept%s,%s,m,,,5,c";
    try (TestCluster cluster = TestCluster.start(CONFIG + AGGREGATES, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      Path ids = Files.writeString(directory.resolve("ids.txt"), "erased\n");
      CommandRunner.runCommand(
          List.of(
              "erase",
              "--request-ids=" + ids,
              "--url=" + cluster.get().getScorerUrls().getFirst()));
      for (List<String> lines :
          List.of(
              List.of(header, erasedRow),
              List.of(
                  header,
                  keptRow.formatted(1, time.plusSeconds(5)),
                  erasedRow,
                  keptRow.formatted(2, time.plusSeconds(9))))) {
        Path file = Files.write(directory.resolve("payments.csv"), lines);
        runCommand(cluster, "payments", "import", file.toString());
      }

      JsonNode values = api.get("/v1/predictions/kept2").at("/records/0/derived_features");
      assertThat(AGGREGATE_NAMES)
          .map(name -> values.get(name).asText())
          .containsExactly("1", "5.0", "0", "0", "0");
    }
  }

  /** Each id has a prediction in the cluster, and rows at random distances around it. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rowsFormTheSamePredictionsAsRequestsInTheOrderOfTheirTimes(boolean hasAggregates)
      throws Exception {
    Instant servedTime = ORIGIN.minus(Duration.ofDays(3));
    Random random = new Random(2);
    try (TestCluster cluster = TestCluster.start(hasAggregates ? CONFIG + AGGREGATES : CONFIG, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      List<String> lines = new ArrayList<>(List.of(HEADER + ",number,card"));
      List<String> expected = new ArrayList<>();
      for (int index = 0; index < 60; index++) {
        String id = "p" + index;
        api.score(id, servedTime, Map.of());
        Map<Instant, Integer> labelsByTime = new TreeMap<>(Map.of(servedTime, 0));
        for (int seconds : random.ints(-150, 200).distinct().limit(5).sorted().toArray()) {
          Instant time = servedTime.plusSeconds(seconds);
          int label = random.nextInt(3) / 2;
          Instant predictionTime =
              labelsByTime.keySet().stream()
                  .filter(other -> Duration.between(other, time).abs().toSeconds() <= 60)
                  .findFirst()
                  .orElse(time);
          labelsByTime.merge(predictionTime, label, Math::max);
          lines.add(
              "%s,%s,m,%s,1,c"
                  .formatted(id, time, label == 1 ? "fraud," + time.plusSeconds(1) : ","));
        }
        labelsByTime.forEach((time, label) -> expected.add(id + " " + time + " " + label));
      }
      Path file = Files.write(directory.resolve("payments.csv"), lines);
      runCommand(cluster, "payments", "import", file.toString(), "--watermark=" + ORIGIN);
      api.flush();

      assertThat(api.getLines("/v1/examples?window=5m"))
          .map(
              example ->
                  "%s %s %s"
                      .formatted(
                          example.get("request_id").asText(),
                          getTime(example, "event_time"),
                          example.get("label")))
          .containsExactlyInAnyOrderElementsOf(expected);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theRetryOfAnExpiredPaymentCountsAsExpired(boolean hasAggregates) throws Exception {
    Instant limit = ORIGIN.minus(Duration.ofDays(30));
    String config =
        (hasAggregates ? CONFIG + AGGREGATES : CONFIG)
                .replaceAll("dedupe_window: \\w+", "dedupe_window: 24h")
            + "retention: 30d\n";
    try (TestCluster cluster = TestCluster.start(config, 3)) {
      Path file =
          Files.write(
              directory.resolve("payments.csv"),
              List.of(
                  HEADER + ",number,card",
                  "retried,%s,m,,,1,c".formatted(limit.minus(Duration.ofHours(3))),
                  "retried,%s,m,,,1,c".formatted(limit.plus(Duration.ofHours(3))),
                  "other,%s,m,,,1,c".formatted(limit.plus(Duration.ofHours(3)))));

      assertThat(runCommand(cluster, "payments", "import", file.toString(), "--skip-expired"))
          .contains("Imported 1 payment");
    }
  }

  @Test
  void aPaymentKeepsALabelWhoseDateBeganBeforeTheRetention() throws Exception {
    Instant time = ORIGIN.minus(Duration.ofDays(30)).plus(Duration.ofHours(2));
    String row = "p,%s,m,fraud,%s,1".formatted(time, time.toString().substring(0, 10));
    Path file = Files.write(directory.resolve("payments.csv"), List.of(HEADER + ",number", row));
    try (TestCluster cluster = TestCluster.start(CONFIG + "retention: 30d\n", 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      runCommand(cluster, "payments", "import", file.toString(), "--watermark=" + ORIGIN);
      api.flush();

      assertThat(api.getLines("/v1/examples?window=1d"))
          .map(example -> example.get("label").asInt())
          .containsExactly(1);
    }
  }

  @Test
  void theExposureOfAShortWindowOmitsLabelsWithOnlyADate() throws Exception {
    Instant day = Instant.parse("2026-02-27T00:00:00Z");
    List<String> lines = new ArrayList<>(List.of(HEADER + ",number"));
    for (int index = 0; index < 400; index++) {
      Instant time = day.plus(Duration.ofHours(12)).plusSeconds(index);
      lines.add(
          "p%d,%s,m,fraud,%s,1"
              .formatted(index, time, index % 4 == 0 ? time.plusSeconds(9) : "2026-02-27"));
    }
    lines.add("recent," + ORIGIN.minusSeconds(600) + ",m,,,1");
    Path file = Files.write(directory.resolve("payments.csv"), lines);
    try (TestCluster cluster = TestCluster.start(CONFIG, 3)) {
      ApiCaller api = new ApiCaller(cluster.get());
      runCommand(cluster, "payments", "import", file.toString(), "--watermark=" + ORIGIN);
      api.flush();

      assertThat(api.getLines("/v1/examples?window=newest"))
          .map(example -> example.get("window").asText() + " " + example.get("exposure").asDouble())
          .containsOnly("5m 0.25", "1d 1.0");
    }
  }

  /** The payments surround a midnight, at which the frauds with the earlier date start to count. */
  private static List<Payment> createPayments(Random random) {
    List<Payment> payments = new ArrayList<>();
    for (int number = 0; number < PAYMENT_COUNT; number++) {
      Instant time =
          ORIGIN.minus(Duration.ofMinutes(40)).plusMillis(10_000L * number + random.nextInt(1000));
      boolean isFraud = random.nextInt(3) == 0;
      boolean dateOnly = isFraud && random.nextBoolean();
      Instant labelTime = time.plusSeconds(random.nextInt(1, 400));
      payments.add(
          new Payment(
              number,
              time,
              "c" + random.nextInt(5),
              random.nextInt(4) == 0 ? null : List.of("", "a", "NA").get(random.nextInt(3)),
              dateOnly ? labelTime.truncatedTo(ChronoUnit.DAYS) : isFraud ? labelTime : null,
              dateOnly));
    }
    Collections.shuffle(payments, random);
    return payments;
  }

  private static long countKnownFrauds(List<Payment> payments, Payment own) {
    return payments.stream()
        .filter(other -> other.number != own.number && other.card.equals(own.card))
        .filter(
            other ->
                other.labelTime != null
                    && !other
                        .labelTime
                        .plus(Duration.ofDays(other.dateOnly ? 1 : 0))
                        .isAfter(own.time))
        .count();
  }

  /** A later attempt has the values as of its event time, from all payments and labels. */
  private static void servePayments(TestCluster cluster, ApiCaller api, List<Payment> payments) {
    payments.forEach(payment -> scorePayment(api, payment, 0));
    api.sendLabels(
        "issuer",
        payments.stream()
            .filter(payment -> payment.labelTime != null)
            .map(payment -> createLabel(Input.LIVE, payment))
            .toList());
    long cut = api.flush().get("cut").asLong();
    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress()))
            .setTimeout(Duration.ofMinutes(1))
            .connect()) {
      ApiCaller.waitUntil("the copies have the cut", () -> client.getAggregateCut().join() >= cut);
    }
    for (Payment payment : payments) {
      AtomicInteger attempt = new AtomicInteger();
      ApiCaller.waitUntil(
          "no value is missing",
          () -> {
            JsonNode values =
                scorePayment(api, payment, attempt.incrementAndGet()).get("derived_features");
            return AGGREGATE_NAMES.stream().allMatch(values::hasNonNull);
          });
    }
  }

  private static JsonNode scorePayment(ApiCaller api, Payment payment, int attempt) {
    Map<String, Object> features =
        new HashMap<>(Map.of("number", payment.number, "card", payment.card));
    features.put("device", payment.device);
    return api.post(
        "/v1/score",
        Map.of(
            "request_id",
            Input.LIVE.getId(payment),
            "event_time",
            payment.time.toString(),
            "merchant_id",
            "m",
            "features",
            features,
            "attempt",
            attempt,
            "return_derived_features",
            true));
  }

  private static Map<String, Object> createLabel(Input input, Payment payment) {
    return Map.of(
        "request_id", input.getId(payment),
        "event_time", input.shiftTime(payment.time).toString(),
        "label", "fraud",
        "label_time", input.shiftTime(payment.labelTime).toString(),
        "date_only", payment.dateOnly);
  }

  private void loadPayments(TestCluster cluster, Input input, List<Payment> payments)
      throws IOException, SQLException {
    if (input == Input.LIVE) {
      return;
    }
    String file = writePayments(input, payments).toString();
    if (input == Input.REPLAY) {
      runCommand(
          cluster,
          "replay",
          file,
          "--id-column=request_id",
          "--merchant-column=merchant_id",
          "--label-time-column=label_time");
      return;
    }
    runCommand(cluster, "payments", "import", file);
    if (input == Input.NDJSON_LABELS) {
      var json = new ObjectMapper();
      Path labels =
          Files.write(
              directory.resolve("labels.ndjson"),
              payments.stream()
                  .filter(payment -> payment.labelTime != null)
                  .map(payment -> json.valueToTree(createLabel(input, payment)).toString())
                  .toList());
      runCommand(cluster, "labels", "import", labels.toString());
    }
  }

  private Path writePayments(Input input, List<Payment> payments) throws SQLException {
    Path path = directory.resolve(input.name());
    String rows = String.join(",", Lists.transform(payments, payment -> formatRow(input, payment)));
    String columns =
        input == Input.MIDNIGHT_TIMESTAMPS
            ? "* REPLACE (event_time::TIMESTAMP AS event_time, label_time::TIMESTAMP AS label_time)"
            : "* EXCLUDE (date_only)";
    String format =
        switch (input) {
          case CSV -> "csv";
          case PARTITIONED_PARQUET -> "parquet, PARTITION_BY (device)";
          default -> "parquet";
        };
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute(
          "COPY (SELECT %s FROM (VALUES %s) AS t(%s,number,card,device,date_only)) TO '%s' (FORMAT %s)"
              .formatted(columns, rows, HEADER, path, format));
    }
    return path;
  }

  private static String formatRow(Input input, Payment payment) {
    String labelTime =
        payment.labelTime == null || input == Input.NDJSON_LABELS
            ? null
            : input.shiftTime(payment.labelTime).toString();
    return Stream.of(
            input.getId(payment),
            input.shiftTime(payment.time),
            "m",
            labelTime == null ? null : "fraud",
            labelTime != null && payment.dateOnly ? labelTime.split("T", 2)[0] : labelTime,
            payment.number,
            payment.card,
            input.getDevice(payment),
            payment.dateOnly)
        .map(value -> value == null ? "NULL" : "'" + value + "'")
        .collect(Collectors.joining(",", "(", ")"));
  }

  /** Returns what must not depend on the input, by the payment's number. */
  private static Map<Integer, Map<String, Object>> describeInput(
      ApiCaller api, List<JsonNode> examples, Input input) {
    Map<Integer, Map<String, Object>> descriptions = new TreeMap<>();
    Map<String, JsonNode> labelsById = new HashMap<>();
    for (JsonNode example : examples) {
      String id = example.get("request_id").asText();
      if (!id.startsWith(input + "-")) {
        continue;
      }
      Instant time = getTime(example, "event_time");
      Map<String, Object> description = new TreeMap<>();
      description.put("age", Duration.between(time, input.shiftTime(ORIGIN)));
      description.put("features", example.get("features").toString().replace("empty", ""));
      Stream.of("label", "label_source", "weight")
          .forEach(name -> description.put(name, example.get(name)));
      AGGREGATE_NAMES.stream()
          // Labels that follow the payments cannot change their logged values.
          .filter(name -> input != Input.NDJSON_LABELS || !name.contains("frauds"))
          .forEach(
              name -> description.put(name, example.get("derived_features").path(name).asText()));
      description.put(
          "events",
          labelsById
              .computeIfAbsent(id, _ -> api.get("/v1/predictions/" + id).get("labels"))
              .valueStream()
              .filter(
                  label ->
                      label.hasNonNull("event_time") && getTime(label, "event_time").equals(time))
              .map(
                  label ->
                      List.of(
                          Duration.between(time, getTime(label, "label_time")),
                          label.path("date_only").asBoolean()))
              .toList());
      descriptions.put(example.at("/features/number").asInt(), description);
    }
    return descriptions;
  }

  private static Instant getTime(JsonNode object, String name) {
    return Instant.parse(object.get(name).asText());
  }

  private static String runCommand(TestCluster cluster, String... arguments) {
    String[] all =
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--source=issuer", "--url=" + cluster.get().getScorerUrls().getFirst()))
            .toArray(String[]::new);
    var commands = arguments[0].equals("replay") ? ToolsMain.SUBCOMMANDS : Main.SUBCOMMANDS;
    return CommandOutput.capture(
            errors -> Main.createCommandLine(commands).setErr(errors).execute(all))
        .getText(UsageException::new);
  }
}
