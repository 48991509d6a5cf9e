package labeljoin.cli.compatibility;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.net.http.HttpResponse;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import labeljoin.cli.CommandRunner;
import labeljoin.cli.api.ApiCaller;
import labeljoin.cli.cluster.LocalCluster;
import labeljoin.cli.cluster.LocalNode;
import labeljoin.core.cluster.ProtocolVersions;
import labeljoin.learning.learner.Learner;
import labeljoin.server.identity.JsonFiles;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Data that a release wrote opens, whole, in every later one. See {@link StoredCluster}. */
class CompatibilityTest {
  private static FileChannel portLockFile;

  /** The fixtures have fixed ports, so the runs on one machine take turns. */
  @BeforeAll
  static void lockPorts() throws Exception {
    portLockFile =
        FileChannel.open(
            Path.of(System.getProperty("java.io.tmpdir"), "labeljoin-fixture-ports.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    portLockFile.lock();
  }

  @AfterAll
  static void unlockPorts() throws Exception {
    portLockFile.close();
  }

  @ParameterizedTest
  @CsvSource({"0.1.0, 9, 0", "0.2.0, 10, 1", "0.3.0, 12, 3", "0.3.1, 12, 4", "0.4.0, 15, 5"})
  void opensAStoredClusterAndGoesOn(
      String release, int answerCount, int learnerVersion, @TempDir Path directory)
      throws Exception {
    extractFixture(release, directory);
    LocalCluster cluster = LocalCluster.open(directory);
    try {
      cluster.startAll();
      ApiCaller api = new ApiCaller(cluster);
      JsonNode answers =
          JsonFiles.read(directory.resolve(StoredCluster.ANSWERS_FILE), JsonNode.class);
      assertThat(answers).hasSize(answerCount);
      answers.forEachEntry(
          (path, lines) ->
              assertThat(StoredCluster.readLines(api, path))
                  .as(path)
                  .isNotEmpty()
                  .isEqualTo(lines.valueStream().map(JsonNode::asText).toList()));

      if (answers.has("/v1/predictions/small")) {
        confirmClock(api);
        assertStoredChangesApply(api);
      }

      JsonNode record = api.get("/v1/predictions/r329").at("/records/0");
      assertThat(record.get("model_version").asInt()).isPositive();
      Map<String, JsonNode> input =
          Stream.of("merchant_id", "features", "derived_features")
              .collect(Collectors.toMap(name -> name, record::get));
      assertThat(
              api.post("/v1/models/" + record.get("model_version") + "/score", input).get("score"))
          .isEqualTo(record.get("score"));

      StoredCluster.sendPayments(api, 330, 360);
      assertThat(api.getLines("/v1/examples?window=1h")).hasSize(360);
      if (learnerVersion == Learner.VERSION) {
        assertThat(reproducesVersion(api, 1)).isTrue();
      } else {
        HttpResponse<byte[]> refusal = api.send("/v1/admin/models/1/reproduce", Map.of());
        assertThat(refusal.statusCode()).isEqualTo(409);
        assertThat(refusal.body())
            .asString(UTF_8)
            .contains("which learner version " + learnerVersion + " trained");
      }
      if (answers.has("/v1/alias-conflicts")) {
        assertStoredAliasesResolve(api);
      }
      StoredCluster.sendPayments(api, 360, 370);
      ApiCaller.waitUntil(
          "the newest version is reproduced",
          () -> reproducesVersion(api, api.get("/v1/status").get("model_version").asInt()));
      assertOldRetriesKeepTheirScores(api);
      assertConfigChangesApply(api);
      for (LocalNode node : cluster.getNodes()) {
        assertThat(Files.readString(cluster.getLogFile(node.id())))
            .doesNotContainIgnoringCase("suspect", "damaged", "corrupt");
      }
    } finally {
      cluster.stop();
    }
  }

  @ParameterizedTest
  @CsvSource({"0.3.0, 12", "0.3.1, 12", "0.4.0, 15"})
  void restoresAStoredBackup(String release, int answerCount, @TempDir Path directory)
      throws Exception {
    extractFixture(release, directory);
    Path output = directory.resolve("restored");
    CommandRunner.runCommand(
        List.of(
            "restore",
            "--from=" + directory.resolve(StoredCluster.BACKUP_DIRECTORY),
            "--output=" + output,
            "--insecure"));
    Files.copy(directory.resolve("java.options"), output.resolve("java.options"));
    LocalCluster cluster = LocalCluster.open(output);
    try {
      cluster.startAll();
      ApiCaller api = new ApiCaller(cluster);
      JsonNode answers =
          JsonFiles.read(directory.resolve(StoredCluster.BACKUP_ANSWERS_FILE), JsonNode.class);
      assertThat(answers).hasSize(answerCount);
      answers.forEachEntry(
          (path, lines) ->
              assertThat(StoredCluster.readLines(api, path))
                  .as(path)
                  .isEqualTo(lines.valueStream().map(JsonNode::asText).toList()));
      assertStoredAliasesResolve(api);
      ObjectNode record = (ObjectNode) api.get("/v1/predictions/r0").at("/records/0");
      assertThat(api.post("/v1/score", record.put("model_version", 1)).get("model_version").asInt())
          .isEqualTo(1);
      assertThat(api.get("/v1/status").toString()).doesNotContain("clock_step_unconfirmed");
      if (answers.has("/v1/predictions/small")) {
        assertStoredChangesApply(api);
      }
    } finally {
      cluster.stop();
    }
  }

  /** To its nodes, the time since the fixture was written is an outage of every machine. */
  private static void confirmClock(ApiCaller api) {
    Instant startTime = Instant.now();
    ApiCaller.waitUntil(
        "the cluster clock reaches " + startTime,
        () -> {
          api.post("/v1/admin/clock/confirm", Map.of());
          return StoredCluster.readClock(api).isAfter(startTime);
        });
  }

  /** The stored aggregates, policy, erasure, source and window apply to new calls. */
  private static void assertStoredChangesApply(ApiCaller api) {
    Instant time = StoredCluster.readClock(api);
    // A discarded write counts for its card until the aggregates have applied its cut.
    api.score("erased", time, Map.of("card", "other"));
    api.sendLabels("disputes", List.of(ApiCaller.createLabel("erased", time, "fraud", 0)));
    api.flush();
    assertThat(api.send("/v1/predictions/erased", null).statusCode()).isEqualTo(404);

    Map<String, Object> request =
        Map.of(
            "request_id",
            "new",
            "event_time",
            time.toString(),
            "merchant_id",
            "m",
            "features",
            Map.of("card", "k", "amount", 101),
            "return_derived_features",
            true);
    AtomicReference<JsonNode> reply = new AtomicReference<>();
    ApiCaller.waitUntil(
        "both aggregates have values",
        () -> {
          reply.set(api.post("/v1/score", request));
          JsonNode values = reply.get().get("derived_features");
          return values.hasNonNull("card_count") && values.hasNonNull("card_sum");
        });
    assertThat(reply.get().at("/derived_features/card_count").asInt()).isEqualTo(2);
    assertThat(reply.get().at("/derived_features/card_sum").asDouble()).isEqualTo(250);
    assertThat(reply.get().get("decision").asText()).isEqualTo("decline");
    assertThat(api.getLines("/v1/examples?window=2h")).isEmpty();
    // Their windows would forbid the shorter retention of assertConfigChangesApply.
    for (String name : List.of("card_count", "card_sum")) {
      api.post("/v1/admin/aggregates/" + name + "/retire", Map.of());
    }
  }

  /** The stored payments were backfilled, so each retry names the version that scored it. */
  private static void assertOldRetriesKeepTheirScores(ApiCaller api) {
    Set<Integer> versions = new HashSet<>();
    for (int index = 0; index < 330; index += 9) {
      JsonNode record = api.get("/v1/predictions/r" + index).at("/records/0");
      assertThat(api.post("/v1/score", record).get("score"))
          .as(record.toString())
          .isEqualTo(record.get("score"));
      versions.add(record.get("model_version").asInt());
    }
    assertThat(versions).hasSizeGreaterThan(1);
  }

  /** A new source revises a stored example, and stored payments that have expired stay expired. */
  private static void assertConfigChangesApply(ApiCaller api) {
    api.post("/v1/admin/sources", Map.of("name", "review"));
    api.post("/v1/admin/windows", Map.of("window", "1d"));
    Instant paymentTime = StoredCluster.START.plus(Duration.ofHours(101));
    api.sendLabels("review", List.of(ApiCaller.createLabel("r101", paymentTime, "fraud", 0)));
    // The retention ends half an hour before r101, and so half an hour after r100.
    Instant now = StoredCluster.readClock(api);
    long retentionMinutes = Duration.between(paymentTime, now).toMinutes() + 30;
    api.post("/v1/admin/retention", Map.of("retention", retentionMinutes + "m"));
    ApiCaller.waitUntil(
        "r100 expires", () -> api.getLines("/v1/examples?window=1h").size() == 370 - 101);
    api.post("/v1/admin/retention", Map.of("retention", "36500d"));
    api.flush();

    assertThat(api.getLines("/v1/examples?window=1h")).hasSize(370 - 101);
    assertThat(api.getLines("/v1/examples?window=1d")).isEmpty();
    assertThat(api.get("/v1/predictions/r101").get("examples").findValuesAsText("label_source"))
        .containsExactly("review", "review");
    assertThat(api.post("/v1/admin/upgrade/finalize", Map.of()).get("protocol_version").asInt())
        .isEqualTo(ProtocolVersions.SUPPORTED.max());
  }

  private static boolean reproducesVersion(ApiCaller api, int version) {
    String path = "/v1/admin/models/" + version + "/reproduce";
    if (api.send(path, Map.of()).statusCode() == 409) {
      return false;
    }
    JsonNode reproduction = api.post(path, Map.of());
    assertThat(reproduction.get("actual_sha256")).isEqualTo(reproduction.get("expected_sha256"));
    return true;
  }

  private static void extractFixture(String release, Path directory) throws Exception {
    try (FileSystem zip = FileSystems.newFileSystem(StoredCluster.getFixtureFile(release))) {
      StoredCluster.copyFiles(zip.getPath("/"), directory);
    }
  }

  private static void assertStoredAliasesResolve(ApiCaller api) {
    StoredCluster.sendLabelByAlias(api, "unused");
    StoredCluster.sendAlias(api, "late", "r3");
    api.flush();
    assertThat(api.get("/v1/predictions/r2").get("labels")).hasSize(1);
    assertThat(api.get("/v1/predictions/r3").get("labels")).hasSize(1);
  }
}
