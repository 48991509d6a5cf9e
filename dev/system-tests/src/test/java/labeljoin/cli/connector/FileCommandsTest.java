package labeljoin.cli.connector;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.ClusterDirectory;
import labeljoin.cli.common.UsageException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Imports labels into, and exports examples from, a cluster with TLS, using the narrowest token for
 * each.
 */
class FileCommandsTest {
  private static final String CONFIG =
      """
      clock: {origin: 2026-02-01T00:00:00Z, speed: 1}
      features: [{name: amount, type: float32}, {name: rate, type: float64}, {name: count, type: int64}, {name: online, type: bool}, {name: label, type: string}, {name: Amount, type: float32}]
      label_sources: [{name: issuer, partitions: 2}]
      windows: [1d]
      """;
  private static final Instant TIME = Instant.parse("2026-01-13T10:00:00Z");

  private static TestCluster cluster;
  private static ApiCaller api;
  @TempDir Path directory;

  @BeforeAll
  static void start() throws Exception {
    cluster = TestCluster.startWithTls(CONFIG);
    api = new ApiCaller(cluster.get());
  }

  @AfterAll
  static void stop() throws Exception {
    cluster.close();
  }

  @Test
  void importsTwiceWithoutEffectAndExportsTypedColumns() throws Exception {
    api.score(
        "a",
        TIME,
        Map.of(
            "amount",
            0.1,
            "rate",
            0.1,
            "count",
            Long.MAX_VALUE,
            "online",
            true,
            "label",
            "\u00e9"));
    api.score("b", TIME.plusMillis(1), Map.of());
    api.score("c", TIME.plusSeconds(60), Map.of("amount", 2, "Amount", 3));
    Path file =
        Files.writeString(
            directory.resolve("labels.csv"),
            "\ufeffDaily report\r\n\r\nRequest ID;LABEL_TIME;Label\r\na;13.01.2026 11:00;Fraud\r\n;;\r\nc;13.01.2026 11:00;declined\r\nd;13.01.2026 11:00;legit\r\n");
    for (int count = 0; count < 2; count++) {
      assertThat(importLabels(file, "--partition", "0,1", "--watermark", "2026-01-20T00:00:00Z"))
          .contains("2 of 3 matched a payment", "\"d\", on line 7");
      api.flush();
    }
    assertThat(api.getLines("/v1/example-changes")).hasSize(3);

    Path output = directory.resolve("examples.parquet");
    exportExamples(output, "--window", "1d");
    assertThat(
            query(
                "SELECT request_id, epoch_ms(event_time) - "
                    + TIME.toEpochMilli()
                    + ", label, label_source, weight, feature_amount, feature_rate, feature_count, feature_online, feature_label FROM '"
                    + output
                    + "' ORDER BY 1"))
        .containsExactly(
            Arrays.asList("a", 0L, 1, "issuer", 1, 0.1f, 0.1, Long.MAX_VALUE, true, "\u00e9"),
            Arrays.asList("b", 1L, 0, null, 1, null, null, null, null, null),
            Arrays.asList("c", 60_000L, 0, "issuer", 0, 2f, null, null, null, null));
    assertThat(
            query(
                "SELECT feature_amount, feature_Amount_2 FROM '"
                    + output
                    + "' WHERE request_id = 'c'"))
        .containsExactly(List.of(2f, 3f));
    Files.setPosixFilePermissions(output, PosixFilePermissions.fromString("rw-r--r--"));
    exportExamples(
        output,
        "--window",
        "1d",
        "--from",
        TIME.plusMillis(1).toString(),
        "--to",
        TIME.plusSeconds(60).toString());
    assertThat(query("SELECT request_id FROM '" + output + "'")).containsExactly(List.of("b"));
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(output)))
        .isEqualTo("rw-r--r--");
    exportExamples(output, "--window", "1d", "--to", TIME.toString());
    assertThat(query("SELECT count(derived_merchant_volume) FROM '" + output + "'"))
        .containsExactly(List.of(0L));
  }

  @Test
  void readsLabelIdsAndEventTimesOnlyFromNamedColumns() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("labels.csv"),
            "label_id,request_id,event_time,label_time,label\n7,unscored,%s,%1$s,fraud\n"
                .formatted(TIME));
    assertThatThrownBy(() -> importLabels(file)).hasMessageContaining("--event-time-column");
    assertThatThrownBy(() -> importLabels(file, "--exclude=event_time"))
        .hasMessageContaining("--label-id-column");
    importLabels(file, "--exclude=event_time,label_id");
    assertThat(api.get("/v1/predictions/unscored").get("labels"))
        .singleElement()
        .matches(label -> !label.hasNonNull("label_id") && !label.hasNonNull("event_time"));

    assertThat(importLabels(file, "--label-id-column=label_id", "--event-time-column=event_time"))
        .doesNotContain("--label-id-column", "--event-time-column");
    assertThat(api.get("/v1/predictions/unscored").get("labels"))
        .anyMatch(label -> label.hasNonNull("label_id") && label.hasNonNull("event_time"));
  }

  @Test
  void leavesNoFileWhenAnExportFails() {
    assertThatThrownBy(
            () -> exportExamples(directory.resolve("examples.parquet"), "--window", "2d"))
        .isInstanceOf(UsageException.class)
        .hasMessageContaining("window");
    assertThatThrownBy(() -> exportExamples(directory.resolve("new/x.parquet"), "--window", "1d"))
        .hasMessageEndingWith("x.parquet must be a file in an existing directory");
    assertThatThrownBy(
            () ->
                exportExamples(
                    directory.resolve("x.parquet"), "--window", "1d", "--shard-count", "4"))
        .hasMessageContaining("--shard-count needs --shard");
    assertThatThrownBy(
            () ->
                exportExamples(
                    directory.resolve("x.parquet"), "--window", "1d", "--shard-count", "0"))
        .hasMessageContaining("--shard-count must be at least 1");
    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void namesTheLineOfABadRowAndSendsNothing() throws Exception {
    String valid =
        "{\"request_id\": \"x\", \"label_time\": \"2026-01-14T00:00:00Z\", \"label\": \"fraud\"}\n\n";
    Map<String, String> messagesByRow =
        Map.of(
            valid.replace("fraud", "maybe"),
            "line 3, column label",
            valid.replace("2026", "2036"),
            "line 3, column label_time",
            valid.replace("}", ", \"revision\": 2147483648}"),
            "must be an integer from 0 to 2147483647",
            "{\"request_id\"",
            "line 3 is not valid JSON");
    for (Map.Entry<String, String> entry : messagesByRow.entrySet()) {
      Path file = Files.writeString(directory.resolve("labels.ndjson"), valid + entry.getKey());
      assertThatThrownBy(() -> importLabels(file, "--watermark", "2026-01-30T00:00:00Z"))
          .isInstanceOf(UsageException.class)
          .hasMessageContaining(entry.getValue());
    }
    Path large =
        Files.writeString(
            directory.resolve("large.ndjson"),
            valid.repeat(10_000) + valid.replace("2026", "2062"));
    assertThatThrownBy(() -> importLabels(large))
        .hasMessageContaining("line 20001, column label_time");
    Path array = Files.writeString(directory.resolve("labels.json"), "[\n" + valid + "]");
    assertThatThrownBy(() -> importLabels(array)).hasMessageContaining("is a JSON array");
    api.flush();
    assertThat(api.send("/v1/predictions/x", null).statusCode()).isEqualTo(404);
    assertThat(api.get("/v1/status").get("sources").toString()).doesNotContain("2026-01-30");
  }

  private static String importLabels(Path file, String... options) throws Exception {
    return run(
        "label-issuer",
        List.of("labels", "import", file.toString(), "--source", "issuer"),
        options);
  }

  private static void exportExamples(Path output, String... options) throws Exception {
    run("read", List.of("examples", "export", "--output", output.toString()), options);
  }

  private static String run(String tokenName, List<String> arguments, String... options)
      throws Exception {
    ClusterDirectory files = cluster.get().getDirectory();
    List<String> connection =
        List.of(
            "--url",
            cluster.get().getScorerUrls().getFirst(),
            "--ca-file",
            files.getAuthorityCertificate().toString(),
            "--token-file",
            files.getTokenFile(tokenName).toString());
    return CommandRunner.runCommand(
        Stream.of(arguments, List.of(options), connection).flatMap(List::stream).toList());
  }

  private static List<List<Object>> query(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      List<List<Object>> rows = new ArrayList<>();
      while (result.next()) {
        rows.add(new ArrayList<>());
        for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
          rows.getLast().add(result.getObject(column));
        }
      }
      return rows;
    }
  }
}
