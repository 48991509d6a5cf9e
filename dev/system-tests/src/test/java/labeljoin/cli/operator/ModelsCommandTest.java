package labeljoin.cli.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import labeljoin.adminclient.Endpoints;
import labeljoin.adminclient.OperatorClient;
import labeljoin.api.v1.ExplanationReply;
import labeljoin.api.v1.ExplanationRequest;
import labeljoin.api.v1.ModelCandidate;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.TestCluster;
import labeljoin.cli.common.UsageException;
import labeljoin.client.LabeljoinClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class ModelsCommandTest {
  private static final String CONFIG_YAML =
      """
      clock: {origin: 2026-01-01T00:00:00Z, speed: 3600}
      features: [{name: amount, type: float32}]
      label_sources: [{name: issuer, partitions: 1}]
      windows: [1h]
      retention: 300d
      dedupe_window: 24h
      training: {interval: 15m, completeness_threshold: 0.98}
      """;

  private String scorerUrl;

  @Test
  @Timeout(180)
  void listsReproducesAndRollsBackVersions() throws Exception {
    try (TestCluster cluster = TestCluster.start(CONFIG_YAML, 3);
        OperatorClient client =
            new OperatorClient(
                new Endpoints(
                    cluster.get().getScorerUrls().stream().map(URI::create).toList(),
                    null,
                    null))) {
      scorerUrl = cluster.get().getScorerUrls().getFirst();
      assertThat(runModels("list")).contains("No version has been published");
      client.postJson(
          "/v1/labels",
          Map.of("source", "issuer", "labels", List.of(), "watermark", "2026-01-01T00:00:00Z"));
      publishVersion(client, 1);
      publishVersion(client, 2);
      String hash = new ObjectMapper().readTree(runModels("show", "1")).path("sha256").asText();

      assertThat(runModels("reproduce", "1")).contains("Version 1 is reproduced").contains(hash);
      assertThat(runModels("rollback", "1")).contains("serves the model of version 1");
      assertThat(runModels("list"))
          .containsPattern(hash.substring(0, 12) + " .*rollback of 1")
          .contains("Training is paused");
      assertThat(runModels("resume")).contains("resumed");
      assertThat(runModels("pause")).contains("paused");

      assertThatThrownBy(() -> runModels("show", "99"))
          .isInstanceOf(UsageException.class)
          .hasMessageContaining("not been published");
      assertThatThrownBy(() -> runModels("rollback", "99"))
          .isInstanceOf(UsageException.class)
          .hasMessageContaining("not been published");
      assertThatThrownBy(() -> runModels("reproduce", "0"))
          .isInstanceOf(UsageException.class)
          .hasMessageContaining("at least 1");
    }
  }

  @Test
  @Timeout(180)
  void reusesNoVersionNumberAfterARestore(@TempDir Path backup) throws Exception {
    try (TestCluster cluster = TestCluster.start(CONFIG_YAML, 3);
        OperatorClient client =
            new OperatorClient(
                new Endpoints(
                    cluster.get().getScorerUrls().stream().map(URI::create).toList(),
                    null,
                    null))) {
      scorerUrl = cluster.get().getScorerUrls().getFirst();
      client.postJson(
          "/v1/labels",
          Map.of("source", "issuer", "labels", List.of(), "watermark", "2026-01-01T00:00:00Z"));
      publishVersion(client, 1);
      runModels("pause");
      int restoredVersion = readManifests(client).getLast().path("version").asInt();
      runModels("stage", "saved");
      JsonNode saved = client.getJson("/v1/candidates").at("/candidates/1");
      cluster.backUp(backup);
      runModels("delete", "saved");
      runModels("rollback", "1");
      cluster.restore(backup);
      runModels("rollback", "1");

      JsonNode newest = readManifests(client).getLast();
      assertThat(newest.path("parent_version").asInt()).isEqualTo(restoredVersion);
      assertThat(newest.path("version").asInt()).isGreaterThan(restoredVersion + 1);
      assertThatThrownBy(() -> client.getJson("/v1/models/" + (restoredVersion + 1) + "/artifact"))
          .hasMessageContaining("lost in a restore");
      runModels("resume");
      int nextVersion = newest.path("version").asInt() + 1;
      publishVersion(client, nextVersion);
      assertThat(runModels("reproduce", Integer.toString(nextVersion))).contains("is reproduced");

      assertThat(runModels("candidates")).contains("saved");
      assertThat(runModels("promote", "saved", "--force")).contains("is pinned");
      assertThat(readManifests(client).getLast().get("sha256")).isEqualTo(saved.required("sha256"));
    }
  }

  @Test
  @Timeout(180)
  void importsPinsAndUnpinsAModel(@TempDir Path directory) throws Exception {
    Path fixtures = Path.of("../../pipeline/model/src/test/fixtures/imported");
    Path modelFile = directory.resolve("model.txt");
    Files.writeString(modelFile, readGzip(fixtures.resolve("lightgbm-pandas.model.gz")));
    try (TestCluster cluster = TestCluster.start(CONFIG_YAML, 3);
        OperatorClient client =
            new OperatorClient(
                new Endpoints(
                    cluster.get().getScorerUrls().stream().map(URI::create).toList(),
                    null,
                    null))) {
      scorerUrl = cluster.get().getScorerUrls().getFirst();
      assertThatThrownBy(() -> runModels("import", directory.resolve("absent").toString()))
          .hasMessageContaining("no such file");
      assertThatThrownBy(() -> runModels("import", modelFile.toString()))
          .hasMessageContaining("the cluster lacks: distance, count");
      assertThat(client.getJson("/v1/status").path("pinned_version").isNull()).isTrue();
      for (String name : List.of("distance", "count", "is_new", "channel", "mcc", "country")) {
        client.postJson(
            "/v1/admin/features",
            Map.of("name", name, "type", name.equals("country") ? "string" : "float64"));
      }
      for (String url : cluster.get().getScorerUrls()) {
        try (OperatorClient scorer =
            new OperatorClient(new Endpoints(List.of(URI.create(url)), null, null))) {
          while (scorer.getJson("/v1/status").path("features").size() < 7) {
            Thread.sleep(100);
          }
        }
      }

      assertThatThrownBy(() -> runModels("import", modelFile.toString(), "--stage=12"))
          .hasMessageContaining("neither a number");
      assertThat(runModels("import", modelFile.toString(), "--stage=own"))
          .contains("Candidate own");
      assertThat(runModels("import", modelFile.toString())).contains("Version 1 is pinned");
      client.postJson(
          "/v1/labels",
          Map.of("source", "issuer", "labels", List.of(), "watermark", "2026-01-01T00:00:00Z"));
      publishVersion(client, 1);
      for (String line :
          readGzip(fixtures.resolve("lightgbm-pandas.rows.gz")).lines().limit(50).toList()) {
        JsonNode row = new ObjectMapper().readTree(line);
        JsonNode reply =
            client.postJson(
                "/v1/score",
                Map.of(
                    "request_id",
                    "imported-" + line.hashCode(),
                    "event_time",
                    client.getJson("/v1/status").path("now").asText(),
                    "merchant_id",
                    "m",
                    "features",
                    row.path("features")));
        assertThat(reply.path("score").asDouble())
            .isCloseTo(row.path("score").asDouble(), within(1e-6));
      }
      assertExplainsAsLightgbm(cluster, readGzip(fixtures.resolve("lightgbm-pandas.rows.gz")));
      client.postJson("/v1/flush", Map.of());
      assertThat(
              client
                  .getJson("/v1/quality?model=own&model=1&from_time=2025-01-01T00:00:00Z")
                  .path("notes")
                  .toString())
          .contains("model own was imported, and may have been trained", "model 1 was imported");
      assertThat(runModels("list")).contains("imported from lightgbm", "Version 1 is pinned");
      assertThat(client.getJson("/v1/status").at("/stages/training/detail").asText())
          .contains("pinned");

      assertThat(runModels("unpin")).contains("No version is pinned");
      publishVersion(client, 2);
      assertThat(runModels("pin", "1")).contains("serves the model of version 1", "is pinned");
      assertThat(runModels("list")).contains("pin of 1, imported from lightgbm");
    }
  }

  /** The first of {@code rows} has been scored. */
  private static void assertExplainsAsLightgbm(TestCluster cluster, String rows)
      throws IOException {
    String line = rows.lines().findFirst().orElseThrow();
    JsonNode expected = new ObjectMapper().readTree(line).required("contributions");
    ExplanationRequest.Builder request =
        ExplanationRequest.newBuilder().setRequestId("imported-" + line.hashCode());
    try (LabeljoinClient client =
        LabeljoinClient.builder(List.of(cluster.get().getNode("n1").grpcAddress())).connect()) {
      client.flush().join();
      ExplanationReply reply = client.explainPrediction(request.build()).join();
      assertThat(reply.getBaseLogit()).isCloseTo(expected.get("base").asDouble(), within(1e-5));
      assertThat(reply.getContributionsOrThrow("country"))
          .isCloseTo(expected.get("country").asDouble(), within(1e-5));
      assertThatThrownBy(() -> client.explainPrediction(request.setAttempt(7).build()).join())
          .hasMessageContaining("no such record");
      assertThat(client.listCandidates().join().getCandidatesList())
          .map(ModelCandidate::getName)
          .contains("own");
    }
  }

  private static String readGzip(Path file) throws IOException {
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      return new String(input.readAllBytes(), StandardCharsets.UTF_8);
    }
  }

  private static List<JsonNode> readManifests(OperatorClient client) {
    return client.getJson("/v1/models").path("models").valueStream().toList();
  }

  /**
   * Scores enough payments for a model, whose window has closed, and waits until {@code version} is
   * serving.
   */
  private static void publishVersion(OperatorClient client, int version)
      throws InterruptedException {
    for (int index = 0; index < 100; index++) {
      client.postJson(
          "/v1/score",
          Map.of(
              "request_id",
              "r" + version + "-" + index,
              "event_time",
              "2025-12-31T00:00:00Z",
              "merchant_id",
              "m",
              "features",
              Map.of()));
    }
    while (client.getJson("/v1/status").path("model_version").asInt() < version) {
      Thread.sleep(100);
    }
  }

  private String runModels(String... arguments) throws Exception {
    return CommandRunner.runCommand(
        Stream.of(List.of("models"), List.of(arguments), List.of("--url=" + scorerUrl))
            .flatMap(List::stream)
            .toList());
  }
}
