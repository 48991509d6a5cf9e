package labeljoin.cli.deployment;

import static labeljoin.cli.api.ApiCaller.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import labeljoin.api.v1.Decision;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.api.ApiCaller;
import labeljoin.client.LabeljoinClient;
import labeljoin.client.ScoreResult;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The metrics and the schema changes of a cluster under traffic. */
class RunningClusterTest {
  private static TrainingCluster cluster;
  private static ApiCaller api;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new TrainingCluster(
            "aggregates: [{name: count, key: merchant_id, function: count, window: 1h}]");
    api = cluster.api;
    cluster.waitForVersions(2);
  }

  @AfterAll
  static void stopCluster() throws Exception {
    cluster.close();
  }

  @Test
  void servesEveryMetricThatTheAlertsAndTheManualName() throws IOException {
    String served = api.getText("/metrics") + api.getText("/metrics") + api.getText("/metrics");
    for (String file : List.of("deploy/alerts.yaml", "docs/monitoring.md")) {
      List<String> names =
          Pattern.compile("labeljoin_\\w+")
              .matcher(Files.readString(Path.of("../..", file)))
              .results()
              .map(MatchResult::group)
              .toList();
      assertThat(names)
          .hasSizeGreaterThan(15)
          .allSatisfy(
              name ->
                  assertThat(
                          Pattern.compile("(?m)^" + name + "(_count)?[ {]").matcher(served).find())
                      .as(name)
                      .isTrue());
    }
  }

  @Test
  void everyQueryOfTheDashboardHasSeriesWithTheLabelsOfItsLegend(@TempDir Path directory)
      throws IOException {
    List<JsonNode> targets =
        new ObjectMapper()
            .readTree(Path.of("../../deploy/grafana-dashboard.json").toFile())
            .findParents("expr");
    assertThat(targets).hasSizeGreaterThan(30);
    try (Prometheus prometheus = new Prometheus(cluster.nodes, directory)) {
      for (JsonNode target : targets) {
        String query =
            target
                .get("expr")
                .asText()
                .replace("$job", "labeljoin")
                .replace("$__rate_interval", "1m");
        List<String> labelNames =
            Pattern.compile("\\{\\{(\\w+)}}")
                .matcher(target.get("legendFormat").asText())
                .results()
                .map(match -> match.group(1))
                .toList();
        waitUntil(
            query + " has a series with the labels " + labelNames,
            () -> {
              JsonNode labels = prometheus.evaluateQuery(query).at("/0/metric");
              return labels.isObject() && labelNames.stream().allMatch(labels::has);
            });
      }
    }
  }

  @Test
  void gaugesFollowTheLaggingPartition() {
    String metrics = api.getText("/metrics");
    double lagDifference =
        readGauge(metrics, "watermark_lag_seconds{partition=\"1\",source=\"issuer\"}")
            - readGauge(metrics, "watermark_lag_seconds{partition=\"0\",source=\"issuer\"}");
    assertThat(lagDifference).isGreaterThan(3600);
    assertThat(readGauge(metrics, "frontier_lag_seconds{window=\"10m\"}")).isPositive();
    assertThat(readGauge(metrics, "window_completeness{window=\"10m\"}")).isBetween(0.98, 1.0);
    assertThat(readGauge(metrics, "served_model_age_seconds")).isNotNegative();
    assertThat(readGauge(metrics, "live_predictions"))
        .isBetween(1.0, (double) cluster.getPaymentCount() + 10);
    assertThat(readGauge(metrics, "disk_free_bytes"))
        .isBetween(1.0, readGauge(metrics, "disk_size_bytes"));
    waitUntil(
        "a fraud rate near 10% is observed",
        () -> Math.abs(readGauge(api.getText("/metrics"), "observed_fraud_rate") - 0.1) < 0.05);
  }

  @Test
  void addsAndRetiresAFeatureWithoutChangingOldRecords() throws Exception {
    JsonNode original = scoreAndReadRecord("original", Map.of("account", 7, "note", "kept"));

    runFeatures("add", "velocity", "float64");
    cluster.extraFeatures = Map.of("velocity", 2.5, "note", "sent throughout");
    JsonNode added = scoreAndReadRecord("added", Map.of("note", "kept", "velocity", 1.5));
    cluster.waitForVersions(2);

    runFeatures("retire", "note");
    JsonNode retired = scoreAndReadRecord("retired", Map.of("note", "dropped", "velocity", 1.5));
    int version = cluster.waitForVersions(2);

    assertThat(original.get("features")).hasToString("{\"account\":7,\"note\":\"kept\"}");
    assertThat(added.get("features")).hasToString("{\"note\":\"kept\",\"velocity\":1.5}");
    assertThat(retired.get("features")).hasToString("{\"velocity\":1.5}");
    List.of(original, added, retired).forEach(RunningClusterTest::assertUnchanged);
    JsonNode reproduction = api.post("/v1/admin/models/" + version + "/reproduce", Map.of());
    assertThat(reproduction.get("actual_sha256"))
        .isNotNull()
        .isEqualTo(reproduction.get("expected_sha256"));
  }

  @Test
  void refusesToQuarantineAnEntryThatDoesNotStopTheJoin() {
    String entry = "999999999-00c0ffee00c0ffee";
    assertThatThrownBy(() -> runCommand("join", "quarantine", "12", "--yes"))
        .hasMessageContaining("16 hexadecimal digits");
    assertThatThrownBy(() -> runCommand("join", "quarantine", entry)).hasMessageContaining("--yes");
    assertThatThrownBy(() -> runCommand("join", "quarantine", entry, "--yes"))
        .hasMessageContaining("does not stop the join");
  }

  @Test
  void aPolicysDecisionReachesRepliesRecordsAndExports(@TempDir Path directory) throws Exception {
    assertThatThrownBy(() -> runCommand("policy", "set", "--threshold=1.5"))
        .hasMessageContaining("threshold must be from 0 to 1");
    assertThatThrownBy(() -> runCommand("policy", "set", "--decline-rate=0.96"))
        .hasMessageContaining("below 1 - explore");
    assertThatThrownBy(() -> runCommand("policy", "set", "--threshold=0", "--explore-limit=note=1"))
        .hasMessageContaining("must name a numeric feature");
    runCommand("policy", "set", "--threshold=0", "--explore=1", "--explore-limit=amount=100");
    assertThat(runCommand("policy", "show")).contains("amount=100");
    assertThatThrownBy(() -> runFeatures("retire", "amount")).hasMessageContaining("explore_limit");

    assertThat(api.score("small", cluster.readClock(), Map.of("amount", 100)).toString())
        .endsWith("\"decision\":\"approve\",\"approve_probability\":1.0}");
    try (LabeljoinClient client =
        LabeljoinClient.builder(api.get("/v1/status").findValuesAsText("grpc_address")).connect()) {
      long time = cluster.readClock().toEpochMilli();
      ScoreResult large =
          client.score(client.createRequest("large", time, "m").setFloat32("amount", 101)).join();
      assertThat(large.decision()).isEqualTo(Decision.DECISION_DECLINE);
      assertThat(large.approveProbability()).isZero();
      assertThat(
              client
                  .score(client.createRequest("imported", time, "m").markImported())
                  .join()
                  .decision())
          .isEqualTo(Decision.DECISION_UNSPECIFIED);
    }
    runCommand("policy", "clear");
    assertThat(scoreAndReadRecord("later", Map.of()).has("decision")).isFalse();

    waitUntil(
        "both windows have closed",
        () -> api.get("/v1/predictions/later").get("examples").size() == 2);
    // A hedge logs a second record, whose aggregate can differ under this traffic.
    JsonNode prediction = api.get("/v1/predictions/large");
    assertThat(prediction.get("records"))
        .extracting(record -> record.path("decision").asText())
        .containsOnly("decline");
    assertThat(prediction.get("examples").findValuesAsText("decision"))
        .containsExactly("decline", "decline");
    Path file = directory.resolve("examples.parquet");
    runCommand("examples", "export", "--window=10m", "--output=" + file);
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT string_agg(concat_ws(' ', request_id, decision, approve_probability), ', ' ORDER BY request_id) FROM '%s' WHERE request_id IN ('small', 'large', 'imported', 'later')"
                    .formatted(file))) {
      assertThat(result.next()).isTrue();
      assertThat(result.getString(1))
          .isEqualTo("imported, large decline 0.0, later, small approve 1.0");
    }
  }

  /** The record, its examples and the score of its own version are still what was served. */
  private static void assertUnchanged(JsonNode record) {
    String path = "/v1/predictions/" + record.get("request_id").asText();
    waitUntil("both windows have closed", () -> api.get(path).get("examples").size() == 2);
    assertThat(api.get(path).get("records")).containsExactly(record);
    assertThat(api.get(path).get("examples"))
        .allSatisfy(
            example -> assertThat(example.get("features")).isEqualTo(record.get("features")));
    assertThat(
            api.post("/v1/models/" + record.get("model_version") + "/score", record).get("score"))
        .isEqualTo(record.get("score"));
  }

  private static JsonNode scoreAndReadRecord(String requestId, Map<String, Object> features) {
    api.score(requestId, cluster.readClock(), features);
    api.flush();
    return api.get("/v1/predictions/" + requestId).at("/records/0");
  }

  private static void runFeatures(String... arguments) throws Exception {
    runCommand(Stream.concat(Stream.of("features"), Stream.of(arguments)).toArray(String[]::new));
  }

  private static String runCommand(String... arguments) throws Exception {
    return CommandRunner.runCommand(
        Stream.concat(
                Stream.of(arguments),
                Stream.of("--url=" + cluster.nodes.getScorerUrls().getFirst()))
            .toList());
  }

  private static double readGauge(String metrics, String series) {
    Matcher sample =
        Pattern.compile("(?m)^labeljoin_" + Pattern.quote(series) + " (\\S+)").matcher(metrics);
    assertThat(sample.find()).as(series).isTrue();
    return Double.parseDouble(sample.group(1));
  }
}
