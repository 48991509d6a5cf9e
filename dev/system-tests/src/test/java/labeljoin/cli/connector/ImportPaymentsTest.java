package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import labeljoin.api.v1.SourceInfo;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.connectors.parquet.ParquetTable;
import labeljoin.connectors.payment.PaymentTable;
import labeljoin.connectors.table.NumberParser;
import labeljoin.connectors.table.TimeColumns;
import labeljoin.connectors.table.TimeParser;
import labeljoin.core.record.FeatureType;
import labeljoin.core.record.Schema;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Imports past payments into a running cluster. */
class ImportPaymentsTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-02-01T00:00:00Z, speed: 1}
      features: [{name: amount, type: float32}, {name: count, type: int64}, {name: online, type: bool}, {name: country, type: string}]
      label_sources: [{name: customer}, {name: issuer, partitions: 2}]
      windows: [1d, 7d]
      training: {interval: 1s}
      """;
  private static final String HEADER =
      "request_id,event_time,merchant_id,amount,label,label_time,label_source\n";
  private static final String WATERMARK = "2026-01-31T00:00:00Z";
  private static final int ROW_COUNT = 5000;

  private static TestCluster cluster;
  private static ApiCaller api;
  @TempDir Path directory;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.start(CONFIG, 3);
    api = new ApiCaller(cluster.get());
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void csvAndParquetGiveTheSameExamplesOnceAndABackfillHasNoFutureStatistics() throws Exception {
    assertThat(importPayments(writeTable("history.csv", "FORMAT csv"), "--watermark", WATERMARK))
        .contains("Imported 5000 payments and 100 labels", "are left out: [note]");
    api.flush();
    List<JsonNode> examples = api.getLines("/v1/examples?window=7d");
    assertThat(examples).hasSize(ROW_COUNT);
    assertThat(examples).filteredOn(example -> example.get("label").asInt() == 1).hasSize(100);
    assertThat(api.getLines("/v1/examples?window=1d"))
        .noneMatch(example -> example.get("label").asInt() == 1);
    assertThat(api.get("/v1/predictions/p50").at("/records/0/features").toString())
        .isEqualTo(
            "{\"amount\":50.25,\"count\":9007199254741043,\"online\":true,\"country\":\"c2\"}");

    for (String codec : List.of("snappy", "zstd", "gzip")) {
      assertThat(
              importPayments(
                  writeTable(
                      codec + ".parquet",
                      "FORMAT parquet, ROW_GROUP_SIZE 2048, COMPRESSION " + codec)))
          .contains("Imported 5000 payments and 100 labels");
    }
    api.flush();
    assertThat(api.getLines("/v1/examples?window=7d"))
        .containsExactlyInAnyOrderElementsOf(examples);
    assertThat(
            api.get("/v1/predictions/p50")
                .get("records")
                .valueStream()
                .map(record -> record.get("features"))
                .distinct())
        .hasSize(1);

    ApiCaller.waitUntil(
        "a model serves", () -> api.get("/v1/status").get("model_version").asInt() > 0);
    importPayments(
        Files.writeString(
            directory.resolve("late.csv"),
            HEADER + "before,2026-01-30 12:00,m0,1,,,\nafter,2026-01-31 12:00,m0,1,0,,\n"));
    api.flush();
    for (String requestId : List.of("before", "after")) {
      JsonNode record = api.get("/v1/predictions/" + requestId).at("/records/0");
      assertThat(record.get("model_version").asInt()).isZero();
      assertThat(record.get("derived_features").valueStream()).allMatch(JsonNode::isNull);
    }
    ApiCaller.waitUntil(
        "a current payment has merchant statistics",
        () -> {
          String now = api.get("/v1/status").get("now").asText();
          api.post(
              "/v1/score",
              Map.of(
                  "request_id",
                  "current",
                  "event_time",
                  now,
                  "merchant_id",
                  "m0",
                  "features",
                  Map.of()));
          api.flush();
          return api.get("/v1/predictions/current")
              .get("records")
              .valueStream()
              .flatMap(record -> record.get("derived_features").valueStream())
              .anyMatch(JsonNode::isNumber);
        });
  }

  @Test
  void theSourceThatCountsForEveryWindowGetsItsWatermarkLast() {
    SourceInfo customer = SourceInfo.newBuilder().setName("customer").build();
    SourceInfo issuer = SourceInfo.newBuilder().setName("issuer").setMinDelayMs(1000).build();
    assertThat(ImportPaymentsCommand.orderForWatermarks(List.of(customer, issuer)))
        .containsExactly(issuer, customer);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          x,2026-01-05 10:00,m,1,fraud,,issuer|label_time: "" is empty
          x,2026-01-05 10:00,m,1,fraud,2026-01-02 10:00,issuer|is before the payment's time
          x,2026-01-05 10:00,m,1,fraud,2026-01-06 10:00,bank|is not a label source
          x,2062-01-05 10:00,m,1,,,|is ahead of the cluster clock
          x,2020-01-05 10:00,m,1,,,|--skip-expired
          x,2026-01-05 10:00,m,one,,,|is not a number
          4400003.0,2026-01-05 10:00,m,1,,,|was formatted as a number
          NULL,2026-01-05 10:00,m,1,,,|is the marker of a missing value
          x,2026-01-05 10:00,null,1,,,|is the marker of a missing value
          """)
  void aBadLastRowStoresNothing(String row, String message) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("bad.csv"),
            HEADER + "first,2026-01-05 10:00,m,1,,,\n".repeat(3000) + row);

    assertThatThrownBy(() -> importPayments(file))
        .hasMessageContaining("line 3002")
        .hasMessageContaining(message);

    api.flush();
    assertThat(api.send("/v1/predictions/first", null).statusCode()).isEqualTo(404);
  }

  @Test
  void aDatabasesNullIsAMissingString() throws Exception {
    importPayments(
        Files.writeString(
            directory.resolve("null.csv"),
            "request_id,event_time,merchant_id,amount,country,label,label_time,label_source\nnull-country,2026-01-31 12:00,m,1,\\N,,,\nnamibia,2026-01-31 12:00,m,1,NA,,,\n"));
    api.flush();
    assertThat(
            api.get("/v1/predictions/null-country").at("/records/0/features").hasNonNull("country"))
        .isFalse();
    assertThat(api.get("/v1/predictions/namibia").at("/records/0/features/country").asText())
        .isEqualTo("NA");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          TIME '23:30:00' AS hour, 1 AS count|seems to be the time of day
          1152921504606847232::DOUBLE AS count|may have lost digits
          '4.4E+15' AS count|may have lost digits
          unhex('e9') AS country|is not UTF-8
          """)
  void refusesAParquetValueThatItWouldChange(String columns, String message) throws SQLException {
    Path file =
        writeQuery(
            "changed.parquet",
            "SELECT 'changed' AS request_id, 'm' AS merchant_id, 0 AS label, '' AS label_time, '' AS label_source, DATE '2026-01-05' AS event_time, "
                + columns,
            "FORMAT parquet");
    assertThatThrownBy(() -> importPayments(file)).hasMessageContaining(message);
  }

  @ParameterizedTest
  @CsvSource({"1.23457E+11", "9007199254740992.0", "1.2345678901234568e+16"})
  void refusesARoundedInt64InCsv(String count) throws IOException {
    String row = "rounded,2026-01-05 10:00,m,,,,";
    Path file =
        Files.write(
            directory.resolve("rounded.csv"),
            List.of(
                "request_id,event_time,merchant_id,label,label_time,label_source,count",
                row + "1e+05",
                row + "123456789012.0",
                row + count));
    assertThatThrownBy(() -> importPayments(file))
        .hasMessageContainingAll("line 4", "may have lost digits");
  }

  @Test
  void aStringFeatureTakesNoFloatingPointNumber() throws SQLException {
    refusesAParquetValueThatItWouldChange("5411::DOUBLE AS country", "is a floating-point number");
    importPayments(
        writeQuery(
            "nan.parquet",
            "SELECT 'nan-country' AS request_id, 'm' AS merchant_id, 0 AS label, '' AS label_time, '' AS label_source, TIMESTAMP '2026-01-31 12:00:00' AS event_time, 'NaN'::DOUBLE AS country",
            "FORMAT parquet"));
    api.flush();
    assertThat(
            api.get("/v1/predictions/nan-country").at("/records/0/features").hasNonNull("country"))
        .isFalse();
  }

  @Test
  void theDecimalMarkAppliesToTheTextColumnsOfParquet() throws SQLException {
    importPayments(
        writeQuery(
            "text.parquet",
            "SELECT 'text' AS request_id, 'm' AS merchant_id, 0 AS label, '' AS label_time, '' AS label_source, TIMESTAMP '2026-01-31 12:00:00' AS event_time, 1.250::DECIMAL(9, 3) AS amount, '1.000' AS count",
            "FORMAT parquet"),
        "--decimal-mark",
        "comma");
    api.flush();
    JsonNode features = api.get("/v1/predictions/text").at("/records/0/features");
    assertThat(features.get("count").asLong()).isEqualTo(1000);
    assertThat(features.get("amount").asDouble()).isEqualTo(1.25);
  }

  @Test
  void aRepeatedImportKeepsTheValueOfARetiredFeature() throws IOException {
    api.post("/v1/admin/features", Map.of("name", "channel", "type", "string"));
    api.post("/v1/admin/features", Map.of("name", "Channel", "type", "string"));
    Path file =
        Files.writeString(
            directory.resolve("retired.csv"),
            "channel,Channel," + HEADER + "web,app,retired,2026-01-31 12:00,m,1,,,\n");
    importPayments(file);
    api.post("/v1/admin/features/channel/retire", Map.of());
    importPayments(file);
    api.flush();
    assertThat(api.get("/v1/predictions/retired").get("records").valueStream())
        .extracting(record -> record.at("/features/channel").asText())
        .containsOnly("web");
  }

  @Test
  void aRetiredFeatureThatMatchesTwoColumnsIsLeftOut() throws IOException {
    for (String name : List.of("device", "Device", "DEVICE")) {
      api.post("/v1/admin/features", Map.of("name", name, "type", "string"));
    }
    api.post("/v1/admin/features/DEVICE/retire", Map.of());
    importPayments(
        Files.writeString(
            directory.resolve("ambiguous.csv"),
            "device,Device," + HEADER + "web,app,ambiguous,2026-01-31 12:00,m,1,,,\n"));
    api.flush();
    JsonNode features = api.get("/v1/predictions/ambiguous").at("/records/0/features");
    assertThat(features.path("device").asText()).isEqualTo("web");
    assertThat(features.path("Device").asText()).isEqualTo("app");
  }

  @Test
  void aFloatingPointNumberOfARetiredStringFeatureIsMissing() throws SQLException, IOException {
    api.post("/v1/admin/features", Map.of("name", "mcc", "type", "string"));
    api.post("/v1/admin/features/mcc/retire", Map.of());
    importPayments(
        writeQuery(
            "retired.parquet",
            "SELECT 'retired-double' AS request_id, 'm' AS merchant_id, 0 AS label, '' AS label_time, '' AS label_source, TIMESTAMP '2026-01-31 12:00:00' AS event_time, 'DE' AS country, 5411::DOUBLE AS mcc",
            "FORMAT parquet"));
    api.flush();
    JsonNode features = api.get("/v1/predictions/retired-double").at("/records/0/features");
    assertThat(features.get("country").asText()).isEqualTo("DE");
    assertThat(features.hasNonNull("mcc")).isFalse();

    // The scorer drops a retired value too, unless the payment is just before the retirement.
    var times = new TimeColumns(List.of("event_time"), TimeParser.Format.AUTO, null);
    var mapping =
        new PaymentTable.Mapping(
            times,
            null,
            null,
            "label",
            null,
            null,
            List.of(),
            List.of(),
            NumberParser.DecimalMark.AUTO);
    try (ParquetTable table = new ParquetTable(directory.resolve("retired.parquet"))) {
      var retired = List.of(new Schema.Feature("mcc", FeatureType.STRING, true));
      var payments =
          new PaymentTable(
              table,
              mapping,
              retired,
              new PaymentTable.Observer() {
                @Override
                public void addChunk(PaymentTable.Chunk chunk) {
                  assertThat(chunk.values().getValue(0, 0)).isNull();
                }
              });
      assertThat(payments.getRowCount()).isOne();
    }
  }

  @Test
  void aLabelTimeThatIsADateAloneIsFlagged() throws IOException {
    importPayments(
        Files.writeString(
            directory.resolve("dates.csv"),
            HEADER
                + "dated,2026-01-31 12:00,m,1,fraud,2026-01-31,issuer\ntimed,2026-01-31 12:00,m,1,fraud,2026-01-31 13:00,issuer\n"));
    api.flush();
    assertThat(api.get("/v1/predictions/dated").at("/labels/0/date_only").asBoolean()).isTrue();
    assertThat(api.get("/v1/predictions/timed").at("/labels/0/date_only").asBoolean()).isFalse();
  }

  @Test
  void aRetiredFeatureLeavesItsColumnToItsReplacement() throws IOException {
    api.post("/v1/admin/features", Map.of("name", "zip_code", "type", "int64"));
    api.post("/v1/admin/features/zip_code/retire", Map.of());
    api.post("/v1/admin/features", Map.of("name", "zipcode", "type", "string"));
    importPayments(
        Files.writeString(
            directory.resolve("replaced.csv"),
            "zip_code," + HEADER + "12345,replaced,2026-01-31 12:00,m,1,,,\n"));
    api.flush();
    assertThat(api.get("/v1/predictions/replaced").at("/records/0/features/zipcode").asText())
        .isEqualTo("12345");
  }

  @Test
  void aDecimalIdHasNoFraction() throws SQLException {
    importPayments(
        writeQuery(
            "decimal.parquet",
            "SELECT 4400000::DECIMAL(38, 9) AS request_id, 'm' AS merchant_id, 0 AS label, '' AS label_time, '' AS label_source, TIMESTAMP '2026-01-31 12:00:00' AS event_time, 1 AS amount",
            "FORMAT parquet"));
    api.flush();
    assertThat(api.send("/v1/predictions/4400000", null).statusCode()).isEqualTo(200);
  }

  private Path writeTable(String name, String options) throws SQLException {
    return writeQuery(
        name,
        """
        SELECT 'p' || i AS request_id, TIMESTAMP '2026-01-01' + i * INTERVAL 5 MINUTE AS event_time, 'm' || i %% 10 AS merchant_id,
          (i + 0.25)::DECIMAL(12, 2) AS amount, 9007199254740993 + i AS count, i %% 2 = 0 AS online, nullif('c' || i %% 3, 'c0') AS country, 'x' AS note,
          (i %% 50 = 0)::INTEGER AS label, CASE WHEN label = 1 THEN event_time + INTERVAL 2 DAY END AS label_time, 'Issuer' AS label_source
          FROM range(%d) AS rows(i)
        """
            .formatted(ROW_COUNT),
        options);
  }

  private Path writeQuery(String name, String query, String options) throws SQLException {
    Path file = directory.resolve(name);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (%s) TO '%s' (%s)".formatted(query, file, options));
    }
    return file;
  }

  private static String importPayments(Path file, String... options) {
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "payments",
                "import",
                file.toString(),
                "--url",
                cluster.get().getNodes().getFirst().httpUrl().toString()));
    arguments.addAll(List.of(options));
    return CommandRunner.runCommand(arguments);
  }
}
